# Patches lose nothing by default

## The problem

[Eviction by comparison](eviction-by-comparison.md) promised that our knowledge of Postgres could only shorten a patch. But the code that
shortened it dropped whatever looked like a hint. It guessed a page's kind from its shape, took storage's page for a replay of Postgres's, and held
that nobody needs a hint. Outside tests by models broke all three: [an unlogged index lost rows](bugs/eviction-damaged-unlogged-indexes.md),
[`CLUSTER` lost rows](bugs/cluster-lost-rows-after-an-eviction.md), and [sound pages stayed for good](bugs/unused-bytes-pinned-the-scratch.md).

## Options

Only the last was built. The sizes of the others are calculated.

1. **Spare the pages that were seen to break.** Hash metapages, GIN postings, bloom and any extension keep data in the same place.
2. **Keep every differing byte.** A hint takes 5 bytes a row, so a scanned page of narrow rows needs over 1 KiB.
3. **Keep every difference, packed.** A scan that only sets hints would give each inherited page a patch. Such a page is read from page servers
   and no longer from the host's cache, and a clean stop would save again every unlogged page that was merely read. Free space, which an image in
   the WAL leaves out, would still pin index pages.
4. **Pack, and omit a short list, each item with a proof.** Chosen.

## The design

The encoding knows no hints. It inverts bits in *series* of fields: dead marks, hint bits and command ids. The host applies each patch
before it hands it out, and uses plain bytes unless the result is exact. So a wrong guess at a page's kind costs only bytes.

| Omitted | Proof |
|---|---|
| free space and padding | storage's page has an LSN that is no earlier, and the same bounds; the special space and flags name a kind that keeps nothing there |
| what is left on a former pending page of GIN | such an LSN, and on both pages only the flag "deleted" |
| a heap page's LSN and its hints for pruning | the pages are equal but for hints and command ids |
| its rows' hints and command ids | the same, and no inserter, deleter or locker of any row can be running |

Dead marks are never omitted, since a TOAST index needs them.

## Cost

A patch of up to 3 bytes lies in the page's entry. A longer one takes a cell of 16 bytes or more.

| Page | Before | Now |
|---|---|---|
| scanned rows of finished transactions | 0 | 0 |
| one statement's load | 1 to 3 bytes up to command 131,071 | the same up to command 80,659 |
| a running delete of every third row, all hinted | 1 to 3 bytes | 3 bytes up to command 629 |
| an index leaf with 407 entries, some marked dead | its flag | about 110 bytes more |
| the longest | 1,000 bytes | 1,430 bytes |

The host also copies and compares each patched page once more.
