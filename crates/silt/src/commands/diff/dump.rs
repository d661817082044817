//! Makes a dump fit to be compared.

use std::char::REPLACEMENT_CHARACTER;

/// These differ from one dump to the next, or only repeat what follows.
const NOISE: [&str; 5] = ["\\restrict ", "\\unrestrict ", "-- Name: ", "--\n", "\n"];

/// The dump without its noise. What stands between quotes is never noise.
pub fn essence(dump: &[u8]) -> String {
    let (text, mut kept) = (spell(dump), String::new());
    let mut rest = text.as_str();
    while !rest.is_empty() {
        let line;
        (line, rest) = rest.split_at(line_length(rest));
        if !NOISE.iter().any(|start| line.starts_with(start)) {
            kept += line;
        }
    }
    kept
}

/// The dump as it would be if `app` were no superuser.
pub fn with_ordinary_app(dump: &str) -> String {
    let mut at = 0;
    while at < dump.len() {
        if let Some(rest) = dump[at..].strip_prefix("ALTER ROLE app WITH SUPERUSER ") {
            return format!("{}ALTER ROLE app WITH NOSUPERUSER {rest}", &dump[..at]);
        }
        at += line_length(&dump[at..]);
    }
    dump.to_owned()
}

/// Unlike `String::from_utf8_lossy`, this never gives the same text for different bytes.
fn spell(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += &chunk.valid().replace(REPLACEMENT_CHARACTER, "\u{fffd}\u{fffd}");
        text.extend(chunk.invalid().iter().map(|byte| format!("\u{fffd}{byte:02x}")));
    }
    text
}

/// Up to and with the first newline that is outside quotes. `pg_dump` escapes a quote by doubling
/// it, which reads here as two quoted parts.
fn line_length(text: &str) -> usize {
    let mut at = 0;
    while let Some(skipped) = text[at..].find(['\n', '-', '\'', '"', '$']) {
        at += skipped;
        let rest = &text[at..];
        if rest.starts_with('\n') || rest.starts_with("--") {
            return rest.find('\n').map_or(text.len(), |end| at + end + 1);
        }
        at += opening_quote(rest).map_or(1, |quote| {
            rest[quote.len()..].find(quote).map_or(rest.len(), |inside| inside + 2 * quote.len())
        });
    }
    text.len()
}

fn opening_quote(text: &str) -> Option<&str> {
    if text.starts_with(['\'', '"']) {
        return Some(&text[..1]);
    }
    let is_of_tag = |letter: char| letter == '_' || letter.is_ascii_alphabetic();
    let after = text.strip_prefix('$')?.trim_start_matches(is_of_tag).strip_prefix('$')?;
    Some(&text[..text.len() - after.len()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_goes_only_outside_quotes() {
        let noise = "\n--\n-- Name: it's; Type: TABLE\n\\restrict key\n";
        for quote in ["'", "\"", "$$", "$_X$"] {
            let inside = noise.replace('\'', "''");
            let statement = format!("AS $1 - {quote}é\r\n{inside}{quote}; -- it's\n");
            assert_eq!(essence(format!("{noise}{statement}{noise}").as_bytes()), statement);
        }
    }

    #[test]
    fn different_bytes_stay_different() {
        assert_ne!(essence(b"'\xa3'"), essence(b"'\xa5'"));
        assert_ne!(essence(b"'\xa3'"), essence("'\u{fffd}a3'".as_bytes()));
    }
}
