# A hash only shifted values of one letter

With one letter, one half of the Feistel network is empty, so each round added a constant. All 26 letters moved by the same 20 places
under the tests' key. Most Chinese and Korean surnames are one letter, so guessing the commonest would have given away a whole column.
It was found by asking why FF1 refuses short values.

A lone letter's place in its alphabet is now permuted by its bits, as an integer is, until a place results. The size of the range enters
every round. Otherwise hashed serial numbers, whose originals the order of rows shows, would be a code book for alphabets of as many bits.
A lone digit takes about six passes where it took one. Hashes of all values changed, before any release had them.
