//! Says whether the cluster can spare a node, so that the next one may be restarted.

use std::time::{Duration, Instant};

use silt_wire::Role;
use silt_wire::drain::POLL_INTERVAL;

use crate::cluster::Nodes;
use crate::cluster::roster::{Health, Known, Roster};

/// Three heartbeats.
const PATIENCE: Duration = Duration::from_millis(1500);

/// Every node, with what must change about it first.
///
/// Only heartbeats that come after this call count, since a node that has just ended still looks well.
pub async fn survey(nodes: &Nodes) -> Vec<(Known, Option<String>)> {
    let began = Instant::now();
    while began.elapsed() < PATIENCE && !nodes.roster().all().all(|it| is_heard_since(it, began)) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let roster = nodes.roster();
    roster.all().map(|node| (node.clone(), obstacle(&roster, node, began))).collect()
}

fn is_heard_since(node: &Known, time: Instant) -> bool {
    node.last_heartbeat.as_ref().is_some_and(|(at, _)| *at >= time)
}

fn obstacle(roster: &Roster, node: &Known, asked_at: Instant) -> Option<String> {
    let is_zero = |figure| node.status.figures.get(figure) == Some(&0);
    let has_recovered = is_zero("peers_unheard") && is_zero("timelines_behind");
    if !is_heard_since(node, asked_at) {
        Some("it is silent: start it, or remove it".into())
    } else if node.status.is_leaving {
        Some("it is draining, and will stop".into())
    } else if let Some(verdict) = node.verdict() {
        Some(verdict.reason.clone())
    } else if node.health != Health::Up {
        Some("it is starting".into())
    } else if node.row.role == Role::Acceptor && !has_recovered {
        Some("it has not caught up with the other acceptors".into())
    } else {
        let missed = roster.all().find(|peer| node.misses(peer))?;
        Some(format!("it does not reach {}", missed.row.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::roster::tests::{hear, name, roster_of};

    #[test]
    fn an_acceptor_is_ready_once_a_new_heartbeat_says_that_it_has_caught_up() {
        let (mut roster, asked_at) = (roster_of(Role::Acceptor, &[]), Instant::now());
        let judge = |roster: &Roster, at| obstacle(roster, roster.get(name("a")).unwrap(), at);
        for (unheard, behind, is_ready) in [(1, 0, false), (0, 1, false), (0, 0, true)] {
            let figures = [("peers_unheard".into(), unheard), ("timelines_behind".into(), behind)];
            hear(&mut roster, Role::Acceptor, "a", |node| node.status.figures = figures.into());
            assert_eq!(judge(&roster, asked_at).is_none(), is_ready);
        }
        assert!(judge(&roster, Instant::now() + POLL_INTERVAL).unwrap().contains("silent"));
    }
}
