# A chain made with `cat` lost its intermediate without a word

**Cause.** The parser takes `BEGIN` only at the start of a line. It skipped a block that followed a file without a last newline, or a second file's byte
order mark. The node then served its certificate alone, which clients could not verify. An authority with such a mark was ignored too.

**Fix.** `silt_base::pem::normalize`, for every such file that a user saves.

**Test.** `files_that_were_joined_or_saved_on_windows_lose_no_certificate`.
