# A drained page server had the last copy of a commit

**Found by** a model's outside test of the operator's tools.

**Showed** with two acceptors' disks lost while the third lagged. `silt node drain` called the page server drained at once. It was stopped
and removed, and the rescue lacked a commit that it had listed as kept.

**Cause.** A page server counted as drained once it owned no shard, whatever it had ingested. A shard moves without an upload.

**Fix.** The healer has the server look for each timeline's ingested WAL on the acceptors, and upload it if none shows it. A server that only
reads the shard is made its owner for that. It is drained once it owns nothing and finds no last copy. One that is down, or of 0.2,
cannot be asked and drains as before.

**Other ways.** Uploading everything before each move would make every drain depend on object storage, and would miss a server that is not the owner.

**Cost.** A question to the acceptors for each timeline that is not fully uploaded, every five seconds of a drain. The list of nodes may wait three
seconds for a drained server. While a last copy cannot be uploaded, the drain waits, and the controller logs the shard.

**Test.** `a_drained_page_server_takes_no_commit_with_it`.
