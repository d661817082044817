//! What each role can be asked, one file for each.

pub mod compute;
pub mod control;
pub mod gateway;
pub mod log;
pub mod pages;

#[cfg(test)]
mod formats;
