# A compute host's settings did something else than they said

**Found by** a model that set up a host as an operator would.

**The faults.** Quotes that were pasted from `postgresql.conf` became part of the value, so `search_path = 'shop, public'` found no table. A backslash or a semicolon in a value was misread too.
`shared_preload_libraries` replaced `pg_stat_statements`. A setting or a library that one version of Postgres lacked failed each start of that version while the host showed as up.
A setting that Silt fixes on the command line, such as `wal_level`, was silently overridden.

**The cause.** The host split the text at `;` and `=`, and quoted the rest. Nothing tried the result before a tenant did.

**The fix.** One pattern reads the list by the rules of `postgresql.conf`, but still takes a bare value with commas. At its start the host launches one postmaster for each version, as for a spare, which
parses the file and loads the libraries. It then offers only the versions that started. To exit instead was rejected: a host with all versions installed and `pg_cron` for the one in use would no longer start.

The first trial passed every setting: the wait for a postmaster's handshake also ended, as a success, when Postgres had died. It now tells the two apart.

**The cost.** A host that has settings starts one short-lived Postgres for each version.

**Tests.** `compute::host_settings`, and those of `postmaster::setting_list`.

## Semicolons in comments

A tester pasted the stock `postgresql.conf`, in which 36 comments have a semicolon. The first fix ended a comment there, so it refused that file, and it applied the second half of
`#work_mem = 8MB; statement_timeout = 1234`. It also read each octal escape as a character, so `'caf\303\251'` became `cafÃ©`, and it took `shop.color=#fff` for an empty value.

A comment now runs to the end of its line. If `; name =` follows in it, nobody can tell what was meant, so the host refuses it, as it does a comment in place of a value. Octal escapes are bytes.

A client of a version that no host offers was told only to install its package, and so was a user of `silt doctor`. That error now points to the setting too.

**Tests.** `a_comment_that_may_hide_a_setting_or_a_value_is_refused`, further cases beside it, and `it_fails_on_a_remembered_setting_with_which_postgres_does_not_start`.
