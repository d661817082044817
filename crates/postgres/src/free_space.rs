//! The format of a free-space map: three levels of pages, each a binary tree of maxima whose
//! leaves, the *slots*, stand for pages of the level below.

use bytes::Bytes;
use silt_base::{Error, Lsn, Result};

use crate::page::PAGE_BYTES;
use crate::reader::Reader;

/// After the page header and a search hint.
const NODES_AT: usize = 28;
const INNER_NODES: usize = PAGE_BYTES / 2 - 1;
const SLOTS: u32 = (PAGE_BYTES - NODES_AT - INNER_NODES) as u32;
/// The header's `lower`, `upper`, `special` and version, for an empty page.
const BOUNDS_AT: usize = 12;
const BOUNDS: [u16; 4] = [24, PAGE_BYTES as u16, PAGE_BYTES as u16, PAGE_BYTES as u16 | 4];

/// One slot of one page of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub block: u32,
    pub slot: u16,
}

/// The slots that stand for a relation's `block`: in a leaf page, in its parent, and in the root.
/// Pages are stored depth first.
pub fn path_to(block: u32) -> [Address; 3] {
    let (leaf, parent) = (block / SLOTS, block / SLOTS / SLOTS);
    let parent_block = 1 + parent * (SLOTS + 1);
    [
        Address { block: parent_block + 1 + leaf % SLOTS, slot: (block % SLOTS) as u16 },
        Address { block: parent_block, slot: (leaf % SLOTS) as u16 },
        Address { block: 0, slot: parent as u16 },
    ]
}

/// The delta of a map page.
#[derive(Clone, Copy, Debug)]
pub enum Edit {
    Set { slot: u16, value: u8 },
    ClearFrom { slot: u16 },
}

impl Edit {
    const SET: u8 = 1;
    const CLEAR_FROM: u8 = 2;

    pub fn encode(self) -> [u8; 4] {
        let (tag, slot, value) = match self {
            Self::Set { slot, value } => (Self::SET, slot, value),
            Self::ClearFrom { slot } => (Self::CLEAR_FROM, slot, 0),
        };
        let [low, high] = slot.to_le_bytes();
        [tag, low, high, value]
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes);
        match (reader.u8()?, reader.u16()?, reader.u8()?) {
            (Self::SET, slot, value) if u32::from(slot) < SLOTS => Ok(Self::Set { slot, value }),
            (Self::CLEAR_FROM, slot, _) if u32::from(slot) < SLOTS => Ok(Self::ClearFrom { slot }),
            _ => Err(Error::damaged("unknown edit of a free-space map")),
        }
    }
}

/// One page of a map. It is always [`PAGE_BYTES`] long.
pub struct MapPage(Vec<u8>);

impl MapPage {
    /// An absent page, or one of zeros, is empty.
    pub fn new(stored: Option<&[u8]>) -> Self {
        let mut bytes = stored.unwrap_or_default().to_vec();
        bytes.resize(PAGE_BYTES, 0);
        let bounds = BOUNDS.map(u16::to_le_bytes);
        bytes[BOUNDS_AT..][..size_of_val(&bounds)].copy_from_slice(bounds.as_flattened());
        Self(bytes)
    }

    pub fn get(&self, slot: u16) -> u8 {
        self.0[NODES_AT + INNER_NODES + usize::from(slot)]
    }

    pub fn maximum(&self) -> u8 {
        self.0[NODES_AT]
    }

    pub fn apply(&mut self, edit: Edit) {
        let nodes = &mut self.0[NODES_AT..];
        match edit {
            Edit::Set { slot, value } => {
                let mut node = INNER_NODES + usize::from(slot);
                nodes[node] = value;
                while node > 0 {
                    node = (node - 1) / 2;
                    refresh(nodes, node);
                }
            }
            Edit::ClearFrom { slot } => {
                nodes[INNER_NODES + usize::from(slot)..].fill(0);
                (0..INNER_NODES).rev().for_each(|node| refresh(nodes, node));
            }
        }
    }
}

impl From<MapPage> for Bytes {
    fn from(page: MapPage) -> Self {
        page.0.into()
    }
}

/// The page has no room for the last few leaves of the tree.
fn refresh(nodes: &mut [u8], node: usize) {
    let child = |side| nodes.get(2 * node + side).copied().unwrap_or(0);
    nodes[node] = child(1).max(child(2));
}

pub fn replay(base: Option<&[u8]>, deltas: &[(Lsn, Bytes)]) -> Result<Bytes> {
    let mut page = MapPage::new(base);
    for (_, delta) in deltas {
        page.apply(Edit::decode(delta)?);
    }
    Ok(page.into())
}
