# Postgres ran the library from a disk, unchecked

**Seen.** One flipped bit on a compute host's disk made a query return 14,760 of 30,000 rows; others crashed Postgres.
With the host's directory on a `noexec` mount, or under Landlock with a space in its path, no compute started.

**Cause.** The host stored the preloaded library in its own directory, and every Postgres mapped that file. The dynamic
linker skips an `LD_PRELOAD` that it cannot map, and splits it at spaces.

**Fix.** The library is a sealed memfd. A sandbox with namespaces gets a copy on a tmpfs, since it has no `/proc`; any
other opens the memfd through `/proc/self/fd`. A host that starts has a sandbox load it. A checksum at each start would
not do: the kernel can read a mapped page from the disk again at any time.

**Tests.** `damage_to_the_hosts_disk_cannot_reach_the_library`, and for each kind of sandbox
`the_provided_file_is_in_memory_wherever_the_hosts_directory_is`.

**Cost.** With namespaces, each compute and spare holds its own copy of the library, 1.3 MiB.
