//! What each role can be asked, one file for each, and the format of compressed pages.

pub mod compressed;
pub mod compute;
pub mod control;
pub mod log;
pub mod pages;
