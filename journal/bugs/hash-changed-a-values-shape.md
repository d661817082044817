# A hash can change a value's shape, or outgrow its index

**Found by** a model's outside test of copies. **Open**: no fix was built, since each would change hashes that a refresh must keep.

| Showed | Cause |
|---|---|
| `ß` became `×`, Arabic letters digits, and typographic quotes controls | Beyond ASCII, a sign with no partner in case shares an alphabet with the rest of its block |
| A URL of 4,000 letters that repeat failed the copy with "index row size" | Its hash does not compress |

**Why this rule cannot be mended.** One key must give one value the same hash in every refresh, since tests and forks hold those hashes. Both faults are that very hash.
Finer alphabets would also change the hashes that are sound, since each letter's place goes into all the others. Hashing again until the shape fits would keep those,
but takes a number of rounds that grows exponentially with the length. A hash that kept repetitions, and so compressed, would show them.

A fix is a second rule beside `"hash"`, which a column would have to ask for.
