# A time without a zone was read as UTC

**Found by** a model's outside test as a new user.

**Seen.** In New York, `silt branch restore --at '2027-01-10 10:00:00'` went five hours too far back, and succeeded.

**Cause.** One parser served the command line and the API, and took UTC where no zone was given. The console marked such a time in the browser's zone, and then forked at UTC's.

**Fix.** That parser refuses a time without a zone, and so do the API and the console. The command line (`--at`, and `silt diff`'s `@`) reads it in the zone of `TZ` or `/etc/localtime`,
and says on standard error what it understood. It refuses an hour that daylight saving repeats or skips, with both offsets to choose from, and also a zone that it cannot find.

`jiff` finds the zone. Its own parser of such times is not used, since that accepts an offset and ignores it.

**Cost.** A program that sends the API a time without a zone, or that means UTC on a machine in another zone, must add `Z`.

**Tests.** `the_command_line_reads_a_time_without_a_zone_in_the_users_and_the_api_refuses_it`, and those in `commands/arguments.rs`.
