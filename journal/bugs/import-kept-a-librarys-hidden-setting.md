# An import kept a setting that a library hid

**Found by** a second reader, on the real system, before any release had it.

**Showed.** A role with only `REPLICATION` imported a server. Every role of the tenant could then read a setting that a library in `session_preload_libraries` hid at the source.

**Cause.** The settings of preloaded libraries were recognized by the list of those libraries, which such a role cannot read. And the values come from a replication
connection, which loads none of that list.

**Fix.** A running server's custom setting is only named if an ordinary session finds it in `pg_settings`, or is refused it.

**Cost.** One more run of `psql` for each custom setting.

**Test.** `an_ordinary_role_brings_its_own_zone_and_no_setting_of_a_library`.
