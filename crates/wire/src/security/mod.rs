//! Who may talk to whom.
//!
//! A client proves who it is with a [`Token`] that only controllers can sign. A server proves its
//! role with a TLS certificate from the cluster's own authority.

mod failed_logins;
mod handshake_queue;
mod public_tls;
mod secrets;
mod token;

pub use failed_logins::{fail_login, log_failed_login};
pub use handshake_queue::{HandshakeQueue, Stranger};
pub use public_tls::{Identity, PublicTls, PublicTlsOptions, channel_binding_of};
pub use secrets::{ClusterSecrets, Rotation, Secrets};
pub use token::{Principal, Token};
