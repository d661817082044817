//! Source files read in one sitting, and hold no unfinished work.

use crate::{assert_none, files_of_kind};

const SOURCES: [&str; 7] = ["rs", "js", "css", "html", "py", "sh", "sql"];
const LINES_MAX: usize = 500;
const UNFINISHED: [&str; 4] = ["TODO", "FIXME", "XXX", "#[ignore"];

#[test]
fn no_file_is_too_long() {
    let too_long = files_of_kind(&SOURCES).into_iter().filter_map(|(path, text)| {
        let lines = text.lines().count();
        (lines > LINES_MAX).then(|| format!("{} has {lines}", path.display()))
    });
    assert_none(&format!("a file may have {LINES_MAX} lines"), too_long.collect());
}

#[test]
fn nothing_is_left_for_later() {
    let mut breaches = Vec::new();
    for (path, text) in files_of_kind(&SOURCES).iter().filter(|(path, _)| !path.ends_with(file!()))
    {
        for (number, line) in (1..).zip(text.lines()) {
            if line.split_whitespace().any(is_marker) {
                breaches.push(format!("{}:{number}", path.display()));
            }
        }
    }
    assert_none("finish it, or list it in docs/limits.md", breaches);
}

fn is_marker(word: &str) -> bool {
    UNFINISHED.iter().any(|marker| word.trim_start_matches('/').starts_with(marker))
}
