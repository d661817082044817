//! Text and tables for people, JSON for programs.

use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;

use serde::Serialize;
use silt_api::Failure;
use silt_base::{Error, Result};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    /// Prints a command's result in the one form that was asked for.
    pub fn show(self, json: &impl Serialize, text: impl Display) -> Result<()> {
        let printed = match self {
            Self::Text => text.to_string(),
            Self::Json => serde_json::to_string_pretty(json).map_err(Error::internal)?,
        };
        match writeln!(std::io::stdout(), "{printed}") {
            // The reader, such as `head`, has seen enough.
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }

    /// Prints the result of a command that has nothing to tell but its success.
    pub fn done(self, text: impl Display) -> Result<()> {
        self.show(&silt_api::Done {}, text)
    }

    pub fn failure(self, error: Error) -> ExitCode {
        let printed = match self {
            Self::Text => format!("error: {error}"),
            Self::Json => serde_json::json!(Failure::from(error)).to_string(),
        };
        // `eprintln!` would panic if the reader has gone, and so change the exit code.
        let _ = writeln!(std::io::stderr(), "{printed}");
        ExitCode::FAILURE
    }
}

/// Lays rows out in columns under `headings`.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// A table's cell for a value that may be missing.
pub fn cell(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

/// A time to the second, which is all that a table has room for.
pub fn time(time: silt_api::Timestamp) -> String {
    humantime::format_rfc3339_seconds(time.into()).to_string()
}
