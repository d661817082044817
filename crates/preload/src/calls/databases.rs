//! Keeps storage in step with the commands that copy a database file by file.
//!
//! Storage repeats such a copy as of its record, while Postgres copies what its files hold. A
//! checkpoint comes first, but the copying session can prune its own catalogs after that. So the
//! buffers are written again as the directory is opened. From there to the record, that session
//! touches no page, and the database's lock keeps out all others.
//!
//! A move also removes a directory: its copy if it fails, which Postgres does not log, and else the
//! old one, whose record it does not flush. Nor does it flush that of a failed `CREATE DATABASE`.
//! The library logs and flushes all these removals.
//!
//! Postgres may leave these functions by `longjmp`, so their callers have nothing to drop.

use std::cell::Cell;
use std::ffi::CStr;

use crate::path::DatabaseDirectory;
use crate::postgres::databases;

#[derive(Clone, Copy, PartialEq)]
enum Command {
    Other,
    Create,
    Alter,
    /// An `ALTER DATABASE` that has made its target directory.
    Move,
}

thread_local! {
    static RUNNING: Cell<Command> = const { Cell::new(Command::Other) };
}

pub fn begin_command(tag: &CStr) {
    RUNNING.set(match tag.to_bytes() {
        b"CREATE DATABASE" => Command::Create,
        b"ALTER DATABASE" => Command::Alter,
        _ => Command::Other,
    });
}

/// It has returned, or its transaction aborts.
pub fn end_command() {
    RUNNING.set(Command::Other);
}

pub fn is_creating() -> bool {
    RUNNING.get() == Command::Create
}

pub fn before_making(path: &str) {
    if RUNNING.get() == Command::Alter && DatabaseDirectory::parse(path).is_some() {
        RUNNING.set(Command::Move);
    }
}

/// A move needs nothing here, since no session can move its own database.
pub unsafe fn before_listing(path: &str) {
    if is_creating()
        && let Some(directory) = DatabaseDirectory::parse(path)
    {
        unsafe { databases::write_buffers(directory.database) };
    }
}

pub unsafe fn after_removing(path: &str) {
    if matches!(RUNNING.get(), Command::Create | Command::Move)
        && let Some(directory) = DatabaseDirectory::parse(path)
    {
        unsafe { databases::log_removal(directory) };
    }
}
