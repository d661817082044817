//! What a client asks of Postgres, as far as the library and a forwarder need to know in advance.

/// A type, and a length that counts itself.
pub const HEADER_BYTES: usize = 5;

pub const QUERY: u8 = b'Q';
const PARSE: u8 = b'P';
const BIND: u8 = b'B';
const EXECUTE: u8 = b'E';
pub const SYNC: u8 = b'S';
pub const TERMINATE: u8 = b'X';

/// The first words of statements whose success says nothing about the data, and of their tags.
const TRANSACTION_CONTROL: [&str; 7] =
    ["BEGIN", "START", "COMMIT", "END", "ROLLBACK", "SAVEPOINT", "RELEASE"];
/// The first words of statements that usually write.
const WRITES: [&str; 10] = [
    "INSERT", "UPDATE", "DELETE", "MERGE", "CREATE", "ALTER", "DROP", "TRUNCATE", "GRANT", "REVOKE",
];

/// What one read from the client holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// It has SQL, and all of that is transaction control.
    TransactionControl,
    /// It runs a statement that usually writes.
    Write,
    /// It binds and runs a statement that was prepared earlier.
    Prepared,
    Terminate,
    Other,
}

impl Request {
    pub fn of(mut bytes: &[u8]) -> Self {
        let (mut found, mut is_bound, mut runs) = (None, false, false);
        while let Some((kind, body)) = take_message(&mut bytes) {
            is_bound |= kind == BIND;
            runs |= kind == QUERY || (kind == EXECUTE && is_bound);
            let sql = match kind {
                TERMINATE if matches!(found, None | Some(Self::TransactionControl)) => {
                    return Self::Terminate;
                }
                QUERY => Some(body),
                // The statement's name comes first.
                PARSE => body.splitn(2, |&byte| byte == 0).nth(1),
                _ => continue,
            };
            found = Some(match (found, sql.unwrap_or_default()) {
                (None, sql) if begins_with_any(sql, &WRITES) => Self::Write,
                (None | Some(Self::TransactionControl), sql) if is_transaction_control(sql) => {
                    Self::TransactionControl
                }
                _ => return Self::Other,
            });
        }
        match found {
            _ if !bytes.is_empty() => Self::Other,
            Some(Self::TransactionControl) => Self::TransactionControl,
            _ if runs => found.unwrap_or(Self::Prepared),
            _ => Self::Other,
        }
    }
}

/// Takes a whole message off `bytes`, and returns its type and its body.
pub fn take_message<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (header, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(body_length(*header))?;
    *bytes = rest;
    Some((header[0], body))
}

pub fn body_length([_, length @ ..]: [u8; HEADER_BYTES]) -> usize {
    (u32::from_be_bytes(length) as usize + 1).saturating_sub(HEADER_BYTES)
}

/// For one statement or a command's tag, which ends in a zero byte.
pub fn is_transaction_control(text: &[u8]) -> bool {
    let text = text.split(|&byte| byte == 0).next().unwrap_or_default().trim_ascii();
    let text = text.strip_suffix(b";").unwrap_or(text);
    begins_with_any(text, &TRANSACTION_CONTROL)
        && !text.contains(&b';')
        && !text.split(u8::is_ascii_whitespace).any(|word| word.eq_ignore_ascii_case(b"PREPARED"))
}

fn begins_with_any(text: &[u8], words: &[&str]) -> bool {
    let first = text.trim_ascii_start().split(u8::is_ascii_whitespace).next().unwrap_or_default();
    words.iter().any(|word| first.eq_ignore_ascii_case(word.as_bytes()))
}
