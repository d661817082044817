# A read profile could outlive its timeline

A purge ends forks, and a fork stores its profile as it ends. A slow put could land after the reclaim, and the later sweep is queued only for timelines that had uploads.
It was found by reading the code. The object has no data, but nothing would have deleted it.

The leader now lists the profiles every six hours, and deletes those whose timeline has no row. A check by the page server after its put would miss a crash, or a lost notice of the reclaim.
The cost is one catalog read for each profile in each sweep.
