# A slow disk went unnoticed

**Found by** a model's review of the manual.

**Seen.** A node whose disk answered, but slowly, stayed up and got new work. `scripts/far.sh strike slow-disk:compute` now causes that.

**Cause.** The [checks of health](../../docs/internals/health.md) noticed a disk that fails or hangs. None judged its speed.

**Fix.** A heartbeat says how many of the node's last four probes took over 50 ms. With three, the node is degraded, if half of its peers had none.

**Not chosen.** A symptom of its own would make a controller of 0.3 refuse the heartbeat. A *doubtful* finding for each slow probe is how other checks
tell a shared fault from a single one, but busy disks would then keep a broken peer from being taken out.

**Cost.** It takes three seconds. A page server keeps its shards, since the load that slows its disk would follow them.

**Test.** `slowness_takes_out_only_the_exception_and_hides_no_other_fault`.
