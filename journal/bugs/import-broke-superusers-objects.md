# After an import, a superuser's views lost rows and its default privileges lapsed

**Found by** a model's outside test of copies.

**Showed** as "permission denied" from views and triggers that `postgres` had made on another role's tables, and as 0 rows of 2 under row security.

**Cause.** The role that takes the name `postgres` got ownership and nothing else. Policies, settings and default privileges stayed with OID 10, now `admin`.

**Fix.** That role gets the settings, the default privileges and `BYPASSRLS`, and joins every ordinary owner. It cannot join `app`, which is its member, so there it gets the grants that a copy over SQL gives.
Under forced row security, other superusers' objects go to `silt_definer`, which is set up alike: to let `app` bypass row security would change its own answers, unless it was a superuser.

**The fix's own bugs** were found by a model's review of it. It also moved the policies, which `app` then inherited, so it saw more rows; they now stay.
`BYPASSRLS` let any URL past the row security of a table that `admin` made later. The library now refuses such a table to every ordinary role with that attribute:
marking only the import's roles would not do, since from 16 on they can make others. A function of `silt_definer` no longer owned its tables, so that role now gets the tables too,
and default privileges on what `app` makes. A first superuser called `app` lost its default privileges, and now keeps them.

**A source's own `app`** joined every owner, and so passed their row security. If any applies to it, it now joins none, also in `silt tenant sanitize`.

**Cost.** A dump may show further grants. The heir's grants cover only what exists at the import. A restricted `app` cannot migrate or dump other roles' tables, as in the source.

**Tests.** `what_superusers_made_answers_as_it_did`, `without_row_security_no_role_bypasses_it_and_a_function_stays_with_its_table`, `bypassrls_does_not_pass_a_superusers_row_security`,
`under_forced_row_security_a_superusers_function_stays_with_its_table`, `a_first_superuser_app_keeps_its_default_privileges`, `a_sources_own_app_stays_under_row_security`.

A model's review found that the library's refusal also hit `app`'s own tables under `--fork-superuser`. It no longer applies where `app` is a superuser:
`bypassrls_opens_the_tables_of_an_app_that_is_a_superuser`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced `silt_definer`, and moves the policies to the heir. The tests are in `end_to_end/copies/roles.rs`.
