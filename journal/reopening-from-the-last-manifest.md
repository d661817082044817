# An active shard's timelines reopen from their last manifests

A busy tenant's fork of a fork and reopened branch waited for two requests to S3, 60 to 150 ms, though every layer was on the disk.
The roofline is none. There were two causes:

| Cause | Change | Gain by itself |
|---|---|---|
| A timeline that had left memory, after five idle minutes, had its manifest listed and read again; so had its image | residency keeps the last manifest in memory | no request is waited for |
| A branch that wrote and slept is not opened until its upload, three minutes later | none yet | |

**Why an old manifest is safe.** The timeline is then a reader that never closed. It refuses an LSN that it lacks, and reloads when WAL is trimmed
or a layer is gone. To own it, a server still lists the manifests after its claim. An owner's snapshot may be ahead of any manifest, so only one
that was read, or written and confirmed, is kept.

A restore from a backup breaks that argument, because the same LSNs then have other WAL. So the manifests are never saved, and are forgotten while
no controller answers, as none does during a restore.

| Rejected, by reasoning | Why |
|---|---|
| Keep resident timelines open | each would keep a follower and its connection for four days |
| Open any timeline at its fork, and list beside that | trimmed WAL would be waited for twice, and a run's timing would not show it |

**Tried for the second cause:** opening an ordinary branch's own timeline beside its first start. Its fork then waited for no request, but a branch
that dies young was opened too, which a test rightly forbids. Opening it when it goes to sleep would avoid that, and is not tried.

**Cost.** One more copy of each active timeline's list of layers in memory.
