"""On Btrfs an acceptor exits when its disk fills, which ends every tenant's computes. Sometimes it cannot start again.

Steps: each acceptor has a Btrfs volume that is smaller than its --log-disk-limit. One tenant loads 300 MB. Page
servers and object storage are well. Acceptors that have ended are then started again, as systemd would.
Expected: as on ext4 and XFS, the acceptors run on, upload and trim, and both tenants commit afterwards.
Got: the acceptors end with "write the journal: No space left on device". In some runs each later start ends so too,
and since only an acceptor that runs can trim, commits do not resume.
Cause: journal/mod.rs takes a segment that exists for space that is reserved, so `Journal::append` and
`Journal::seal` treat every failed write as a failed disk. Btrfs needs new space for each overwrite, of a recycled
or zero-filled segment too. The spare segments and the last quarter therefore reserve nothing, and
`Committer::start` must write before anything is trimmed.
Fix to try: set FS_NOCOW_FL on the journal's directory before its files are made. Where that fails, call the disk
full by statvfs with a margin, and give up the ballast and the spares when a write meets ENOSPC.
Control: the volumes are ext4.
"""

from lib.acceptor_disks import *

c = cluster_on("ext4" if CONTROL else "btrfs", 320)
heavy, light = c.tenant("heavy"), c.tenant("light")
sql(heavy, "create table t (n int, b text)", "alter table t alter b set storage external")
sql(light, "create table t (n int)")
for step in range(30):
    ok, result, _ = attempt(sql, heavy, "insert into t select g, repeat('x', 100000) from generate_series(1, 100) g")
    if not ok:
        say(f"after {10 * step} MB:", result)
        break

ended = [name for name in ACCEPTORS if "No space left" in str(complaints(c, name))]
for name in ended:
    say(name, "has ended:", complaints(c, name, 1))


def commit():
    for name in ended:
        c.run("node", "start", name)
    return all(sql(url, "insert into t (n) values (1) returning n", timeout=15) for url in (light, heavy))


has_resumed = until(commit, 45, 2)
for name in ended:
    say(name, states(c)[name], "after", len(complaints(c, name, 1000)), "exits, with", free_mib(c, name), "MiB free")
verdict(
    ended or not has_resumed, f"{len(ended)} acceptors ended; commits {'resumed' if has_resumed else 'never resumed'}"
)
