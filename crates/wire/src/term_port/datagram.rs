//! Questions and answers as bytes.
//!
//! A question is its kind, a grant's number, a sealed [`Scope`], a sealed [`Head`] and padding. An
//! answer is its kind, the member's place and a sealed [`Answer`]. The parts are compact, so a new
//! layout needs a new kind, to which older acceptors stay silent.

use std::net::SocketAddr;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use silt_base::{Member, NodeName};

use super::{Agreement, Cipher, Grant, Key, Port, Round, Scope, compact};
use crate::Secrets;

/// Fits the smallest packet of IPv6, so no datagram is split.
pub const DATAGRAM_BYTES_MAX: usize = 1232;
const QUESTION: u8 = 1;
const ANSWER: u8 = 2;
const SCOPE: u8 = 3;
/// The most that an answer takes for each member apart from its two names, and for all the rest.
const ANSWER_BYTES_PER_MEMBER: usize = 36;
const ANSWER_BYTES_FIXED: usize = 90;

/// Tells one question from all others of its pass. The answer repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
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

/// The secret from which one acceptor derives the keys of its grants.
pub struct PortKey(hmac::Key);

impl PortKey {
    pub fn new(secrets: &Secrets, acceptor: NodeName) -> Self {
        let secret = secrets.derive_until_rotation(format!("term port of {acceptor}").as_bytes());
        Self(hmac::Key::new(hmac::HMAC_SHA256, &secret))
    }

    /// A new grant for the port that is bound to `bound`. The acceptor picks its number, so no host
    /// can get another's key.
    pub fn grant(&self, bound: SocketAddr) -> Grant {
        let number = rand::random();
        Grant { bound, number, key: self.of_grant(number) }
    }

    /// `None` unless the datagram is a question from the holder of a pass.
    pub fn read(&self, datagram: &[u8]) -> Option<Question> {
        let (grant, scope, head): (u128, &[u8], &[u8]) =
            postcard::from_bytes(datagram.strip_prefix(&[QUESTION])?).ok()?;
        let (scope, key): (Scope, Key) = self.of_grant(grant).cipher().open(SCOPE, scope)?;
        let cipher = key.cipher();
        let head: Head = cipher.open(QUESTION, head)?;
        let member = *scope.subject.membership.members.get(head.place)?;
        Some(Question { scope, member, head, cipher, length: datagram.len() })
    }

    fn of_grant(&self, number: u128) -> Key {
        let tag = hmac::sign(&self.0, &number.to_le_bytes());
        Key(tag.as_ref().try_into().expect("the length of SHA-256"))
    }
}

impl Grant {
    /// A new key, with which the port at `address` can be asked about `scope` alone.
    pub(super) fn port(&self, address: SocketAddr, scope: &Scope) -> Port {
        let key = Key(rand::random());
        let sealed_scope = self.key.cipher().seal(SCOPE, &(scope, &key)).into();
        Port { address, grant: self.number, key, sealed_scope }
    }
}

/// A question from the holder of a pass.
pub struct Question {
    pub scope: Scope,
    /// Who is asked. That may be an earlier disk of this acceptor.
    pub member: Member,
    head: Head,
    cipher: Cipher,
    length: usize,
}

impl Question {
    /// `None` if the answer would be longer than the question. So a question with a forged sender
    /// brings that address no more bytes than it took to send.
    pub fn answer(&self, agreement: Option<Agreement>) -> Option<Vec<u8>> {
        let sealed = self.cipher.seal(ANSWER, &Answer { head: self.head, agreement });
        Some(compact(&(ANSWER, self.head.place, sealed))).filter(|it| it.len() <= self.length)
    }
}

/// A question that is as long as any answer to it. `cipher` is that of the port's key.
pub(super) fn question(port: &Port, cipher: &Cipher, members: &[Member], head: Head) -> Vec<u8> {
    let sealed_head = cipher.seal(QUESTION, &head);
    let mut question = compact(&(QUESTION, port.grant, &port.sealed_scope, sealed_head));
    let names = compact(&members).len();
    let longest_answer = ANSWER_BYTES_FIXED + 2 * names + ANSWER_BYTES_PER_MEMBER * members.len();
    question.resize(question.len().max(longest_answer), 0);
    question
}

/// `None` unless the datagram is an answer under the key of the place that it names.
pub(super) fn read_answer<'a>(
    datagram: &[u8],
    cipher_of: impl FnOnce(usize) -> Option<&'a Cipher>,
) -> Option<Answer> {
    let (place, sealed) = postcard::from_bytes(datagram.strip_prefix(&[ANSWER])?).ok()?;
    cipher_of(place)?.open(ANSWER, sealed).filter(|it: &Answer| it.head.place == place)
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
        port: Port,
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
                holder: Holder::Session,
            };
            let secrets = ClusterSecrets::generate(&[]).unwrap().of(Role::Acceptor);
            let grant = PortKey::new(&secrets, member(0).node).grant(([0; 4], 1).into());
            let round = postcard::from_bytes(&compact(&u64::MAX)).unwrap();
            let head = Head { asker: u64::MAX, round, place: 0 };
            Self { port: grant.port(grant.bound, &scope), secrets, scope, head }
        }

        fn question(&self, key: &Key) -> Vec<u8> {
            question(&self.port, &key.cipher(), &self.scope.subject.membership.members, self.head)
        }

        fn acceptor(&self, place: usize) -> PortKey {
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
        let (asked, cipher) = (example.question(&example.port.key), example.port.key.cipher());
        let read = |length| example.acceptor(0).read(&asked[..length]).unwrap();
        let answer = read(asked.len()).answer(example.longest_agreement()).unwrap();
        assert!(answer.len() <= asked.len() && asked.len() <= DATAGRAM_BYTES_MAX);
        let expected = Answer { head: example.head, agreement: example.longest_agreement() };
        assert_eq!(read_answer(&answer, |_| Some(&cipher)), Some(expected));
        assert_eq!(read(answer.len() - 1).answer(example.longest_agreement()), None);

        let name = example.scope.subject.membership.members[1].node;
        let shows_name = |bytes: &[u8]| bytes.windows(32).any(|it| it == name.as_str().as_bytes());
        assert_eq!(
            [&compact(&example.scope), &asked, &answer].map(|it| shows_name(it)),
            [true, false, false]
        );
    }

    #[test]
    fn a_key_serves_one_pass_at_one_acceptor_and_no_byte_can_be_changed() {
        let (example, other) = (Example::new(), Example::new());
        let (acceptor, cipher) = (example.acceptor(0), example.port.key.cipher());
        let padded = example.question(&example.port.key);
        let length = (0..padded.len()).find(|&length| acceptor.read(&padded[..length]).is_some());
        let asked = &padded[..length.unwrap()];
        assert_eq!(acceptor.read(asked).unwrap().scope, example.scope);
        assert!(each_with_a_wrong_byte(asked).all(|it| acceptor.read(&it).is_none()));
        assert!(example.acceptor(1).read(asked).is_none());
        assert!(other.acceptor(0).read(asked).is_none());
        assert!(acceptor.read(&example.question(&other.port.key)).is_none());

        let answer = acceptor.read(asked).unwrap().answer(None).unwrap();
        let is_taken = |bytes: &[u8], cipher| read_answer(bytes, |_| Some(cipher)).is_some();
        assert!(is_taken(&answer, &cipher));
        assert!(each_with_a_wrong_byte(&answer).all(|it| !is_taken(&it, &cipher)));
        assert!(!is_taken(asked, &cipher));
        let another_session = other.port.key.cipher();
        assert!(!is_taken(&answer, &another_session));
    }
}
