# A failed export could delete another's files

**Seen** by reading. Two exports to one directory both found it empty, and mixed their files. One that failed then deleted everything
there, also what had been put there while it waited for the controller.

**Cause.** The directory was checked once, before a request that can take long.

**Fix.** An export locks the directory once it has its answer, and checks it again.

**Test.** `of_two_exports_to_one_directory_only_one_writes`.

**Cost.** None. On a file system that cannot lock a directory, only the second check is left.
