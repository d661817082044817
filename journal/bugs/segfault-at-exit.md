# `silt` can end with SIGSEGV as it exits

**Seen** in the kernel's log of a starved test machine: 16 times in five hours, among many thousands of processes. No test was traced to one of them.
Each fault was on the main thread of `silt`, at the same instruction of `pthread_detach` in glibc 2.36, and at an address on top of another thread's stack.

**Cause,** as far as reading shows. `pthread_detach` marks a thread as detached, and then reads that thread's flags. If the thread exits in between, it frees its stack, and the flags with it.
`silt` ends by calling tokio's `shutdown_background`, which tells the runtime's threads to exit and then detaches them. `Background` in `base/src/runtimes.rs` does the same when it is dropped.
Release 0.3 ends in the same way.

**Effect.** The work is done by then, but the exit status is wrong. `make rolling-upgrade` would report a node that did not stop in order.

**Not mended.** The runtime's threads must be either joined or left running, and never detached while they exit. Leaving them changes which destructors run at the end, and no test reproduces the fault yet.
