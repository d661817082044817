# `silt diff` called different schemas the same, and ran the wrong `pg_dump`

**Found by** a model's outside test of copies.

**Showed** as "The schemas are the same" after `ALTER EXTENSION UPDATE`, and with a new table in a closed database. For a tenant of 18 it failed with 15 on the `PATH`.

**Cause.** `pg_dump` names neither an extension's version nor its members. A closed database drew only a warning. The programs were run by their bare names.

**Fix.** Versions and members are listed beside the dump. Without a difference, a closed database is an error: not even a superuser can enter it, and a
comparison must not open it. Both sides are dumped by the newer side's own programs, where those are installed.

**Cost.** A new extension shows a line for each member. Equal branches with a closed database no longer pass.

**Tests.** `tools/diffs.rs`.
