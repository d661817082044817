# After an import, a superuser's views lost rows and its default privileges lapsed

**Found by** a model's outside test of copies.

**Showed** as "permission denied" from views and triggers that `postgres` had made on another role's tables, and as 0 rows of 2 under row security.

**Cause.** The role that takes the name `postgres` got ownership and nothing else. Policies, settings and default privileges stayed with OID 10, now `admin`.

**Fix.** That role gets the settings, the default privileges and `BYPASSRLS`, and joins every ordinary owner. It cannot join `app`, which is its member, so there it gets the grants that a copy over SQL gives.
Other superusers' views and `SECURITY DEFINER` functions go to `silt_definer`, which is set up alike: to let `app` bypass row security would change its own answers.

**The fix's own bugs** were found by a model's review of it. It also moved the policies, which `app` then inherited, so it saw more rows; they now stay.
`BYPASSRLS` lets `app` past the row security of a table that `admin` makes later, and a function of `silt_definer` does not own the tables that it did.
Both now come only with sources that have row security, and are open there.

**Left.** The grants cover only what exists at the import. A source's own `app` still becomes a member of every owner.

**Cost.** A dump may show further grants.

**Tests.** `what_superusers_made_answers_as_it_did`, `without_row_security_no_role_bypasses_it_and_a_function_stays_with_its_table`.
