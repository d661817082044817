# Sandboxes shared an offset in the preloaded library

**Seen.** Without namespaces, a shell that seeked in the library's descriptor moved the host's offset, and so every other
sandbox's. Two tenants' shells could signal through it. Loading was not affected, since the linker opens the file anew.

**Cause.** Each sandbox inherited a duplicate of [the host's memfd](library-on-disk.md).

**Fix.** The host opens the memfd again, read-only, for each sandbox.

**Tests.** `a_sandbox_shares_no_offset_in_the_provided_file`.

**Cost.** One `open` for each compute.
