//! Files of certificates and keys, as people save them.

/// Ends lines with LF, and has each block begin a line. Parsers skip without a word a block that
/// follows a byte order mark, or that `cat` has joined to a file without a last newline.
pub fn normalize(file: &[u8]) -> String {
    let text = String::from_utf8_lossy(file).replace(['\u{feff}', '\r'], "");
    let text = text.replace("-----BEGIN ", "\n-----BEGIN ");
    text.lines().map(str::trim).filter(|line| !line.is_empty()).flat_map(|it| [it, "\n"]).collect()
}
