//! The library that is preloaded into an unmodified Postgres, and through which it reaches storage.
//!
//! It stands in for libc's file and socket functions, and knows no structure of Postgres's.
//!
//! | Module | Job |
//! |---|---|
//! | `calls` | the functions that Postgres calls in place of libc's |
//! | `descriptors` | what each of this process's stand-in descriptors stands for |
//! | `path` | which paths the library answers for |
//! | `files` | paged files: those of storage, with the scratch laid over them, and what a shutdown leaves in them |
//! | `scratch` | written pages and the tables of files, which all of Postgres's processes share |
//! | `wal` | writes and flushes of the WAL |
//! | `pace` | how long a process pauses when it writes WAL faster than page servers ingest it |
//! | `session` | a client's socket, which comes from the host instead of a listener, and when a reply may leave |
//! | `limits` | fails a statement whose WAL the host would refuse |
//! | `init_forks` | a transaction's new init forks, whose pages must all be in the WAL |
//! | `extensions` | which extensions the operator trusts |
//! | `postgres` | the few symbols of Postgres's that the library uses |
//! | `readiness` | tells the host when Postgres accepts connections |
//! | `shared_buffers` | huge pages for Postgres's shared memory |
//! | `link` | this process's requests to the host |
//! | `cached` | its mailbox, for pages that the host has cached |
//!
//! A call that the library misses must fail, never answer wrongly. So a paged file has no real
//! name, and its descriptor is an `O_PATH` one, on which the kernel refuses to read or write.
//!
//! The library starts no thread, since Postgres forks.

// Unit tests must reach the real libc, which leaves what only `calls` uses unused.
#![cfg_attr(test, allow(dead_code))]

mod cached;
#[cfg(not(test))]
#[allow(unsafe_code)]
mod calls;
mod compute;
mod descriptors;
mod extensions;
mod files;
mod host;
mod init_forks;
mod limits;
mod link;
mod pace;
mod path;
#[allow(unsafe_code)]
mod postgres;
mod query_texts;
mod readiness;
mod scratch;
mod session;
#[allow(unsafe_code)]
mod shared_buffers;
mod wal;
