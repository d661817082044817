# A second superuser's function ran under another name

**Found by** a model's outside test of copies and imports.

**Showed.** After an import of files, a `SECURITY DEFINER` function of the superuser `dba` read `public.settings` for `dba.settings`.

**Cause.** It passed to `app`, which `$user` and `current_user` then meant.

**Fix.** Such a superuser gives its name to an ordinary heir, as the first one does. That happens only if the name can matter: a schema has its name or `app`'s
and the function has no path without `$user`, or some function, view, default, check or trigger of that database asks for `current_user`.

**Other ways.** A fixed `search_path` would ignore the caller's, and leave `current_user` wrong. Demoting the role would leave its extensions with an ordinary owner.
An heir for every superuser would take from their functions what only `app` may do.

**Cost.** Every import starts its Postgres once more, and once for each database in which a later superuser has a function. An heir's function cannot alter `app`'s tables.

**Left open.** `admin` can have no heir, since its name stays a superuser's. `silt tenant sanitize` renames no role, since clients log in under those names.

**Test.** `a_second_superusers_function_runs_under_its_name`.

**A fault of this fix.** A model's outside test of it found that the heir also could not create schemas or manage roles, and that an unrelated default was enough to make one.
An heir now gets `CREATE` and `TEMPORARY` on its database, as `a_second_superusers_function_can_make_schemas_and_temporary_tables` shows.

**Tried and undone.** A `current_user` elsewhere counted only for a function whose text seemed able to reach it, so that one which only adds partitions passed to `app` again.
Another such test got `app` for the name through the keyword `user`, `REFRESH MATERIALIZED VIEW` and an executed `CREATE TABLE … AS`. A wrong answer is worse than an error.

So an unrelated default still makes an heir. That cannot alter `app`'s tables, nor manage the source's roles from 16 on: it would have to join `app` or `silt_role_admin`, which are its members.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced the namesakes: every superuser keeps its name, `admin` too, and also in sanitizing. The tests are in `end_to_end/copies/roles.rs`.
