# `silt diff` called different schemas the same

**Seen.** Defaults that differed in a letter of LATIN1, or in an empty line, were "the same".

**Cause.** The dump was read as UTF-8 with losses, and lines that looked like comments were dropped inside literals too.

**Fix.** Dumps are asked for in UTF-8, bytes that are not are spelled out, and lines end only outside quotes.

**Tests.** `diff_sees_every_byte_of_a_literal`, and those of `diff/dump.rs`.

**Cost.** A database's name that is not UTF-8 is an error.
