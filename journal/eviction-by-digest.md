# Eviction by digest

## The problem

[Eviction by comparison](eviction-by-comparison.md) read storage's copy of every page that it evicted: 27.2 million reads
for a load of 27 million pages. So all that a load, an index build or a rewrite wrote crossed the network once more, and
each replayed page pushed another tenant's out of the page server's memory cache.

## Options

1. **Trust the LSN** for pages that look freshly loaded. The earlier entry shows why an LSN proves nothing.
2. **Compare checksums of masked pages.** What may be masked depends on both pages: a hint bit may be lost but not gained.
   A mask of one page would be a second, weaker copy of that logic, and a flaw in it a wrong answer.
3. **Guess storage's page, and check the guess.** The page server sends the page's header and a CRC-64 of the rest, 32 bytes.
   The host tries its own page as it is, which fits a logged image and most index pages, and then without command ids and
   hint bits. A guess that fits *is* storage's page, and the comparison goes on as before. If none fits, the page is read.

Only the third was built. A gap in what we know of Postgres again costs time and nothing else. The 32-bit checksum that we
use elsewhere was too short: a 2 TB tenant has 270 million pages. A tenant can forge a collision, and harms only its own page.

## Gain and cost

The test with a load, an index build and a rewrite holds the pages read back below one in twenty.
[A long load](long-loads.md) has the count at size.

The page server still replays each page, but no longer caches it. A page that cannot be guessed, such as one with old
hint bits in its free space, is replayed twice and costs a second round trip for its batch.
