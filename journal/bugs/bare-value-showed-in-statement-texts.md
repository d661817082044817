# A setting's value without quotes showed in `pg_stat_statements`

**Found by** a tester of the hiding of constants.

**Seen.** A monitoring role read `secret` from another role's `DO $$ BEGIN SET app.key TO secret; END $$`, and from a function's `SET` clause.

**Cause.** The library hid strings and long numbers, and a bare value is neither.

**Fix.** It also hides the token after `SET prefix.name TO`. A name without a dot is one of Postgres's settings or a column of an `UPDATE`, and is left alone.

**Cost.** An `UPDATE` of a composite's field within a `DO` block loses one word of its text.

**Test.** `strings_and_long_numbers_are_hidden`.
