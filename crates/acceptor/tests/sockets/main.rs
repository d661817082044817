//! Real acceptors and real log clients over sockets, with no controller.

mod access;
mod asynchronous;
mod client;
mod dates;
mod faults;
mod group;
mod hostile;
mod minority;
mod places;
mod polls;
mod reconnections;
mod recovery;
mod space;
mod term_port;
