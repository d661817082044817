//! Which acceptors keep a timeline's log.

use serde::{Deserialize, Serialize};

use crate::{Generation, Incarnation, NodeName};

/// An acceptor together with one life of its disk. An empty disk is a new member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeName,
    pub incarnation: Incarnation,
}

/// The acceptors of one timeline. The catalog numbers each change, and a higher number wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Membership {
    pub generation: Generation,
    pub members: Vec<Member>,
    /// The members that are taking over. While set, a quorum needs a majority of both lists.
    pub successors: Option<Vec<Member>>,
}

impl Membership {
    /// Stands for acceptors that the catalog may have forgotten. It has no quorum, so the timeline
    /// is neither written nor taken to be empty.
    pub const UNKNOWN: Self =
        Self { generation: Generation(0), members: Vec::new(), successors: None };

    /// Every member of either list, once.
    pub fn everyone(&self) -> impl Iterator<Item = Member> + '_ {
        let joining = self.successors.iter().flatten().filter(|new| !self.members.contains(new));
        self.members.iter().chain(joining).copied()
    }

    /// Whether `member` is in either list.
    pub fn includes(&self, member: Member) -> bool {
        self.everyone().any(|listed| listed == member)
    }

    /// Whether whoever has `known` lacks this one: it is later, or gives the generation other members.
    pub fn is_news_to(&self, known: &Self) -> bool {
        self.generation >= known.generation && self != known
    }

    /// Whether the members for which `agrees` holds form a quorum.
    pub fn is_quorum(&self, agrees: impl Fn(&Member) -> bool) -> bool {
        let majority = |list: &Vec<Member>| {
            2 * list.iter().filter(|member| agrees(member)).count() > list.len()
        };
        majority(&self.members) && self.successors.as_ref().is_none_or(majority)
    }
}
