# A tenant whose undelete was unconfirmed took commits

**Seen.** While puts failed, an undelete was answered as `unavailable`, yet the tenant's old URLs started writers. A backup in which the tenant is deleted
still passed for current. Only an accepted catalog has its deadlines lifted, so that one would purge the tenant with its new commits.

**Cause.** Only a timeline's first writer waited for [a confirmation](old-catalog-passes-for-current.md). An undeleted branch goes on in a new timeline,
but the branches of an undeleted tenant keep theirs.

**Fix.** A wake reads the tenant's row in `unconfirmed/` beside the slot. If it is there, a new writer waits for a raise. A change of the
tenant's settings has [another key](url-shows-an-unconfirmed-change.md), and holds up nothing.

**Test.** `a_tenant_whose_undelete_is_unconfirmed_takes_no_commit`.

**Cost.** One more key in a wake's transaction, and no more waits for the catalog. A tenant that is undeleted while object storage takes no puts
gets no writer until it does.
