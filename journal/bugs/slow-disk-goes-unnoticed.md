# A slow disk goes unnoticed

**Open. Found by** a model's review of the manual.

**Seen.** By reading: a node whose disk answers, but slowly, stays up and keeps its work.

**Cause.** The [checks of health](../../docs/internals/health.md) notice a disk that fails or hangs. None judges its speed.

**Tried.** No fix, and no reproduction.

**Test.** None yet.
