# A late list of changes left an erased page in the host's cache

**How it showed.** Only in a unit test. A page is made at 110 and erased at 120. A compute at 130 asks for the changes
since 100, the timeline's start. Meanwhile one at 110 raises K and caches the page, and garbage collection drops 110. The
cache then served the page at 130.

**Cause.** Garbage collection drops the page together with its erasure, so the list for 100 to 130 lacks it. That is
harmless to a cache that is still at 100, but `advance` applied it to one at 110.

**Fix.** At first, `advance` added the keys by which K had risen meanwhile. That left [another order of the same
events](late-page-from-a-dropped-lsn.md), whose fix replaced it: a list now never lacks a key.

**Test.** `a_late_list_of_changes_closes_an_erased_page_even_after_a_cleanup`, in `page-cache`, against real layers.
