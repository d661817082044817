//! An allocator of small cells in shared memory, for paths, page-table nodes and patches.

use std::io;

use super::memory::{BumpAllocator, Guard, U32, U64, shared_struct};

/// A cell's offset in units of 16 bytes, below 2^30. Zero is no cell.
pub type Address = u32;

const UNIT_WORDS: usize = 2;
const UNITS: usize = 1 << 30;
/// Cells are 16 bytes to 2 KiB, in powers of two.
const SIZE_CLASSES: usize = 8;
const LENGTH_BYTES: usize = 2;
/// The longest string that a cell holds.
pub const STRING_BYTES_MAX: usize = ((UNIT_WORDS * 8) << (SIZE_CLASSES - 1)) - LENGTH_BYTES;

shared_struct! {
    struct State {
        /// The last unit that was ever given out.
        high_water: U32,
        /// For each size, a list of freed cells. The first word of each is the next.
        free: [U32; SIZE_CLASSES],
    }
}

pub struct Heap {
    state: &'static State,
    words: &'static [U64],
}

impl Heap {
    pub fn new(memory: &mut BumpAllocator) -> io::Result<Self> {
        Ok(Self { state: memory.one()?, words: memory.array(UNITS * UNIT_WORDS)? })
    }

    /// A cell of at least `words` words of zeros, unless the heap is full.
    pub fn allocate(&self, _: &Guard, words: usize) -> Option<Address> {
        let class = size_class(words);
        let freed = self.state.free[class].get();
        if freed != 0 {
            self.state.free[class].set(self.words(freed, 1)[0].get() as Address);
            self.words(freed, words).iter().for_each(|word| word.set(0));
            return Some(freed);
        }
        let address = self.state.high_water.get() + 1;
        let end = address + (1 << class);
        (end as usize <= UNITS).then(|| {
            self.state.high_water.set(end - 1);
            address
        })
    }

    /// `words` must be what the cell was allocated with.
    pub fn free(&self, _: &Guard, address: Address, words: usize) {
        let list = &self.state.free[size_class(words)];
        self.words(address, 1)[0].set(list.get().into());
        list.set(address);
    }

    pub fn words(&self, address: Address, count: usize) -> &'static [U64] {
        &self.words[address as usize * UNIT_WORDS..][..count]
    }

    /// Copies `bytes` into a new cell, unless they are too many or the heap is full.
    pub fn store_string(&self, guard: &Guard, bytes: &[u8]) -> Option<Address> {
        if bytes.len() > STRING_BYTES_MAX {
            return None;
        }
        let address = self.allocate(guard, string_words(bytes.len()))?;
        let words = self.words(address, string_words(bytes.len()));
        words.iter().zip(packed(bytes)).for_each(|(word, value)| word.set(value));
        Some(address)
    }

    pub fn string(&self, _: &Guard, address: Address) -> Vec<u8> {
        let length = self.string_length(address);
        let words = self.words(address, string_words(length)).iter();
        words.flat_map(|word| word.get().to_le_bytes()).skip(LENGTH_BYTES).take(length).collect()
    }

    pub fn string_equals(&self, _: &Guard, address: Address, bytes: &[u8]) -> bool {
        self.string_length(address) == bytes.len()
            && self.words(address, string_words(bytes.len())).iter().map(U64::get).eq(packed(bytes))
    }

    pub fn free_string(&self, guard: &Guard, address: Address) {
        self.free(guard, address, string_words(self.string_length(address)));
    }

    fn string_length(&self, address: Address) -> usize {
        usize::from(self.words(address, 1)[0].get() as u16)
    }
}

fn size_class(words: usize) -> usize {
    words.div_ceil(UNIT_WORDS).next_power_of_two().trailing_zeros() as usize
}

fn string_words(length: usize) -> usize {
    (LENGTH_BYTES + length).div_ceil(8)
}

/// The words of a string: its length, its bytes, and zeros.
fn packed(bytes: &[u8]) -> impl Iterator<Item = u64> {
    let mut stream = (bytes.len() as u16).to_le_bytes().into_iter().chain(bytes.iter().copied());
    (0..string_words(bytes.len()))
        .map(move |_| u64::from_le_bytes(std::array::from_fn(|_| stream.next().unwrap_or(0))))
}
