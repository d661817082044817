# An import still believed parts of its source

**Seen.** A review attacked [the last fix](import-left-ways-to-a-superuser.md). `app` became a superuser through a default
operator class for `xid`, which `ANALYZE pg_class` runs; through a temporary view that had outlived its session; and through
`pg_database_owner` marked as a superuser. It read files once `internal` had the validator of `sql`, and kept
`allow-system-table-mods`, spelled with dashes. With a PL/pgSQL handler that does nothing, every check passed unseen.
And an ordinary source with `cube` 1.1 was refused.

**Cause.** Only a few columns of five catalogs were compared with a new cluster's. A version of an extension that can no longer
be created was compared with the newest, which has dropped functions.

**Fix.** `foundations.sql` compares the functions that built-in types, operators, aggregates, families and languages call, and the
handler of PL/pgSQL. Its rows are the same after the `initdb` of 15.0 and of 15.18. `examine.sql` refuses the next three ways, and
an old extension is compared with the next version.

**Tests.** In `security/hostile_imports.rs`, from `a_source_that_has_silenced_the_language_of_the_checks_is_refused` to
`an_extension_too_old_to_be_created_is_not_taken_for_a_forgery`.

**Cost.** A source that has given a built-in operator a negator is refused too.
