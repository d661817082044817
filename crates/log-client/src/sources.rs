//! Which acceptor a reader asks first.
//!
//! Traffic between zones costs money, so that is one in the reader's own zone, unless another has just
//! had to deliver in its place.

use std::time::Duration;

use silt_base::{NodeName, TimelineId};
use silt_wire::Directory;
use tokio::time::Instant;

/// Each return to an acceptor that is down delays one read by a hedge.
const STANDS_IN_FOR: Duration = Duration::from_secs(10);

/// The acceptor that delivered last.
#[derive(Default)]
pub(crate) struct Favourite {
    node: Option<NodeName>,
    /// When it began to deliver, or was last tried after one in the reader's zone.
    since: Option<Instant>,
}

impl Favourite {
    pub fn note_delivery(&mut self, node: NodeName) {
        if self.node.replace(node) != Some(node) || !self.is_recent() {
            self.since = Some(Instant::now());
        }
    }

    /// Puts the acceptor to ask first at the end.
    pub fn sort(&self, nodes: &mut [NodeName], timeline: TimelineId, directory: &Directory) {
        // Timelines start with different acceptors, which spreads the reading.
        nodes.rotate_left((timeline.0 % nodes.len().max(1) as u128) as usize);
        nodes.sort_by_key(|&node| {
            let is_favourite = self.node == Some(node);
            (is_favourite && self.is_recent(), !directory.is_in_another_zone(node), is_favourite)
        });
    }

    fn is_recent(&self) -> bool {
        self.since.is_some_and(|it| it.elapsed() < STANDS_IN_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_keeps_returning_to_its_own_zone_and_without_one_to_who_delivered() {
        let nodes @ [a, b, c] = ["a", "b", "c"].map(|it| it.parse::<NodeName>().unwrap());
        let [in_b, nowhere] = [Some("b"), None].map(|zone| Directory::default().seen_from(zone));
        for directory in [&in_b, &nowhere] {
            directory.learn_zones(nodes.map(|it| (it, it.to_string())).into());
        }
        let first = |favourite: &Favourite, timeline, directory| {
            let mut nodes = nodes;
            favourite.sort(&mut nodes, TimelineId(timeline), directory);
            nodes[2]
        };
        let mut favourite = Favourite::default();
        assert_eq!([0, 1, 2].map(|it| first(&favourite, it, &in_b)), [b; 3]);
        assert_eq!([0, 1, 2].map(|it| first(&favourite, it, &nowhere)), [c, a, b]);
        for _ in 0..2 {
            favourite.note_delivery(a);
            tokio::time::advance(STANDS_IN_FOR / 2).await;
            favourite.note_delivery(a);
            assert_eq!(first(&favourite, 0, &in_b), a);
            tokio::time::advance(STANDS_IN_FOR / 2).await;
            assert_eq!([&in_b, &nowhere].map(|it| first(&favourite, 0, it)), [b, a]);
        }
    }
}
