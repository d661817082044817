//! How Silt's nodes talk to each other.
//!
//! - [`transport`] carries bytes, ordered messages and calls over TCP or TLS.
//! - [`security`] says who is at the other end.
//! - [`protocol`] lists what each role can be asked.
//! - [`term_port`] carries the datagrams that confirm a compute's term.
//! - [`health`] finds out whether this node can do its work.
//! - [`http`] serves users and monitoring systems.
//! - [`Node`] ties them together for one process: its port, its peers and its heartbeat.

mod cluster_id;
mod controllers;
mod directory;
pub mod drain;
pub mod health;
pub mod http;
pub mod mode;
mod node;
mod processors;
pub mod protocol;
pub mod release;
pub mod security;
pub mod term_port;
pub mod transport;

pub use controllers::Controllers;
pub use directory::{Directory, NodeEntry, Role};
pub use mode::ComputeMode;
pub use node::{Node, NodeOptions, accept_patiently, listen};
pub use security::{Principal, Secrets, Token};
pub use transport::{Dialer, Incoming, Protocol, Receiver, Sender, Stream, channel};
