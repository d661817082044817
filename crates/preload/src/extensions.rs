//! Which extensions the operator trusts.
//!
//! Postgres lets a database's owner create an extension whose control file says `trusted`. It reads
//! an optional control file for each version, and the library adds that word there.

use std::sync::LazyLock;

use silt_preload_protocol::EXTENSIONS_VARIABLE;

pub const TRUSTING_LINE: &[u8] = b"\ntrusted = true\n";

/// Whether `path` is the control file of one version of an extension on the operator's list.
pub fn is_trusted(path: &[u8]) -> bool {
    static LIST: LazyLock<String> =
        LazyLock::new(|| std::env::var(EXTENSIONS_VARIABLE).unwrap_or_default());
    extension_of(path).is_some_and(|name| LIST.split(',').any(|listed| listed.trim() == name))
}

/// Only numbered versions count. The script of one like `unpackaged` adopts objects that exist.
fn extension_of(path: &[u8]) -> Option<&str> {
    let (_, file) = str::from_utf8(path).ok()?.strip_prefix('/')?.rsplit_once('/')?;
    let (name, version) = file.strip_suffix(".control")?.split_once("--")?;
    version.bytes().all(|it| it.is_ascii_digit() || it == b'.').then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_control_file_of_a_numbered_version_counts() {
        assert_eq!(extension_of(b"/share/postgis--3.3.2.control"), Some("postgis"));
        for file in ["postgis--unpackaged.control", "postgis--3.3.2.sql", "postgis.control"] {
            assert_eq!(extension_of(format!("/share/{file}").as_bytes()), None);
        }
    }
}
