//! Removes the constants from a statement's text.

const PLACEHOLDER: u8 = b'?';
/// A shorter number is more likely a length or a column's place than a secret.
const HIDDEN_DIGITS_MIN: usize = 4;

/// `text` with `?` for each string, long number and custom setting's value, and spaces at its end to keep its length.
pub fn hide(text: &[u8]) -> Vec<u8> {
    let mut shown = Vec::with_capacity(text.len());
    show(text, &mut shown, true);
    assert!(shown.len() <= text.len(), "no constant is shorter than its placeholder");
    shown.resize(text.len(), b' ');
    shown
}

fn show(mut rest: &[u8], shown: &mut Vec<u8>, is_statement: bool) {
    let (mut is_after_do, mut assignment) = (false, Assignment::Outside);
    while !rest.is_empty() {
        let (length, is_constant) = next_token(rest);
        let token;
        (token, rest) = rest.split_at(length);
        let is_constant = assignment.take(token) || is_constant;
        // A block of PL/pgSQL is the only thing that tells one `DO` from another.
        match dollar_quote(token).filter(|_| is_after_do && rest.trim_ascii().is_empty()) {
            Some(quote) => {
                let inside = &token[quote.len()..];
                shown.extend(quote);
                show(inside.strip_suffix(quote).unwrap_or(inside), shown, false);
                shown.extend(if inside.ends_with(quote) { quote } else { b"" });
            }
            None if is_constant => shown.push(PLACEHOLDER),
            None => shown.extend(token),
        }
        is_after_do = is_statement && token.eq_ignore_ascii_case(b"do")
            || is_after_do && token.trim_ascii().is_empty();
    }
}

/// How much has been read of `SET prefix.name TO value`. Such a value needs no quotes.
#[derive(Clone, Copy, PartialEq)]
enum Assignment {
    Outside,
    InName { is_custom: bool },
    BeforeValue,
}

impl Assignment {
    /// Returns whether `token` is the value.
    fn take(&mut self, token: &[u8]) -> bool {
        let is = |word: &[u8]| token.eq_ignore_ascii_case(word);
        if token.trim_ascii().is_empty() || token.starts_with(b"--") || token.starts_with(b"/*") {
            return false;
        }
        let is_value = *self == Self::BeforeValue;
        *self = match *self {
            // The start of `U&"value"`.
            Self::BeforeValue if is(b"u") || is(b"&") => Self::BeforeValue,
            Self::InName { is_custom: true } if is(b"=") || is(b"to") => Self::BeforeValue,
            Self::InName { is_custom } if is_of_word(&token[0]) || b".\"".contains(&token[0]) => {
                Self::InName { is_custom: is_custom || token.contains(&b'.') }
            }
            _ if is(b"set") => Self::InName { is_custom: false },
            _ => Self::Outside,
        };
        is_value
    }
}

/// The length of the token with which `text` begins, and whether it is to be hidden.
fn next_token(text: &[u8]) -> (usize, bool) {
    let run = |belongs: fn(&u8) -> bool| 1 + text[1..].iter().take_while(|it| belongs(it)).count();
    if let Some(quote) = dollar_quote(text) {
        return (end_of(text, quote.len(), quote), true);
    }
    match text {
        [b'\'', ..] => (string_length(text), true),
        [b'"', ..] => (end_of(text, 1, b"\""), false),
        [b'-', b'-', ..] => (run(|it| !b"\n\r".contains(it)), false),
        [b'/', b'*', ..] => (comment_length(text), false),
        [b'0'..=b'9', ..] => {
            let length = run(|it| it.is_ascii_alphanumeric() || b"._".contains(it));
            (length, length >= HIDDEN_DIGITS_MIN)
        }
        [first, ..] if is_of_word(first) => (run(is_of_word), false),
        _ => (1, false),
    }
}

fn is_of_word(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_$".contains(byte)
}

/// The `$tag$` with which `text` begins.
fn dollar_quote(text: &[u8]) -> Option<&[u8]> {
    let rest = text.strip_prefix(b"$").filter(|it| !it.first().is_some_and(u8::is_ascii_digit))?;
    let tag = rest.iter().take_while(|it| is_of_word(it) && **it != b'$').count();
    (rest.get(tag) == Some(&b'$')).then(|| &text[..tag + 2])
}

/// Where the first `closing` after `start` ends, or else the text does.
fn end_of(text: &[u8], start: usize, closing: &[u8]) -> usize {
    let found = text[start..].windows(closing.len()).position(|it| it == closing);
    found.map_or(text.len(), |it| start + it + closing.len())
}

/// Whether `\'` ends a string depends on its prefix and on a setting, so all that follows counts as part of it.
fn string_length(text: &[u8]) -> usize {
    let mut end = 0;
    while text.get(end) == Some(&b'\'') {
        end = end_of(text, end + 1, b"'");
        if text[..end].ends_with(b"\\'") {
            return text.len();
        }
    }
    end
}

fn comment_length(text: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < text.len() {
        (at, depth) = match text[at..] {
            [b'/', b'*', ..] => (at + 2, depth + 1),
            [b'*', b'/', ..] => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    at
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn strings_and_long_numbers_are_hidden() {
        for (text, shown) in [
            (
                "create role a password 'it''s' valid until 'x'",
                "create role a password ? valid until ?",
            ),
            ("select a$b$, t1234, $1, $1234::varchar(255) order by 1", ""),
            ("call pay(4111111111, 12.50, $k$ $$ $k$)", "call pay(?, ?, ?)"),
            (r#"alter /* ' /* */ ' */ "o'clock" -- it's"#, ""),
            ("drop -- it's\r'secret'", "drop -- it's\r?"),
            (r"copy t to program E'a\' secret' with", "copy t to program E?"),
            (
                "DO $$ begin execute $x$secret$x$; f('a'); end $$",
                "DO $$ begin execute ?; f(?); end $$",
            ),
            (r#"do $$ "secret" $$ language plperl"#, "do ? language plperl"),
            (
                r#"do $$ begin set local a.b to secret; SET "a.c"="secret"; update t set d = e; end $$"#,
                r#"do $$ begin set local a.b to ?; SET "a.c"=?; update t set d = e; end $$"#,
            ),
            ("alter function f set a . b = /**/ secret", "alter function f set a . b = /**/ ?"),
            (r#"alter function f set a.b = U&"secret""#, "alter function f set a.b = ???"),
            ("create function f() as $$secret$$", "create function f() as ?"),
        ] {
            let wanted = if shown.is_empty() { text } else { shown };
            assert_eq!(hide(text.as_bytes()).trim_ascii_end(), wanted.as_bytes(), "{text}");
        }
    }

    proptest! {
        #[test]
        fn any_text_keeps_its_length_and_its_encoding(text in r#"(do |\$\$|[-'"$/*\\ aé1\n]){0,30}"#) {
            let shown = String::from_utf8(hide(text.as_bytes()));
            prop_assert_eq!(shown.map(|it| it.len()), Ok(text.len()));
        }
    }
}
