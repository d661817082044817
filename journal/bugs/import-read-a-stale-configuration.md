# An import read a stale `postgresql.conf`

**Found by** a second reader, on the real system, before any release had it.

**Showed.** A data directory had been copied to a larger disk, and `data_directory` in the old place's `postgresql.conf` pointed to it. The server ran under
`Asia/Tokyo`, and its import under UTC. A copy given with `--config-file` also lost its first setting if an editor had saved it with a byte order mark.

**Cause.** The import preferred the file inside the directory, in case the directory had been moved. There that was the copy from before the move.

**Fix.** The file that the last command line names counts if it, or that command line, names this directory as `data_directory`. A byte order mark is skipped.

**Left.** If the server was started through `PGDATA` and without `-D`, nothing records where its file was, and the one inside counts.

**Cost.** One more file may be read.

**Test.** `files_and_the_command_line_count_in_the_order_of_postgres`.
