//! Decides from all nodes' symptoms which nodes are at fault. No I/O, and no clock.
//!
//! A symptom alone blames nobody. A link has two ends, and a fault that every node of a role has,
//! such as an outage of object storage, is not mended by moving work between them.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use silt_base::NodeName;
use silt_wire::Role;
use silt_wire::health::{Check, DISTANT_FROM, FLUSHES_COUNTED, SLOW_FLUSH, Severity, Symptom};

use super::known::{Known, Verdict};

/// A node takes work again, and counts as a well peer, after this long without a finding.
pub const PROBATION: Duration = Duration::from_secs(5);
/// A host that failed this many starts in a row, each of which then worked elsewhere, is degraded
/// for so long. It then gets another try.
const FAILED_STARTS_MAX: u32 = 2;
const FAILED_STARTS_COUNT_FOR: Duration = Duration::from_secs(30);

type Nodes = BTreeMap<NodeName, Known>;

/// The worst that speaks against each node that something speaks against.
pub fn findings(nodes: &Nodes) -> BTreeMap<NodeName, Verdict> {
    let mut findings = BTreeMap::new();
    let mut add = |name: NodeName, finding: Verdict| {
        let worst = findings.entry(name).or_insert_with(|| finding.clone());
        if finding.severity > worst.severity {
            *worst = finding;
        }
    };
    let unreachable = unreachable_for_most(nodes);
    for (&name, node) in nodes.iter().filter(|(_, node)| node.is_heard()) {
        for symptom in &node.status.symptoms {
            own_finding(node.row.role, symptom).into_iter().for_each(|it| add(name, it));
        }
        for &role in node.row.role.depends_on() {
            cut_off_from(role, node, nodes, &unreachable).into_iter().for_each(|it| add(name, it));
        }
        if let Some(&severity) = unreachable.get(&name).filter(|_| node.is_steady()) {
            add(name, Verdict::new(severity, "most nodes that need it cannot reach it"));
        }
        if is_distant_alone(node, nodes) {
            let reason =
                format_args!("its round trips to most controllers take over {DISTANT_FROM:?}");
            add(name, Verdict::new(Severity::Degraded, reason));
        }
        if node.status.slow_flushes >= FLUSHES_COUNTED - 1
            && holds_for_half_of_peers(node, nodes, |peer| peer.status.slow_flushes == 0)
        {
            let reason = format_args!("its disk takes over {SLOW_FLUSH:?} to flush a block");
            add(name, Verdict::new(Severity::Degraded, reason));
        }
        let (failed_starts, since_last) = node.failed_starts;
        if failed_starts >= FAILED_STARTS_MAX && since_last < FAILED_STARTS_COUNT_FOR {
            add(name, Verdict::new(Severity::Degraded, "starts fail on it that work elsewhere"));
        }
    }
    findings
}

/// The verdict on `node` from now on, given the present `findings`.
pub fn verdict(
    node: &Known,
    nodes: &Nodes,
    findings: &BTreeMap<NodeName, Verdict>,
) -> Option<Verdict> {
    let serious = |node: &Known| {
        findings.get(&node.row.name).filter(|finding| finding.severity > Severity::Doubtful)
    };
    let (finding, before) = (serious(node), node.verdict());
    if finding.is_none() && before.is_none() {
        return None;
    }
    let peers = nodes.values().filter(|peer| {
        peer.row.role == node.row.role && peer.row.name != node.row.name && peer.can_take_over()
    });
    let peers = Vec::from_iter(peers);
    // A timeline needs two acceptors; anything else needs one node.
    let needed = if node.row.role == Role::Acceptor { 2 } else { 1 };
    if peers.iter().filter(|peer| serious(peer).is_none()).count() < needed {
        return None;
    }
    let Some(finding) = finding else {
        let on_probation = before.filter(|_| node.well_for < PROBATION);
        return on_probation.map(|it| Verdict { severity: Severity::Degraded, ..it.clone() });
    };
    let well = peers.iter().filter(|peer| peer.well_for >= PROBATION).count();
    // Slowness may come from load, and then spreads to whoever takes over.
    let is_exception = finding.severity == Severity::Broken || 2 * well >= peers.len();
    let is_upheld = before.is_some_and(|before| before.severity >= finding.severity);
    if is_upheld || well >= needed && is_exception {
        Some(finding.clone())
    } else {
        before.cloned()
    }
}

/// Whether most of the nodes that ping `target` have had no answer for `time`.
pub fn is_missed_by_most(nodes: &Nodes, target: &Known, time: Duration) -> bool {
    let missing = |observer: &&Known| {
        let is_about_it = |symptom: &&Symptom| symptom.check == Check::Peer(target.row.name);
        observer.status.symptoms.iter().find(is_about_it).is_some_and(|it| it.lasted >= time)
    };
    let role = target.row.role;
    2 * observers(nodes, role).filter(missing).count() > observers(nodes, role).count()
}

/// A quorum never waits for one distant acceptor, and a timeline without it would span fewer zones.
fn is_distant_alone(node: &Known, nodes: &Nodes) -> bool {
    node.status.is_distant
        && node.row.role != Role::Acceptor
        && holds_for_half_of_peers(node, nodes, |peer| !peer.status.is_distant)
}

/// Slowness that most nodes of a role share is how the cluster was built, and no finding.
fn holds_for_half_of_peers(node: &Known, nodes: &Nodes, is_quick: impl Fn(&Known) -> bool) -> bool {
    let peers = nodes.values().filter(|peer| {
        peer.row.role == node.row.role && peer.row.name != node.row.name && peer.is_heard()
    });
    let (quick, slow): (Vec<_>, Vec<_>) = peers.partition(|peer| is_quick(peer));
    quick.len() >= slow.len().max(1)
}

fn observers(nodes: &Nodes, of: Role) -> impl Iterator<Item = &Known> {
    nodes.values().filter(move |node| node.is_prompt() && node.row.role.depends_on().contains(&of))
}

fn own_finding(role: Role, symptom: &Symptom) -> Option<Verdict> {
    let worst = match (role, symptom.check) {
        (_, Check::Peer(_)) => return None,
        // It still serves reads, and the cause is nearly always in the store.
        (_, Check::ObjectWrites | Check::CatalogWrites) => return None,
        // It needs object storage only when page servers fall behind.
        (Role::Acceptor, Check::ObjectStorage) => Severity::Degraded,
        // A compute that meets the error ends by itself. The others need no disk just now.
        (Role::Compute, Check::Disk) if symptom.error.is_some() => Severity::Degraded,
        _ => Severity::Broken,
    };
    Some(Verdict::new(symptom.severity().min(worst), symptom))
}

/// The nodes that most of their observers cannot reach, with the severity that most agree on.
fn unreachable_for_most(nodes: &Nodes) -> BTreeMap<NodeName, Severity> {
    let mut complaints = BTreeMap::<NodeName, Vec<Severity>>::new();
    // No client's work passes over a controller's link to a host.
    for observer in nodes.values().filter(|it| it.is_prompt() && it.row.role != Role::Controller) {
        for symptom in &observer.status.symptoms {
            if let Check::Peer(peer) = symptom.check {
                complaints.entry(peer).or_default().push(symptom.severity());
            }
        }
    }
    let agreed = complaints.into_iter().filter_map(|(peer, mut severities)| {
        severities.sort_unstable_by_key(|&severity| std::cmp::Reverse(severity));
        Some((peer, *severities.get(observers(nodes, nodes.get(&peer)?.row.role).count() / 2)?))
    });
    agreed.collect()
}

/// Whether `node` misses nodes of `role` that controllers hear and that most others reach.
fn cut_off_from(
    role: Role,
    node: &Known,
    nodes: &Nodes,
    unreachable: &BTreeMap<NodeName, Severity>,
) -> Option<Verdict> {
    let is_there = |peer: &Known| {
        peer.row.role == role && peer.is_steady() && !unreachable.contains_key(&peer.row.name)
    };
    let missed = node.status.symptoms.iter().filter(|symptom| match symptom.check {
        Check::Peer(peer) => nodes.get(&peer).is_some_and(is_there),
        _ => false,
    });
    let missed = Vec::from_iter(missed);
    let first = missed.first()?;
    let all = nodes.values().filter(|peer| is_there(peer)).count();
    // One acceptor or page server can be done without. A compute is on one host only.
    let tolerated = if role == Role::Compute { 0 } else { 1.min(all - 1) };
    if missed.len() <= tolerated {
        return None;
    }
    let severity = match missed.iter().filter(|it| it.severity() > Severity::Doubtful).count() {
        lasting if lasting <= tolerated => Severity::Doubtful,
        // A node that is just back from a partition still reports the pings that it lost in it.
        lasting if 2 * lasting > all && node.is_steady() => Severity::Broken,
        _ => Severity::Degraded,
    };
    let reason = format_args!("it cannot reach {} of {all} {role} nodes; {first}", missed.len());
    Some(Verdict::new(severity, reason))
}
