# `silt diff` erred on three schemas

**Found by** a model's outside test of the clients.

| Showed | Cause | Fix |
|---|---|---|
| "The same" after an identity's sequence changed its type | `pg_dump` leaves that out | It is asked for |
| Another session's invalid temporary index was a difference | All invalid indexes were listed | Temporary ones are not |
| Bytes of `SQL_ASCII` failed the dump without locks | The driver's simple queries give only UTF-8 | None |

**Left open.** The third. Repeating the query in binary mended a comment, but not a name: `aclitem` has no binary form.

**Test.** `an_update_of_an_extension_is_a_difference`.
