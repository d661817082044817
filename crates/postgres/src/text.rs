//! Shows text from a database of any encoding.

use std::char::REPLACEMENT_CHARACTER;

/// Unlike `String::from_utf8_lossy`, this never gives the same text for different bytes.
pub fn spell(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        text += &chunk.valid().replace(REPLACEMENT_CHARACTER, "\u{fffd}\u{fffd}");
        text.extend(chunk.invalid().iter().map(|byte| format!("\u{fffd}{byte:02x}")));
    }
    text
}
