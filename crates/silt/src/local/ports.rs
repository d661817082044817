//! Picks ports that no other local cluster has, or is about to have.
//!
//! A cluster takes ports a block at a time, and only a block that is wholly unused. So the ports of
//! a stopped node stay its own while any other node of the block runs. Between the choice and the
//! nodes' start, a UDP socket on the block's last port tells other `silt up` commands to keep off.
//! No acceptor's term port has that number.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;

use rand::seq::SliceRandom;
use silt_base::{Error, Result};
use tokio::net::TcpSocket;

/// Below the ports that the kernel gives to outgoing connections, one of which could otherwise take
/// a stopped node's port. Those begin at 32,768 by default, but at 16,384 on some machines.
const PORTS: Range<u16> = 10_000..16_384;
const PORTS_PER_NODE: u16 = 3;
const PORTS_PER_BLOCK: u16 = 12 * PORTS_PER_NODE;

/// The blocks that this process has chosen. Dropping it gives up those in which no node runs.
#[derive(Default)]
pub struct Claims(Vec<UdpSocket>);

impl Claims {
    /// The first of a new node's three ports, for a cluster whose other nodes' begin at `taken`.
    pub fn next_node(&mut self, address: IpAddr, taken: &[u16]) -> Result<u16> {
        let are_unused = |first: u16, count| {
            (first..first + count).all(|port| is_unused(SocketAddr::new(address, port)))
        };
        let last_block = PORTS.end - PORTS_PER_BLOCK;
        let (own, mut others): (Vec<_>, Vec<_>) = (PORTS.start..=last_block)
            .step_by(PORTS_PER_BLOCK.into())
            .map(|first| first..first + PORTS_PER_BLOCK)
            .partition(|block| taken.iter().any(|port| block.contains(port)));

        let is_apart = |first: u16| taken.iter().all(|port| port.abs_diff(first) >= PORTS_PER_NODE);
        let mut places = own.into_iter().flat_map(|block| block.step_by(PORTS_PER_NODE.into()));
        if let Some(first) = places.find(|&it| is_apart(it) && are_unused(it, PORTS_PER_NODE)) {
            return Ok(first);
        }
        others.shuffle(&mut rand::rng());
        for Range { start, end } in others {
            if let Ok(claim) = UdpSocket::bind((address, end - 1))
                && is_apart(start)
                && are_unused(start, PORTS_PER_BLOCK)
            {
                self.0.push(claim);
                return Ok(start);
            }
        }
        Err(Error::invalid(format_args!(
            "cannot listen on {address}: no {PORTS_PER_BLOCK} ports in a row are free from {} to {}",
            PORTS.start, PORTS.end
        )))
    }
}

/// Binds without listening, which cannot make a node that starts at the same moment fail.
pub fn is_unused(address: SocketAddr) -> bool {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    socket.and_then(|socket| socket.set_reuseaddr(true).and_then(|()| socket.bind(address))).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::{Ipv4Addr, TcpListener};

    use super::*;

    #[test]
    fn clusters_share_no_port_before_they_start_or_while_most_of_their_nodes_are_stopped() {
        let [_, a, b, c] = std::process::id().to_be_bytes();
        let address = Ipv4Addr::new(127, a | 0x80, b, c).into();
        let (mut all, mut starting, mut running) = (BTreeSet::new(), Vec::new(), Vec::new());
        for cluster in 0..60 {
            let (mut claims, mut nodes) = (Claims::default(), Vec::new());
            for _ in 0..8 {
                let first = claims.next_node(address, &nodes).unwrap();
                assert!((first..first + PORTS_PER_NODE).all(|port| all.insert(port)), "{first}");
                nodes.push(first);
            }
            match cluster % 2 {
                0 => starting.push(claims),
                _ => running.push(TcpListener::bind((address, nodes[5])).unwrap()),
            }
        }
    }
}
