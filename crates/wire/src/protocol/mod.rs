//! What each role can be asked, one file for each.

pub mod compute;
pub mod control;
pub mod log;
pub mod pages;

#[cfg(test)]
mod formats;
