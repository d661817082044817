# A dropped login trigger closed a moment

**Found by** a model, while it mended [the same in imports](sanitizer-missed-features-of-newer-postgres.md).

**Showed.** On 17.10, a read-only URL took no login at a moment between the drop of the last login trigger and the next login.

**Cause.** A login that finds no trigger to fire takes a lock to clear `dathasloginevt`, which a standby refuses.

**Fix.** On a read-only compute of 17, the library looks up the triggers as a backend ends its start. If none will fire, it clears that backend's copy of the flag.

**Other ways.** `event_triggers=off` would also skip a trigger that is meant to refuse logins.

**Cost.** On such a compute, each commit looks up one symbol. No other compute does anything more.

**Test.** `a_moment_takes_logins_unless_a_login_trigger_refuses_them`.
