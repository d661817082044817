# The shards of one timeline kept each other from confirming

**Found by** the check of the promises, with kills in splits, on a machine with five times more work than cores (seed 2141172493).

**Showed** as "too many requests are changing the same thing". After the faults, half of the branches could not be uploaded and cleaned within two minutes. No answer was wrong.

**Cause.** All shards of a timeline record their uploads in one row, at about the same moment. Each commit had the others run again, and so did the confirmations that only ask.
With eight shards on a slow etcd they ran out of attempts. Also, the old shards' timelines queued their hopeless claims ahead of those of the new shards.

**Fix.** A controller records one timeline's uploads in turn, and a confirmation that only asks reads that row outside its transaction. A page server that holds a new shard refuses an old one's claim itself.

**Cost.** None for one shard. The last of sixteen shards waits for fifteen commits, as it did before.

**What is left.** Shards that confirm through different controllers can still conflict, and each claim conflicts with all confirmations of its tenant that are under way.

**Test.** `make promises FLAGS='--faults kill-in-split'`; none in Rust.
