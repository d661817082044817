//! Every port of every node, tried by those who have no business there.

mod abuse;
mod credentials;
mod gateway;
mod rotation;
