# One compute's unread descriptors could keep sessions from all

**Found by** a model's review of `SECURITY.md`.

**Cause.** Without `CAP_SYS_RESOURCE`, a process can send no descriptor while its user has more in flight than it may have open. A host's two sockets to a Postgres
each had the kernel's usual buffer of 278 messages, so one that read nothing held about 800. That is most of a limit of 1,024, and a larger `wmem_default` allowed more.

**Fix.** Those sockets have the smallest buffer that their longest message needs, so a compute holds at most 40. Further hand-overs to it wait in the host.

**Not chosen.** Refusing a host without that capability would refuse every host that is not root.

**Cost.** None to a Postgres that reads. Many hostile computes together can still reach a low limit on open files; that of the systemd unit is beyond them.

**Test.** `a_postgres_that_reads_nothing_keeps_few_descriptors_in_flight`.
