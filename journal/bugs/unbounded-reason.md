# A compute could make its host keep megabytes of text

**Seen.** 150 computes that each ended with a long `Request::Fail` took 128 MiB of their host's memory.

**Cause.** The host escapes that text, which makes it up to six times as long, and remembers it for 8,192 ended computes.

**Fix.** It keeps 512 characters.

**Test.** `the_librarys_reason_for_failing_is_cut_short`.

**Cost.** None.
