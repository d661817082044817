# Noticing a catalog that has gone back in time

A catalog restored from a backup looked like the true one. Acceptors were told to discard the logs
of later branches, generations were handed out twice, and cleanup forgot branch points. We knew from
reading the code; the options below were weighed on paper, and only the last was built.

| Witness | Against it |
|---|---|
| Nodes carry the highest revision that they have seen | a controller cannot know that it has heard the one node that knows, so it either waits for all or acts too soon |
| Object storage, written with every commit | a fork would wait for an object's write, and fail while object storage is down |
| Object storage, written just after | a copy that lacks only the last half second passes |

The gap in the last is closed where it would cost data, and [since then](bugs/old-catalog-passes-for-current.md) for every
change that a client is told of. A generation is handed out only after the
witness is written, which its owner needs object storage for anyway. And a missing row no longer
discards a log: the acceptor wants its peers' word too.

That word was at first a tombstone alone. Tombstones expire after a day, so an acceptor that was
away longer would have kept the log for ever. A majority that knows nothing of the timeline now
counts as well, since a saved commit is on a majority.

The witness is a count in a row, not etcd's revision, which other users of the same etcd would push
past the witness. The revision still serves a running controller, which sees it fall at once.
