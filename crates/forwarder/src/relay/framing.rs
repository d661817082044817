//! Where messages begin, and how many requests a client has made. No I/O.

/// A type and a length.
pub const HEADER_BYTES: usize = 5;
/// `Query`, `Sync` and `FunctionCall`, each of which is answered by one `ReadyForQuery`.
const ENDS_OF_REQUESTS: &[u8] = b"QSF";
const TERMINATE: u8 = b'X';

/// A message's type, and the length of its body.
pub fn header([tag, length @ ..]: [u8; HEADER_BYTES]) -> Option<(u8, usize)> {
    Some((tag, (u32::from_be_bytes(length) as usize).checked_sub(length.len())?))
}

/// Follows all that a client sends.
#[derive(Default)]
pub struct Requests {
    partial_header: Vec<u8>,
    body_left: usize,
    ended: u64,
    /// A message has followed the end of the last request.
    has_begun_another: bool,
}

impl Requests {
    pub fn follow(&mut self, mut bytes: &[u8]) {
        while let Some((&byte, rest)) = bytes.get(self.body_left..).and_then(<[_]>::split_first) {
            (bytes, self.body_left) = (rest, 0);
            self.partial_header.push(byte);
            if let Ok(whole) = self.partial_header[..].try_into() {
                // The backend ends the session of a client that sends a wrong length.
                let (tag, body_bytes) = header(whole).unwrap_or_default();
                self.ended += u64::from(ENDS_OF_REQUESTS.contains(&tag));
                if tag != TERMINATE {
                    self.has_begun_another = !ENDS_OF_REQUESTS.contains(&tag);
                }
                self.body_left = body_bytes;
                self.partial_header.clear();
            }
        }
        self.body_left -= bytes.len();
    }

    /// How many have been made, if only in part. `COPY` ignores a `Sync`, so it may be fewer.
    pub fn made(&self) -> u64 {
        self.ended + u64::from(self.has_begun_another)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_counts_from_its_first_message_however_reads_are_cut() {
        let messages: [(&[u8], u64); 6] = [
            (b"Q\0\0\0\x09Q\0\0\0\x04", 1),
            (b"P\0\0\0\x05x", 2),
            (b"E\0\0\0\x04", 2),
            (b"S\0\0\0\x04", 2),
            (b"S\0\0\0\x04", 3),
            (b"X\0\0\0\x04", 3),
        ];
        for step in 1..10 {
            let mut requests = Requests::default();
            for (message, made) in messages {
                message.chunks(step).for_each(|part| requests.follow(part));
                assert_eq!(requests.made(), made);
            }
        }
    }
}
