# A copy over SQL refused URLs that `psql` takes

**How it showed.** `silt masking draft` and `silt tenant import --logical` failed on `target_session_attrs=prefer-standby`, `keepalives_count`
and `gssencmode=disable`. They also read neither `~/.pgpass` nor a service file, and needed a host where `psql` takes the default socket.

**Cause.** The settings went to `tokio-postgres`, which knows half of libpq's and spells one differently. With several hosts, each session
also chose its own, so with `load_balance_hosts=random` two could have been on different servers. An import of files had that fault too: it asked
how far a standby had replayed in another connection than the backup's.

**Fix.** `logical/src/connection/libpq.rs` gives each of libpq's settings a meaning, and reads the service file, the password file and the variables.
Where there is a choice of server, `psql` makes it once, and every session goes there. Five settings ask for a check of the server that our
sessions cannot make. They are refused by name, since passing over them would give less safety than the user asked for.

We first converted `tcp_user_timeout` from milliseconds to seconds, from memory of `tokio-postgres`. Its test showed that the library counts milliseconds too.

**Cost.** One more connection, if the URL leaves a choice.

**Test.** `a_url_means_what_it_means_to_psql`, and the tests of `libpq.rs`.
