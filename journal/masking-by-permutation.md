# Masking by a permutation

Masking with `UPDATE` leaves the originals in the WAL, the history and dead rows. So rows are masked in the client, before Silt has them.
Joins and unique indexes must still work afterwards.

| Option | Trouble |
|---|---|
| A keyed digest, cut to the column's length | Eight hexadecimal digits collide within some 80,000 rows. A `varchar(20)` no longer joins a `text`. Checks on a format fail |
| FF1, the standard cipher that keeps a format | It takes one alphabet, and refuses values with under a million possibilities |
| A table of substitutes | It is state as secret as production, and grows with it |
| **A Feistel network over each value's own letters** | It shows the value's shape, and the key reverses it |

The last never collides, needs no state, and gives a process that later follows the source the same values. Integers are permuted within
their bit length, so an `int` still joins a `bigint`. A sequence that fed such a column is moved beyond the largest hash.

A table without rules arrives empty rather than with hidden columns, since its required foreign keys could not be hidden.

A refresh must say `--masking` or `--unmasked`. Remembering the choice in the tenant would have done too, but the rules and the key
are not there, so it could only have refused.

The rules are TOML, whose parser gives lines. Of 26 mangled forms of one file, one did harm: an empty file, as a failed draft
leaves, emptied every table. It is now refused.
