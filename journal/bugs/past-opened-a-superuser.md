# Rights that were taken from `app` came back with the past

**Found by** a model's outside test of access.

**The fault.** An operator made `app` a superuser for one migration. A forks-only token then got a superuser by a fork or a read-only URL of that moment.

**The cause.** The host checks every role but `app`, to spare its logins a query.

**The fix.** The backend's login hook refuses a superuser, from the row that it reads anyway. It spares forks under `--fork-superuser`, and tenants that await sanitizing.
It also spares the present of a `main` that never went back: there an operator's grant still stands, and an upgrade must not lock production out.

**The cost.** No round trip. Forks of a `main` whose `app` is a superuser now need `--fork-superuser`.

**Test.** `rights_that_were_taken_from_app_do_not_come_back_with_the_past`.
