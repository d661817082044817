# Noticing a catalog that has gone back in time

A catalog restored from a backup looked like the true one. Acceptors were told to discard the logs
of later branches, generations were handed out twice, and cleanup forgot branch points. We knew from
reading the code; the options below were weighed on paper, and only the last was built.

| Witness | Against it |
|---|---|
| Nodes carry the highest revision that they have seen | a controller cannot know that it has heard the one node that knows, so it either waits for all or acts too soon |
| Object storage, written with every commit | a fork would wait for an object's write, and fail while object storage is down |
| Object storage, written just after | a copy that lacks only the last half second passes |

The gap in the last is closed where it would cost data. A generation is handed out only after the
witness is written, which its owner needs object storage for anyway. And a missing row no longer
discards a log: the acceptor wants its peers' word too.

That word was at first a tombstone alone. Tombstones expire after a day, so an acceptor that was
away longer would have kept the log for ever. A majority that knows nothing of the timeline now
counts as well, since a saved commit is on a majority.

The witness is a count in a row, not etcd's revision, which other users of the same etcd would push
past the witness. The revision still serves a running controller, which sees it fall at once.

## A fork that had no writer in the backup

Its acceptors are unknown, so all are asked. At first "all that the catalog lists say no" meant that
it was never written. That was wrong three ways: the list follows heartbeats, so three empty disks
said no; it lacks acceptors that joined since; and object storage was not asked. The fork came back
empty, and its LSNs were used again. Now the disks are noted before any heartbeat is stored, at most
one of them may be missing, and manifests and archived WAL count as proof of a writer.

It was missed because the one test kept every acceptor's disk. Two siblings turned up beside it. A
rescue took the catalog's word for what was uploaded, and asked a slow survivor only once. And
"unknown members" counted as "members on other disks", so a deletion skipped the seal while a writer
of the lost catalog could still commit.
