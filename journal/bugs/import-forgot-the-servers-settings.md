# An import forgot the server's settings

**Found by** a model's outside test, as a user.

**Showed.** A day's payments summed to 105 and not 5, dates were read month first, and serializable transactions became read committed.

**Cause.** An import of files replaced the configuration without a word. A copy over SQL kept twenty settings, but no custom one, and named none of the rest.

**Fix.** Both keep one list of settings, and custom ones, and name all others. [The entry](../imported-settings.md) has the choices.
An import that cannot read the configuration, or store such a setting, stops unless `--partial` is given.

A tester then found two more ways to lose one. An `include_if_exists` with the absolute path of a directory that had been moved was skipped; such a path is now
looked for under the present directory. And a role that cannot read `pg_file_settings` brought no custom setting of a Debian server; it now asks for each name that a
definition passes to `current_setting`, as a copy does.

**Left.** A stopped server that ran from `PGDATA`, with no `-D`, leaves no trace of the file that it read. If that lay elsewhere and an older `postgresql.conf` is in the
directory, the import takes the older. Refusing would stop every import from Docker's image, which starts that way.

A copy over SQL cannot see the server's `client_encoding`, or a custom setting that no definition names, unless it reads as a superuser.
Nor can it see a setting for which its role has a value. It names that, and stops only for the time zone and the text search configuration.

**Cost.** About a dozen more runs of `psql`, and one more start of Postgres on the copy. Each login to an imported tenant applies three or more stored settings. Neither was timed.

**Tests.** `the_servers_settings_come_along_from_every_kind_of_source`, `files_and_the_command_line_count_in_the_order_of_postgres`.
