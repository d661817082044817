//! Benchmarks that drive a running cluster as its users do, and check every answer.

pub mod application;
pub mod harness;
