//! Questions and answers as bytes.
//!
//! A question is its kind, a [`Scope`], a [`Head`], a tag and padding. An answer is its kind, an
//! [`Answer`] and a tag. The parts are compact, so a new layout needs a new kind, to which older
//! acceptors stay silent.

use std::net::SocketAddr;

use aws_lc_rs::{constant_time, hmac};
use serde::{Deserialize, Serialize};
use silt_base::{Member, NodeName};

use super::{Agreement, Grant, Key, Round, Scope, compact};
use crate::Secrets;

/// Fits the smallest packet of IPv6, so no datagram is split.
pub const DATAGRAM_BYTES_MAX: usize = 1232;
const QUESTION: u8 = 1;
const ANSWER: u8 = 2;
const TAG_BYTES: usize = 16;
/// The most that an answer takes for each member apart from its two names, and for all the rest.
const ANSWER_BYTES_PER_MEMBER: usize = 36;
const ANSWER_BYTES_FIXED: usize = 110;

/// Tells one question from all others of its scope. The answer repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub grant: u128,
    /// Random, so that two askers with one pass cannot be given each other's answers.
    pub asker: u64,
    pub round: Round,
    /// The place of the member that is asked, in the scope's list.
    pub place: usize,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub head: Head,
    pub agreement: Option<Agreement>,
}

/// The secret from which one acceptor derives the keys of all who may ask it.
pub struct PortKey(Key);

impl PortKey {
    pub fn new(secrets: &Secrets, acceptor: NodeName) -> Self {
        Self(Key(secrets.derive_until_rotation(format!("term port of {acceptor}").as_bytes())))
    }

    /// A new grant for the port that is bound to `bound`. The acceptor picks its number, so no host
    /// can get another's key.
    pub fn grant(&self, bound: SocketAddr) -> Grant {
        let number = rand::random();
        Grant { bound, number, key: self.of_grant(number) }
    }

    /// `None` unless the datagram is a question from the holder of a pass.
    pub fn read(&self, datagram: &[u8]) -> Option<Question> {
        let body = datagram.strip_prefix(&[QUESTION])?;
        let (scope, after_scope) = postcard::take_from_bytes::<Scope>(body).ok()?;
        let (head, after_head) = postcard::take_from_bytes::<Head>(after_scope).ok()?;
        let encoded_scope = &body[..body.len() - after_scope.len()];
        let key = self.of_grant(head.grant).derive(encoded_scope).for_signing();
        let signed = &datagram[..datagram.len() - after_head.len()];
        let member = *scope.subject.membership.members.get(head.place)?;
        let is_genuine = has_signed(&key, signed, after_head.get(..TAG_BYTES)?);
        is_genuine.then_some(Question { scope, member, head, key, length: datagram.len() })
    }

    fn of_grant(&self, number: u128) -> Key {
        self.0.derive(&number.to_le_bytes())
    }
}

/// A question whose tag is right.
pub struct Question {
    pub scope: Scope,
    /// Who is asked. That may be an earlier disk of this acceptor.
    pub member: Member,
    head: Head,
    key: hmac::Key,
    length: usize,
}

impl Question {
    /// `None` if the answer would be longer than the question. So a question with a forged sender
    /// brings that address no more bytes than it took to send.
    pub fn answer(&self, agreement: Option<Agreement>) -> Option<Vec<u8>> {
        let answer = signed(&self.key, compact(&(ANSWER, Answer { head: self.head, agreement })));
        Some(answer).filter(|answer| answer.len() <= self.length)
    }
}

/// A question that is as long as any answer to it.
pub(super) fn question(key: &hmac::Key, scope: &Scope, head: Head) -> Vec<u8> {
    let mut question = signed(key, compact(&(QUESTION, scope, head)));
    let members = &scope.subject.membership.members;
    let names = compact(members).len();
    let longest_answer = ANSWER_BYTES_FIXED + 2 * names + ANSWER_BYTES_PER_MEMBER * members.len();
    question.resize(question.len().max(longest_answer), 0);
    question
}

/// `None` unless the datagram is an answer under the key that `key_of` gives for its head.
pub(super) fn read_answer<'a>(
    datagram: &[u8],
    key_of: impl FnOnce(&Head) -> Option<&'a hmac::Key>,
) -> Option<Answer> {
    let (signed, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
    let answer: Answer = postcard::from_bytes(signed.strip_prefix(&[ANSWER])?).ok()?;
    has_signed(key_of(&answer.head)?, signed, tag).then_some(answer)
}

fn signed(key: &hmac::Key, mut bytes: Vec<u8>) -> Vec<u8> {
    let tag = hmac::sign(key, &bytes);
    bytes.extend_from_slice(&tag.as_ref()[..TAG_BYTES]);
    bytes
}

fn has_signed(key: &hmac::Key, bytes: &[u8], tag: &[u8]) -> bool {
    let right = hmac::sign(key, bytes);
    constant_time::verify_slices_are_equal(&right.as_ref()[..TAG_BYTES], tag).is_ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use silt_base::{
        ComputeId, Generation, Incarnation, Lsn, Membership, TenantId, Term, TimelineId,
    };
    use silt_consensus::{Epoch, RecoveryStatus, Uptime};

    use super::*;
    use crate::Role;
    use crate::security::ClusterSecrets;
    use crate::term_port::{Holder, Subject};

    /// Five members with the longest names, and numbers that take the most room.
    struct Example {
        secrets: Secrets,
        scope: Scope,
        head: Head,
        key: hmac::Key,
    }

    impl Example {
        fn new() -> Self {
            let member = |index| Member {
                node: format!("{index:032}").parse().unwrap(),
                incarnation: Incarnation(u128::MAX),
            };
            let members = (0..5).map(member).collect();
            let membership = Membership { generation: Generation(1), members, successors: None };
            let scope = Scope {
                compute: ComputeId(1),
                tenant: TenantId(2),
                timeline: TimelineId(3),
                subject: Subject { term: Term(4), membership: membership.into() },
                holder: Holder::new_session(),
            };
            let secrets = ClusterSecrets::generate(&[]).unwrap().of(Role::Acceptor);
            let grant = PortKey::new(&secrets, member(0).node).grant(([0; 4], 1).into());
            let round = postcard::from_bytes(&compact(&u64::MAX)).unwrap();
            let head = Head { grant: grant.number, asker: u64::MAX, round, place: 0 };
            Self { key: grant.key.derive(&compact(&scope)).for_signing(), secrets, scope, head }
        }

        fn port(&self, place: usize) -> PortKey {
            PortKey::new(&self.secrets, self.scope.subject.membership.members[place].node)
        }

        fn longest_agreement(&self) -> Option<Agreement> {
            let (members, epoch) = (self.scope.subject.membership.everyone(), Epoch(u64::MAX));
            let uptimes = members.map(|member| Uptime { member, epoch, least: Duration::MAX });
            let uptimes = Vec::from_iter(uptimes);
            let epochs = uptimes.iter().map(|it| (it.member, epoch)).collect();
            let (uptime, rest) = (Duration::MAX, RecoveryStatus::default());
            let recovery_status = RecoveryStatus { epoch, epochs, uptime, uptimes, ..rest };
            Some(Agreement { end: Lsn::MAX, recovery_status })
        }
    }

    fn each_with_a_wrong_byte(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        (0..bytes.len()).map(|at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat())
    }

    #[test]
    fn any_answer_fits_its_question_and_a_question_without_its_padding_gets_no_long_one() {
        let example = Example::new();
        let asked = question(&example.key, &example.scope, example.head);
        let read = |length| example.port(0).read(&asked[..length]);
        let answer = read(asked.len()).unwrap().answer(example.longest_agreement()).unwrap();
        assert!(answer.len() <= asked.len() && asked.len() <= DATAGRAM_BYTES_MAX);
        let expected = Answer { head: example.head, agreement: example.longest_agreement() };
        assert_eq!(read_answer(&answer, |_| Some(&example.key)), Some(expected));
        assert_eq!(read(answer.len() - 1).unwrap().answer(example.longest_agreement()), None);
    }

    #[test]
    fn a_key_serves_one_scope_at_one_acceptor_and_no_byte_can_be_changed() {
        let (example, port) = (Example::new(), |example: &Example| example.port(0));
        let Example { scope, head, key, .. } = &example;
        let asked = signed(key, compact(&(QUESTION, scope, head)));
        assert!(each_with_a_wrong_byte(&asked).all(|it| port(&example).read(&it).is_none()));
        assert!((0..asked.len()).all(|length| port(&example).read(&asked[..length]).is_none()));
        assert!(example.port(1).read(&asked).is_none());
        assert!(port(&Example::new()).read(&asked).is_none());
        let other = Scope { holder: Holder::new_session(), ..scope.clone() };
        assert!(port(&example).read(&question(key, &other, *head)).is_none());

        let answer = port(&example).read(&asked).unwrap().answer(None).unwrap();
        assert!(read_answer(&answer, |_| Some(key)).is_some());
        assert!(
            each_with_a_wrong_byte(&answer).all(|it| read_answer(&it, |_| Some(key)).is_none())
        );
        assert!(read_answer(&asked, |_| Some(key)).is_none());
    }
}
