//! Drops packets between nodes, in the cluster's own network namespace.
//!
//! On loopback a connection's source address says nothing, so each connection is marked with the
//! group of the process that dialled it. Clients carry no mark, and reach every node,
//! except that their datagrams to an acceptor meet whatever cuts that acceptor off.
//! The kernel tracks datagrams as it does connections, so the same rules cut a host's questions.

use std::sync::atomic::{AtomicU32, Ordering};

use silt_base::Result;

use super::node::{Kind, Node};
use super::run;

/// What is lost between one node and others.
#[derive(Clone, Copy)]
pub enum Cut {
    Everything,
    PacketsOut,
    PacketsIn,
    /// The connections that the node dials. Those that it accepts work both ways.
    CallsOut,
    CallsIn,
    Percent(u32),
}

/// A table of rules, which is in force until it is lifted.
pub struct Barrier(String);

pub async fn prepare(nodes: &[Node]) -> Result<()> {
    run("ip", "link set lo up").await?;
    let marks = nodes.iter().filter_map(|node| node.group);
    let rules = marks.map(|group| format!("ct state new meta skgid {group} ct mark set {group};"));
    install("marks", "output", &rules.collect::<String>()).await
}

impl Barrier {
    pub async fn raise(node: &Node, others: &[&Node], cut: Cut) -> Result<Self> {
        static RAISED: AtomicU32 = AtomicU32::new(0);
        let verdict = match cut {
            Cut::Percent(lost) => format!("numgen random mod 100 < {lost} counter drop"),
            _ => "counter drop".to_owned(),
        };
        let flows = others.iter().flat_map(|other| match cut {
            Cut::PacketsOut => vec![requests(node, other), replies(other, node)],
            Cut::PacketsIn => vec![requests(other, node), replies(node, other)],
            Cut::CallsOut => vec![requests(node, other), replies(node, other)],
            Cut::CallsIn => vec![requests(other, node), replies(other, node)],
            Cut::Everything | Cut::Percent(_) => vec![
                requests(node, other),
                replies(node, other),
                requests(other, node),
                replies(other, node),
            ],
        });
        let of_clients = |end| format!("ct mark 0 meta l4proto udp ip {end} {}", node.address);
        let datagrams = match cut {
            Cut::PacketsIn | Cut::CallsIn => vec![of_clients("daddr")],
            Cut::PacketsOut => vec![of_clients("saddr")],
            Cut::CallsOut => vec![],
            Cut::Everything | Cut::Percent(_) => vec![of_clients("daddr"), of_clients("saddr")],
        };
        let flows = flows.chain(datagrams.into_iter().filter(|_| node.kind == Kind::Acceptor));
        let rules: String = flows.map(|flow| format!("{flow} {verdict};")).collect();
        let table = format!("barrier{}", RAISED.fetch_add(1, Ordering::Relaxed));
        install(&table, "input", &rules).await?;
        Ok(Self(table))
    }

    /// Says whether it dropped anything.
    pub async fn lift(self) -> Result<bool> {
        let rules = run("nft", &format!("list table ip {}", self.0)).await?;
        run("nft", &format!("delete table ip {}", self.0)).await?;
        Ok(rules.split("counter packets ").skip(1).any(|count| !count.starts_with('0')))
    }
}

fn requests(caller: &Node, callee: &Node) -> String {
    format!("ct mark {} ip daddr {}", caller.group.unwrap_or_default(), callee.address)
}

fn replies(caller: &Node, callee: &Node) -> String {
    format!("ct mark {} ip saddr {}", caller.group.unwrap_or_default(), callee.address)
}

async fn install(table: &str, hook: &str, rules: &str) -> Result<()> {
    let chain = format!("chain rules {{ type filter hook {hook} priority 0; {rules} }};");
    run("nft", &format!("table ip {table} {{ {chain} }}")).await.map(drop)
}
