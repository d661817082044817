//! What gateways, hosts and backends do for a forwarder, and for a client that poses as one.

pub mod by_hand;
mod holds;
mod logins_ahead;
