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

## Why no library

`fpe` 0.7 is a well-kept FF1, and was timed beside the network. Both were optimised, on a busy machine; each time is the best of 300, or of 3 for the longest.

| Small letters | `fpe` | The network |
|---|---|---|
| 4 | refused | 1.3 µs |
| 20 | 6.0 µs | 1.5 µs |
| 200 | 76 µs | 7.1 µs |
| 10,000 | 179 ms | 0.17 ms |

It refuses `Anna`, a ZIP code and every `smallint`. Its time grows with the square of the length, and it takes one alphabet, where `a1@b.cd` has two.
Using it would take a cipher of our own for short values, a mode of our own for long ones, and a numbering of mixed alphabets:
more home-made cryptography than the twenty lines that it would replace. No other library was tried. The comparison did find
[a fault](bugs/lone-letters-were-only-shifted.md), and no cryptographer has reviewed the network.
