# Cold reads: check the host's copies in bulk, and read around misses

The bulk check has since been replaced: see [warm starts](warm-starts.md).

## The problem

In [the baseline](baseline.md) a run's 40 tests took 263 ms against about 40 on warm Postgres. The
machine was three quarters idle, so this was waiting, not work. The host's metrics said what for: a
run made over a thousand requests for about two pages each, at 0.3 ms apiece, while a page server
spent under 0.1 ms on one. We put the rest down to thread wake-ups. Fetching what the last computes had
read, page by page, was already built and did not help the tests: they read other rows each time.

## What was tried

Each line is one `silt bench pr-run --seed 1 --tenants 2 --rate 12000` of 80 to 100 runs, on one of
two 8-core machines. A is the faster; both drift by a fifth or so between runs. Times are p50 / p90
in milliseconds.

| Design | On | Excess | Connect | Tests | Requests a run |
|---|---|---|---|---|---|
| 0. Nothing more | A | 216 / 301 | 40 / 48 | 191 / 267 | 2,050 |
| 1. Read the 512 KiB around a second miss | A | 165 / 219 | 38 / 46 | 139 / 180 | 870 |
| 2. Only a page cache on the host | B | 223 / 325 | 43 / 57 | 207 / 298 | 2,040 |
| 3. Both | B | 182 / 249 | 43 / 51 | 161 / 221 | 890 |
| 4. Both, and push the usual regions into the kernel at the start | B | 145 / 188 | 54 / 67 | 108 / 150 | 410 |
| the same | A | 179 / 249 | 56 / 75 | 128 / 184 | 430 |
| 5. Cache, and check the usual regions at the start | B | 198 / 312 | 51 / 64 | 180 / 289 | 2,000 |
| **6. As 5, and read around a second miss** | A | 141 / 207 | 44 / 50 | 112 / 166 | 890 |
| the same | B | 167 / 255 | 51 / 65 | 148 / 215 | 900 |
| 7. As 6, but around a first miss | A | 143 / 202 | 47 / 55 | 116 / 157 | 770 |

We kept 6. Designs 4 and 6 are level within the noise, so the choice fell on other grounds. Design 4
slows every start by 10 to 15 ms, fills the kernel's cache with what may not be read, and blinds
itself: once a region is pushed, nobody sees whether it was needed, so it has to withhold guesses
now and then. Design 6 sends only version numbers ahead, and still sees every region that Postgres
touches. Design 4 is in [the patch](cold-reads-push-at-start.patch), against commit `41b6d1c`, with its
experiment switches.

## Why the cache cannot be stale

It never decides. A read offers the version that the host holds, the page server looks the key up as
always, and leaves the bytes out if the version is that one. Branches reuse positions, so a version
is offered only to a lineage that shares the timeline which wrote it.

## Wrong guesses

- **That a shared page cache would be the main gain.** By itself it gave nothing on one machine
  (line 2): the wait is the round trip, not the bytes. It pays only as what makes a bulk check
  cheap.
- **That answering from the host's memory would be enough.** Line 5 makes almost no network request
  on demand and is still slow, because a request to the mount costs two wake-ups by itself.
- **That a warm kernel cache makes a warm Postgres.** With every page in it, a first query over 3,000
  pages still took 13 ms against 1 the second time. We take that for Postgres touching its shared
  buffers for the first time, and setting hint bits that storage does not keep. It is not addressed.
