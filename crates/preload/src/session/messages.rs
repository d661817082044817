//! Follows Postgres's protocol, as far as the library needs to know what passes.

pub use silt_preload_protocol::sql::Request;
use silt_preload_protocol::sql::{
    HEADER_BYTES, QUERY, SYNC, TERMINATE, body_length, is_transaction_control, take_message,
};

const BACKEND_KEY_DATA: u8 = b'K';
const PARSE_COMPLETE: u8 = b'1';
const BIND_COMPLETE: u8 = b'2';
const CLOSE_COMPLETE: u8 = b'3';
const NO_DATA: u8 = b'n';
const PARAMETER_DESCRIPTION: u8 = b't';
const ROW_DESCRIPTION: u8 = b'T';
const COMMAND_COMPLETE: u8 = b'C';
const PARAMETER_STATUS: u8 = b'S';
const READY_FOR_QUERY: u8 = b'Z';
const WITHOUT_VALUES: [u8; 6] =
    [PARSE_COMPLETE, BIND_COMPLETE, CLOSE_COMPLETE, NO_DATA, COMMAND_COMPLETE, READY_FOR_QUERY];

/// Finds the bounds of the messages that a client sends. By default, its startup packet has passed.
#[derive(Default)]
pub struct Requests {
    /// The current message's header, as far as it has come.
    header: Vec<u8>,
    /// What is still to come of its body.
    owed: usize,
}

impl Requests {
    /// A startup packet is a message that lacks its type.
    pub fn before_startup_packet() -> Self {
        Self { header: vec![0], owed: 0 }
    }

    /// How many messages `bytes` complete that ask for a `ReadyForQuery`. `None` if they end the session.
    pub fn follow(&mut self, mut bytes: &[u8]) -> Option<usize> {
        let mut count = 0;
        while !bytes.is_empty() {
            if self.header.len() < HEADER_BYTES {
                let wanted = (HEADER_BYTES - self.header.len()).min(bytes.len());
                self.header.extend(bytes.split_off(..wanted)?);
                let Ok(header) = self.header[..].try_into() else { break };
                self.owed = body_length(header);
            }
            self.owed -= bytes.split_off(..self.owed.min(bytes.len()))?.len();
            if self.owed == 0 {
                match self.header.drain(..).next()? {
                    TERMINATE => return None,
                    kind => count += usize::from([QUERY, SYNC].contains(&kind)),
                }
            }
        }
        Some(count)
    }
}

/// What the bytes of one send say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// Only that transaction control has succeeded.
    pub is_bare: bool,
    pub has_parsed: bool,
    /// More than that statements have succeeded: a row, a notice or an error.
    pub has_values: bool,
    /// Something follows the end of a statement, with no request in between.
    pub begins_another_statement: bool,
    /// They end with `ReadyForQuery`. Postgres sends at once after each.
    pub ends_reply: bool,
}

/// Finds the bounds of the messages that a backend sends.
#[derive(Clone, Default)]
pub struct Replies {
    /// The current message's header as far as it has gone, and the body too if that is a key.
    start: Vec<u8>,
    /// What is still to come of its body.
    owed: usize,
    is_after_statement: bool,
    has_begun_another: bool,
    has_begun_values: bool,
    last_kind: u8,
}

impl Replies {
    pub fn is_between_messages(&self) -> bool {
        self.start.is_empty()
    }

    pub fn note_request(&mut self) {
        self.is_after_statement = false;
    }

    /// Whether the last message was `ReadyForQuery`. Postgres sends at once after each.
    pub fn has_ended_reply(&self) -> bool {
        self.is_between_messages() && self.last_kind == READY_FOR_QUERY
    }

    /// Whether the last message has ended a reply, or has only answered the preparing of a statement.
    pub fn is_at_rest(&self) -> bool {
        let kinds =
            [READY_FOR_QUERY, PARSE_COMPLETE, PARAMETER_DESCRIPTION, ROW_DESCRIPTION, NO_DATA];
        self.is_between_messages() && kinds.contains(&self.last_kind)
    }

    /// Looks at `bytes` before they are sent.
    pub fn preview(&self, bytes: &[u8]) -> Outgoing {
        let has_begun_values = !self.is_between_messages();
        let mut after = Self { has_begun_another: false, has_begun_values, ..self.clone() };
        after.follow(bytes);
        let (mut rest, mut has_parsed, mut is_completed) = (bytes, false, false);
        let is_bare = self.is_between_messages()
            && loop {
                match take_message(&mut rest) {
                    Some((PARSE_COMPLETE, _)) => (has_parsed, is_completed) = (true, false),
                    Some((BIND_COMPLETE | NO_DATA, _)) => is_completed = false,
                    Some((COMMAND_COMPLETE, tag)) if is_transaction_control(tag) => {
                        is_completed = true;
                    }
                    Some((CLOSE_COMPLETE | READY_FOR_QUERY, _)) => {}
                    Some(_) => break false,
                    None => break is_completed && rest.is_empty(),
                }
            };
        Outgoing {
            is_bare,
            has_parsed,
            has_values: after.has_begun_values,
            begins_another_statement: after.has_begun_another,
            ends_reply: after.has_ended_reply(),
        }
    }

    /// Returns the body of `BackendKeyData`, if `bytes` complete that.
    pub fn follow(&mut self, mut bytes: &[u8]) -> Option<Vec<u8>> {
        let mut key = None;
        while let [first, ..] = bytes {
            if self.is_between_messages() {
                self.begin_message(*first);
            }
            if self.start.len() < HEADER_BYTES {
                let wanted = (HEADER_BYTES - self.start.len()).min(bytes.len());
                self.start.extend(bytes.split_off(..wanted)?);
                let Ok(header) = self.start[..].try_into() else { break };
                self.owed = body_length(header);
            }
            let body = bytes.split_off(..self.owed.min(bytes.len()))?;
            self.owed -= body.len();
            if self.start[0] == BACKEND_KEY_DATA {
                self.start.extend(body);
                key = (self.owed == 0).then(|| self.start[HEADER_BYTES..].to_vec());
            }
            if self.owed == 0 {
                self.start.clear();
            }
        }
        key
    }

    fn begin_message(&mut self, kind: u8) {
        self.last_kind = kind;
        self.has_begun_values |= !WITHOUT_VALUES.contains(&kind);
        match kind {
            PARAMETER_STATUS | CLOSE_COMPLETE => {}
            READY_FOR_QUERY => self.is_after_statement = true,
            _ => {
                self.has_begun_another |= self.is_after_statement;
                self.is_after_statement = kind == COMMAND_COMPLETE;
            }
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Each word of `script` is a message's type and its body. `_` is a space, and `.` a zero.
    pub fn frames(script: &str) -> Vec<u8> {
        let frame = |word: &str| {
            let word = word.replace('_', " ").replace('.', "\0").into_bytes();
            [&word[..1], &(word.len() as u32 + 3).to_be_bytes(), &word[1..]].concat()
        };
        script.split(' ').flat_map(frame).collect()
    }

    #[test]
    fn messages_are_followed_however_they_are_cut() {
        let stream = frames(&format!("1 Kpid-key! D{}", "K".repeat(300)));
        for size in [1, 2, 7, stream.len()] {
            let (mut replies, mut keys) = (Replies::default(), Vec::new());
            for (index, piece) in stream.chunks(size).enumerate() {
                keys.extend(replies.follow(piece));
                let is_at_an_end = [5, 18, stream.len()].contains(&(index * size + piece.len()));
                assert_eq!(replies.is_between_messages(), is_at_an_end);
            }
            assert_eq!(keys, [b"pid-key!"]);
        }
    }

    #[test]
    fn requests_are_counted_however_they_are_cut() {
        let stream = frames("QSSSSSSSS. B E S dQQQQQQQ c S H");
        for size in 1..=stream.len() {
            let mut requests = Requests::default();
            assert_eq!(
                stream.chunks(size).map(|it| requests.follow(it)).sum::<Option<usize>>(),
                Some(3)
            );
            assert_eq!(requests.follow(&frames("S S X")), None);
        }
    }

    #[test]
    fn only_the_success_of_transaction_control_is_bare() {
        let is_bare = |script| Replies::default().preview(&frames(script)).is_bare;
        assert!(
            ["CBEGIN. ZT", "1 2 n CSTART_TRANSACTION. ZT", "CCOMMIT."].map(is_bare) == [true; 3]
        );
        for script in ["ZI", "CUPDATE_0. ZT", "CCOMMIT_PREPARED. ZI", "CBEGIN. 1 ZT", "N CCOMMIT."]
        {
            assert!(!is_bare(script), "{script}");
        }
        let mut within_a_row = Replies::default();
        within_a_row.follow(b"D\0\0\0\x0f");
        assert!(!within_a_row.preview(&frames("CBEGIN.")).is_bare);
    }

    #[test]
    fn a_second_statement_is_seen_in_whichever_send_it_begins() {
        let mut replies = Replies::default();
        assert!(!replies.preview(&frames("T D CSELECT_1. S ZI")).begins_another_statement);
        assert!(replies.preview(&frames("CSET. CSET. ZI")).begins_another_statement);
        replies.follow(&frames("CSET. CLISTEN. ZI"));
        assert!(replies.preview(&frames("A")).begins_another_statement);
        replies.note_request();
        assert!(!replies.preview(&frames("CSET. ZI")).begins_another_statement);
    }

    #[test]
    fn a_request_is_transaction_control_only_if_all_its_sql_is() {
        for script in ["Qbegin;.", "Pname.COMMIT... B E S", "Q_release_savepoint_s."] {
            assert_eq!(Request::of(&frames(script)), Request::TransactionControl, "{script}");
        }
        for script in ["Qbegin_;table_t.", "Pa.table_t... Pb.begin... S", "E S", "Qbeginning."] {
            assert_eq!(Request::of(&frames(script)), Request::Other, "{script}");
        }
    }

    #[test]
    fn a_request_is_a_write_only_if_it_runs_one_statement_that_looks_so() {
        let of = |script| Request::of(&frames(script));
        assert_eq!(["Q_insert_into_t.", "Pa.UPDATE_t... B E S"].map(of), [Request::Write; 2]);
        assert_eq!(of("B D E S"), Request::Prepared);
        let others = ["Pa.update_t... D S", "Qbegin. Qdelete_from_t.", "Qdrop_t. Qcommit."];
        assert_eq!(others.map(of), [Request::Other; 3]);
    }
}
