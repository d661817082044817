# A reader that followed the audit log missed events

**Found by** a model's outside test of the API, which read on from its last id while eight clients forked and deleted.

**Cause.** An id begins with a time from before its commit, so a lower id can appear after a higher one was read.

**Fix.** If a page's last event is under 2 s old, the controller waits until it is not, and reads up to that event again.

**Not chosen.** A counter for each log would be exact, but would make all changes to a tenant conflict, and 0.2 would not keep it. Leaving young events out would hide a client's own change from it.

**Cost.** A read of a log that has just changed takes up to 2 s. Changes wait for nothing.

**Left.** An event whose commit and whose controller's clock together are over 2 s late can still be passed.

**Test.** `a_page_of_the_audit_log_waits_for_an_earlier_event_that_commits_later`
