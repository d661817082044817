# `silt up` stored the masking key

**Found by** a model's outside test of access.

**The fault.** Run in a shell that had exported `SILT_MASKING_KEY`, `silt up` wrote it to `cluster.toml`, beside the hashes that it reverses, and gave it to every node.

**The cause.** It remembers every `SILT_*` variable but those that name a cluster, and nodes inherit its environment.

**The fix.** The key is left out of both. Any command that opens a plan which has it rewrites the plan without it. The only other secret that commands
take from such a variable, `SILT_TOKEN`, was left out already. A list of the nodes' own variables was not chosen, since some are read outside the parser of options.

**The cost.** None. Running nodes keep the key until they restart, and so do copies of the directory.

**Test.** `silt_up_neither_stores_nor_passes_on_the_masking_key`.
