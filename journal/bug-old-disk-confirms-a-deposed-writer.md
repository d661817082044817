# A deposed writer was confirmed beside an old disk

**Seen.** Seed 224209 of the simulation of old disks fails with "a deposed writer had its term confirmed". No lower seed fails.

**Cause.** Not known. It may lie in the protocol or in the simulation.

**Fix.** None has been tried.

**Test.** `an_old_disk_confirms_no_deposed_writer`, which is expected to fail. `SILT_SEED=224209` traces it.
