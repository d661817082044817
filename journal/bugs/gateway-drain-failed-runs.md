# A draining gateway failed runs, and refused cancels

**Found by** a model's outside tests of clients, and of branches.

**Seen**, after SIGTERM to one of two gateways:

1. A run with the URL for Rails migrated as `app` and tested as another role. The port closed under it.
2. Such a run built for 20 s before it first connected, and got "Connection refused".
3. A session that began late in the drain went on, but its cancels were refused, and its query committed.

**Cause.** The gateway knew runs only by their sessions, and counted them by role too. And to pass later clients on, it closed the port that cancels need.

**Fix.** Runs are counted by branch. With a driver that takes one of several gateways, `silt run` keeps a login open there whose user name ends in `~hold`.
It proves the fork's password and counts as a session, but reaches no compute. The port stays open until the last session on a fork has ended, unless forks still log in after 20 pauses.

**Undone.** At first, later logins got `57P03`, so that the port never had to close. A model's review of that fix pointed to a name with two addresses: after an error,
libpq tries its next host but no further address, and node-postgres tries nothing. Nor do asyncpg and libpq 13 go on.

**Open.** So only a closed port passes every driver on, and a cancel cannot be told from a login before it is accepted. If logins keep coming, the last sessions lose their cancels.

| Considered, and not built | Why not |
|---|---|
| Ask the catalog for the forks of runs | It cannot tell a run from a fork that was kept, or whose machine died, nor which gateway it uses. Each would hold every drain for 30 minutes |
| Hold an ordinary session | It would block `DROP DATABASE`, and the drain of the host |
| Serve every login to the end | Sessions that overlap would hold the drain until its timeout, and then be cut |

**Cost.** One more login for such a run, beside its command, and again every five minutes. Latecomers can prolong a drain by five minutes.
A job that uses the API or the Action, or a client of 0.2, is still known only by its sessions.

**Tests.** `a_draining_gateway_outlasts_a_run_that_changes_its_role` and the four after it.
