//! Three ways of checking the protocol, all on the code that servers run.
//!
//! - [`transcripts`] tell one race each, as a story.
//! - [`simulation`] draws faults from a seed, in a [`world`] of simulated time, disks and network.
//! - [`model`] tries every order of events in a small configuration.
//!
//! [`witnesses`] simulates another protocol, by which acceptors expose an old catalog.

mod model;
mod simulation;
mod transcripts;
mod witnesses;
mod world;

use silt_base::{Incarnation, Lsn, Member};

const THREADS_MAX: usize = 8;

/// Where the log begins.
const START: Lsn = Lsn(100);

/// The bugs that [`silt_base::planted`] can put into the rules.
const PLANTED_BUGS: [&str; 4] =
    ["acknowledge-before-flush", "donor-by-term", "commit-below-term-start", "empty-disk-votes"];

/// The first life of acceptor `a`, `b`, `c` and so on.
fn member(index: usize) -> Member {
    let name = char::from(b'a' + index as u8).to_string();
    Member { node: name.parse().unwrap(), incarnation: Incarnation(0) }
}

fn index_of(member: Member) -> usize {
    usize::from(member.node.as_str().as_bytes()[0] - b'a')
}

/// Where a position lies in a buffer that holds the log from its beginning.
fn offset(position: Lsn) -> usize {
    position.since(START) as usize
}
