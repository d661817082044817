# `silt run` lost exit codes and signals, and followed `PGOPTIONS`

**Found by** a model's outside test of clients.

| Showed | Cause | Fix |
|---|---|---|
| Under `2>&1 \| head`, the exit code was 101 | `eprintln!` panics on a closed pipe | The run's own messages ignore a failed write |
| On a terminal, `kill -INT` never reached the command | Every SIGINT in the foreground was taken for Ctrl-C, which the command hears itself | Only one whose `si_code` names the kernel is |
| With `silt.branch` in `PGOPTIONS`, no login worked, nor in `silt psql` of another branch | That setting outranks the user name | It is taken out, and the others stay. `silt psql` puts its own branch there, so `-U web` still works |

**Cost.** On a terminal, a SIGINT that a process sends to the whole group now reaches the command twice, as it always did elsewhere.

**Tests.** `a_run_keeps_its_exit_code_though_nobody_reads_its_report`, `on_a_terminal_a_run_passes_on_a_sent_interrupt_but_not_ctrl_c` and `a_branch_in_the_shells_options_leads_no_command_astray`.
