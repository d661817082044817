//! The server's side of a Postgres login, which gateways and forwarders share.

pub mod forwarding;
pub mod greeting;
pub mod messages;
pub mod scram;
pub mod steps;
pub mod tls;
