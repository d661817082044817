# Six faults of copies and diffs

**Open.** Found by a model's outside test of the clients. Fixes were begun, but not finished.

| It shows as | Cause | A fix to try |
|---|---|---|
| An ordinary `admin`'s view passes forced row security; 0.2 did not have this | Its owner joins the exempt roles only in the copy | Count those memberships in `freed.sql` |
| An exempt role's function runs the policies, and can overflow the stack | The stand-in policy is only added to the table's own | Name such functions, or stop for them |
| A masked value arrives in a function | The `n` of an escape passes for part of the word, and `FOR VALUES FROM` for partition bounds | End a word at an escape; go by the entry's kind |
| A stricter refresh passes after a table's rename | Only today's names are compared | Refuse if a recorded table has gone |
| `hide` fails the import | Its value breaks a check, a foreign key, `NULLS NOT DISTINCT` or a multirange | Choose by the constraint and the kind of type |
| `silt diff` errs | `pg_dump` omits an identity sequence's type; temporary indexes count; `SQL_ASCII` is decoded | Add the type, skip those indexes, pass bytes |
