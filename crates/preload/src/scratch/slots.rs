//! The page-sized slots of the scratch file, and the order in which they are evicted.

use std::io;

use silt_preload_protocol::TABLE_BYTES_PER_PAGE;

use super::memory::{BumpAllocator, Guard, U32, U64, shared_struct};

/// 1 TiB of pages.
pub const SLOTS_MAX: u32 = 1 << 27;

/// Invariant: a slot below the high-water mark is in exactly one list, but for [`List::Detached`]
/// ones, which one process is writing or giving back to the file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum List {
    Detached,
    Free,
    /// Free, and given back to the file system. These are used last, or the file would grow again.
    Punched,
    /// Holds a page that storage never has: temporary data, a free-space map, an SLRU page, or a
    /// changed page of an unlogged relation.
    Resident,
    /// Waits to be offered for eviction. The page that was used longest ago is first.
    Evictable,
    /// The host is comparing its page with storage's.
    Offered,
    /// Storage did not have its page when the host last looked.
    Kept,
    /// Holds a page that was read from storage. The order is that of [`List::Evictable`].
    Copies,
}

const LISTS: [List; 8] = [
    List::Detached,
    List::Free,
    List::Punched,
    List::Resident,
    List::Evictable,
    List::Offered,
    List::Kept,
    List::Copies,
];

const _: () = assert!(size_of::<Slot>() + size_of::<U64>() < TABLE_BYTES_PER_PAGE as usize);

shared_struct! {
    pub struct Slot {
        /// Neighbours in its list, counted from one. Zero is none.
        previous: U32,
        next: U32,
        list: U32,
        /// Rises each time that the slot is given out. A slot's page never changes in between.
        pub serial: U32,
        /// The file record and the block whose entry names this slot.
        pub file: U32,
        pub block: U32,
        /// How far Postgres had flushed its WAL when it wrote the page. For a copy, its origin.
        pub flushed_lsn_or_origin: U64,
        /// The count of `moves` when it was last put at the end of a list.
        moved_at: U64,
    }
}

shared_struct! {
    struct Ends {
        head: U32,
        tail: U32,
        length: U32,
    }
}

shared_struct! {
    struct State {
        moves: U64,
        high_water: U32,
        lists: [Ends; LISTS.len()],
    }
}

pub struct Slots {
    state: &'static State,
    slots: &'static [Slot],
}

impl Slots {
    pub fn new(memory: &mut BumpAllocator) -> io::Result<Self> {
        Ok(Self { state: memory.one()?, slots: memory.array(SLOTS_MAX as usize)? })
    }

    pub fn get(&self, slot: u32) -> &'static Slot {
        &self.slots[slot as usize]
    }

    pub fn list_of(&self, slot: u32) -> List {
        LISTS[self.get(slot).list.get() as usize]
    }

    pub fn length(&self, list: List) -> u32 {
        self.state.lists[list as usize].length.get()
    }

    pub fn first(&self, _: &Guard, list: List) -> Option<u32> {
        self.state.lists[list as usize].head.get().checked_sub(1)
    }

    /// How many slots are not free.
    pub fn used(&self) -> u32 {
        let free = self.length(List::Free) + self.length(List::Punched);
        self.state.high_water.get().saturating_sub(free)
    }

    /// How many hold pages that storage is known to lack.
    pub fn staying(&self) -> u32 {
        self.length(List::Resident) + self.length(List::Kept)
    }

    /// Orders the first slots of lists by when they were written or read.
    pub fn oldest_use(&self, guard: &Guard, list: List) -> Option<u64> {
        self.first(guard, list).map(|slot| self.get(slot).moved_at.get())
    }

    /// Takes note that the slot's page is being read, which puts off its eviction.
    pub fn note_use(&self, guard: &Guard, slot: u32) {
        if let list @ (List::Evictable | List::Copies) = self.list_of(slot) {
            self.move_to(guard, slot, list);
        }
    }

    /// A detached slot, unless `limit` are in use.
    pub fn allocate(&self, guard: &Guard, limit: u32) -> Option<u32> {
        if self.used() >= limit.min(SLOTS_MAX) {
            return None;
        }
        let grow = || self.state.high_water.update(|count| count + 1) - 1;
        let free = self.first(guard, List::Free).or_else(|| self.first(guard, List::Punched));
        let slot = free.unwrap_or_else(grow);
        self.move_to(guard, slot, List::Detached);
        self.get(slot).serial.update(|serial| serial.wrapping_add(1));
        Some(slot)
    }

    /// Puts `slot` at the end of `list`.
    pub fn move_to(&self, _: &Guard, slot: u32, list: List) {
        let own = self.get(slot);
        if self.list_of(slot) != List::Detached {
            let ends = &self.state.lists[self.list_of(slot) as usize];
            let (previous, next) = (own.previous.get(), own.next.get());
            self.neighbour(previous).map_or(&ends.head, |it| &it.next).set(next);
            self.neighbour(next).map_or(&ends.tail, |it| &it.previous).set(previous);
            ends.length.update(|length| length - 1);
        }
        own.list.set(list as u32);
        if list != List::Detached {
            let ends = &self.state.lists[list as usize];
            own.previous.set(ends.tail.get());
            own.next.set(0);
            own.moved_at.set(self.state.moves.update(|count| count + 1));
            self.neighbour(ends.tail.get()).map_or(&ends.head, |it| &it.next).set(slot + 1);
            ends.tail.set(slot + 1);
            ends.length.update(|length| length + 1);
        }
    }

    fn neighbour(&self, link: u32) -> Option<&Slot> {
        Some(self.get(link.checked_sub(1)?))
    }
}
