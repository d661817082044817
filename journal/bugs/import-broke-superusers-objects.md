# After an import, a superuser's views lost rows and its default privileges lapsed

**Found by** a model's outside test of copies.

**Showed** as "permission denied" from views and triggers that `postgres` had made on another role's tables, and as 0 rows of 2 under row security.

**Cause.** The role that takes the name `postgres` got ownership and nothing else. Policies, settings and default privileges stayed with OID 10, now `admin`.

**Fix.** That role gets those three and `BYPASSRLS`, and joins every ordinary owner. It cannot join `app`, which is its member, so there it gets the grants that a copy over SQL gives.
Other superusers' views and `SECURITY DEFINER` functions go to `silt_definer`, which is set up alike: to let `app` bypass row security would change its own answers.
`app` gains nothing by these roles, since it can act as every owner already.

**Left.** The grants cover only what exists at the import. A source's own `app` still becomes a member of every owner.

**Cost.** A dump may show further grants.

**Test.** `what_superusers_made_answers_as_it_did`.
