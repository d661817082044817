# A closed output changed a failure's exit code

**Found by** a model's outside test of the clients.

**Showed** as the exit code 101 from `silt run` of a missing program, when nobody read its standard error.

**Cause.** Every command's last error was printed with `eprintln!`, which panics on a broken pipe.

**Fix.** A failure to print that error is ignored, so the code is 1. It costs nothing.

**Test.** `a_run_keeps_its_exit_code_though_nobody_reads_its_report`.
