# The compute host's CPU weight under cgroup v2

**The problem.** Under v1 the host stays in the group above its computes, and each of its threads competes as an equal of a whole primary. Under v2 it must move to a leaf
beside them. That leaf had the default weight, so all of the host's threads together counted as one primary, although every tenant's commits and page reads wait for them.

**Options.** A weight of 100 for each processor would imitate v1 when all of the runtime's threads are busy. But a small machine with many busy primaries would still put the host last.
The leaf now has the highest weight, 10,000. The host works only when asked, so it takes no time that nobody is waiting for.

**Cost.** What the host does for a fork runs at that weight too, ahead of primaries' own work.

**Not measured.** The test uses plain files: the machine at hand had its CPU controller in v1.
