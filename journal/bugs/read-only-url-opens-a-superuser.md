# A read-only URL opens a superuser

**Open.** Found by a model's outside test of the clients.

Under `--fork-superuser`, `app` is a superuser in the fork's past too, so a read-only URL reads `pg_authid`.
No fix was tried. Refusing that login would end `silt diff` of such a fork's past.
