//! Real acceptors and real log clients over sockets, with no controller.

mod access;
mod faults;
mod group;
mod space;
