# A burst's spares ignored the host's memory

**Problem.** Found by reading. The stock grew by up to twelve spares of about 64 MB for each version of Postgres, whatever was free. A host that is short of memory
delays starts and stops computes, and it kept those spares meanwhile. Also, each extra spare had one timer. If a lesser burst was on when the last fired, the stock stayed at that size.

**Fix.** The stock grows only into memory beyond twice the host's reserve. One task trims it until it is at rest, and at once if less than that is free.
Letting admission end spares would act only once a start is already waiting. The cost is a read of `/proc/meminfo` for each start in a burst, and four a second until the stock is at rest.
