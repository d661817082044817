//! Where each page of one file is: a radix tree from block numbers to [`Entry`]s.

use super::heap::{Address, Heap};
use super::memory::{Guard, U32, U64};

/// Postgres cuts relations and temporary files into segments of 1 GiB.
pub const BLOCKS_MAX: u32 = 1 << 17;

const NODE_BITS: u32 = 6;
const NODE_WORDS: usize = 1 << NODE_BITS;
const ROOT_SHIFT: u32 = 2 * NODE_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// As the file had it when the compute started, or zeros if it had no such page.
    Unwritten,
    Zeros,
    InScratch {
        slot: u32,
        checksum: u32,
    },
    /// The slot has what storage gives. Its record has the entry that this one lies over.
    Copied {
        slot: u32,
        checksum: u32,
    },
    /// Storage has it, up to a patch.
    Evicted {
        patch: PatchPlace,
        fingerprint: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatchPlace {
    /// Most patches are this short, and then an evicted page costs only its entry.
    Inline {
        length: u8,
        bytes: [u8; 3],
    },
    InHeap(Address),
}

/// The upper half of an entry is a tag and 30 bits of payload. The lower half is a checksum.
const PAYLOAD_BITS: u32 = 30;
const TAG_EMPTY: u32 = 0;
/// Under the same tag, after the payloads of `Unwritten` and `Zeros`.
const FIRST_COPY: u32 = 2;
const TAG_IN_SCRATCH: u32 = 1;
const TAG_INLINE_PATCH: u32 = 2;
const TAG_HEAP_PATCH: u32 = 3;

impl Entry {
    pub fn pack(self) -> u64 {
        let (tag, payload, checksum) = match self {
            Self::Unwritten => (TAG_EMPTY, 0, 0),
            Self::Zeros => (TAG_EMPTY, 1, 0),
            Self::Copied { slot, checksum } => (TAG_EMPTY, FIRST_COPY + slot, checksum),
            Self::InScratch { slot, checksum } => (TAG_IN_SCRATCH, slot, checksum),
            Self::Evicted { patch: PatchPlace::InHeap(address), fingerprint } => {
                (TAG_HEAP_PATCH, address, fingerprint)
            }
            Self::Evicted { patch: PatchPlace::Inline { length, bytes }, fingerprint } => {
                let payload = u32::from_le_bytes([bytes[0], bytes[1], bytes[2], length]);
                (TAG_INLINE_PATCH, payload, fingerprint)
            }
        };
        assert!(payload < 1 << PAYLOAD_BITS);
        u64::from(tag << PAYLOAD_BITS | payload) << 32 | u64::from(checksum)
    }

    pub fn unpack(word: u64) -> Self {
        let (upper, checksum) = ((word >> 32) as u32, word as u32);
        let payload = upper & ((1 << PAYLOAD_BITS) - 1);
        let evicted = |patch| Self::Evicted { patch, fingerprint: checksum };
        match upper >> PAYLOAD_BITS {
            TAG_EMPTY if payload == 0 => Self::Unwritten,
            TAG_EMPTY if payload == 1 => Self::Zeros,
            TAG_EMPTY => Self::Copied { slot: payload - FIRST_COPY, checksum },
            TAG_IN_SCRATCH => Self::InScratch { slot: payload, checksum },
            TAG_HEAP_PATCH => evicted(PatchPlace::InHeap(payload)),
            _ => {
                let [bytes @ .., length] = payload.to_le_bytes();
                evicted(PatchPlace::Inline { length, bytes })
            }
        }
    }
}

/// One file's tree, for as long as the lock is held. A missing node means [`Entry::Unwritten`].
pub struct PageTable<'a> {
    pub heap: &'a Heap,
    pub guard: &'a Guard<'a>,
    pub root: &'a U32,
}

impl PageTable<'_> {
    pub fn get(&self, block: u32) -> Entry {
        let mut next = u64::from(self.root.get());
        for shift in [ROOT_SHIFT, NODE_BITS, 0] {
            if next == 0 {
                break;
            }
            next = self.word(next as Address, block, shift).get();
        }
        Entry::unpack(next)
    }

    /// Returns the entry that was there, or `None`, with nothing changed, if the heap is full.
    pub fn replace(&self, block: u32, entry: Entry) -> Option<Entry> {
        assert!(block < BLOCKS_MAX);
        if self.root.get() == 0 {
            self.root.set(self.heap.allocate(self.guard, NODE_WORDS)?);
        }
        let mut word = self.word(self.root.get(), block, ROOT_SHIFT);
        for shift in [NODE_BITS, 0] {
            if word.get() == 0 {
                word.set(self.heap.allocate(self.guard, NODE_WORDS)?.into());
            }
            word = self.word(word.get() as Address, block, shift);
        }
        let before = Entry::unpack(word.get());
        word.set(entry.pack());
        Some(before)
    }

    /// Removes the entries from block `first` on, and hands each to `removed`.
    pub fn truncate(&self, first: u32, mut removed: impl FnMut(Entry)) {
        if self.root.get() != 0 && self.cut(self.root.get(), ROOT_SHIFT, first, &mut removed) {
            self.root.set(0);
        }
    }

    /// `first` counts from the node's own first block. Returns whether the node was freed.
    fn cut(&self, node: Address, shift: u32, first: u32, removed: &mut impl FnMut(Entry)) -> bool {
        let words = (0..).zip(self.heap.words(node, NODE_WORDS)).skip((first >> shift) as usize);
        for (index, word) in words.filter(|(_, word)| word.get() != 0) {
            if shift == 0 {
                removed(Entry::unpack(word.get()));
            } else {
                let first = first.saturating_sub(index << shift);
                if !self.cut(word.get() as Address, shift - NODE_BITS, first, removed) {
                    continue;
                }
            }
            word.set(0);
        }
        if first == 0 {
            self.heap.free(self.guard, node, NODE_WORDS);
        }
        first == 0
    }

    fn word(&self, node: Address, block: u32, shift: u32) -> &'static U64 {
        &self.heap.words(node, NODE_WORDS)[(block >> shift) as usize % NODE_WORDS]
    }
}
