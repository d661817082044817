//! A hash table from paths to the records of files.

use std::hash::{DefaultHasher, Hasher};
use std::io;

use silt_preload_protocol::PageKey;

use super::heap::Heap;
use super::memory::{BumpAllocator, Guard, U32, U64, shared_struct};

const RECORDS_MAX: u32 = 1 << 23;
const BUCKETS: usize = 1 << 13;

/// Names one file for as long as it exists, and never another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileId {
    /// Of its record, counted from one.
    pub index: u32,
    generation: u32,
}

shared_struct! {
    pub struct Record {
        /// The next record of its bucket, or of the free list.
        next: U32,
        /// Rises when the file is removed.
        generation: U32,
        path: U32,
        /// The root of its page table.
        pub root: U32,
        pub length: U64,
        /// How many of the pages that the branch had at the start no truncation has touched. Only they
        /// are read from storage, so a truncated page never comes back.
        pub inherited_blocks: U32,
        /// Nonzero if those are an init fork's, and not the pages that storage has under its name.
        pub is_reset: U32,
        /// Nonzero if the branch had it at the start, and it has not been written or truncated since.
        pub is_intact: U32,
        /// Nonzero if storage lacked the page of it that the host compared last.
        pub was_last_kept: U32,
        first_block: U32,
        fork: [U64; 2],
    }
}

shared_struct! {
    struct State {
        high_water: U32,
        free: U32,
        buckets: [U32; BUCKETS],
    }
}

impl Record {
    /// Meaningful only if it has inherited blocks.
    pub fn first_key(&self) -> PageKey {
        let fork = u128::from(self.fork[0].get()) << 64 | u128::from(self.fork[1].get());
        PageKey { fork, block: self.first_block.get() }
    }

    pub fn set_first_key(&self, _: &Guard, key: PageKey) {
        self.fork[0].set((key.fork >> 64) as u64);
        self.fork[1].set(key.fork as u64);
        self.first_block.set(key.block);
    }
}

pub struct Names {
    state: &'static State,
    records: &'static [Record],
}

impl Names {
    pub fn new(memory: &mut BumpAllocator) -> io::Result<Self> {
        Ok(Self { state: memory.one()?, records: memory.array(RECORDS_MAX as usize + 1)? })
    }

    /// `None` once the file has been removed.
    pub fn record(&self, file: FileId) -> Option<&'static Record> {
        Some(self.record_at(file.index)).filter(|it| it.generation.get() == file.generation)
    }

    pub fn record_at(&self, index: u32) -> &'static Record {
        &self.records[index as usize]
    }

    pub fn path_at(&self, guard: &Guard, heap: &Heap, index: u32) -> String {
        let bytes = heap.string(guard, self.record_at(index).path.get());
        String::from_utf8(bytes).expect("a path was stored as text")
    }

    pub fn find(&self, guard: &Guard, heap: &Heap, path: &str) -> Option<FileId> {
        let matches = |file: &FileId| {
            heap.string_equals(guard, self.record_at(file.index).path.get(), path.as_bytes())
        };
        self.chain(self.bucket(path)).find(matches)
    }

    /// Adds an empty file, which must not exist. `None` if the tables are full.
    pub fn insert(&self, guard: &Guard, heap: &Heap, path: &str) -> Option<FileId> {
        let freed = self.state.free.get();
        if freed == 0 && self.state.high_water.get() == RECORDS_MAX {
            return None;
        }
        let stored_path = heap.store_string(guard, path.as_bytes())?;
        let index = if freed == 0 { self.state.high_water.update(|it| it + 1) } else { freed };
        let (record, bucket) = (self.record_at(index), self.bucket(path));
        if freed != 0 {
            self.state.free.set(record.next.get());
        }
        record.path.set(stored_path);
        record.was_last_kept.set(0);
        record.next.set(bucket.get());
        bucket.set(index);
        Some(FileId { index, generation: record.generation.get() })
    }

    /// Removes a file, which must be empty and have this path.
    pub fn remove(&self, guard: &Guard, heap: &Heap, path: &str, file: FileId) {
        let record = self.record_at(file.index);
        assert_eq!((record.root.get(), record.length.get()), (0, 0));
        let mut link = self.bucket(path);
        while link.get() != file.index {
            assert_ne!(link.get(), 0, "a file is in the bucket of its path");
            link = &self.record_at(link.get()).next;
        }
        link.set(record.next.get());
        heap.free_string(guard, record.path.get());
        record.generation.update(|generation| generation.wrapping_add(1));
        record.next.set(self.state.free.get());
        self.state.free.set(file.index);
    }

    pub fn all(&self, _: &Guard) -> impl Iterator<Item = FileId> {
        self.state.buckets.iter().flat_map(|bucket| self.chain(bucket))
    }

    fn chain(&self, bucket: &U32) -> impl Iterator<Item = FileId> {
        let next = |&index: &u32| Some(self.record_at(index).next.get());
        let indexes = std::iter::successors(Some(bucket.get()), next).take_while(|&it| it != 0);
        indexes.map(|index| FileId { index, generation: self.record_at(index).generation.get() })
    }

    fn bucket(&self, path: &str) -> &'static U32 {
        let mut hasher = DefaultHasher::new();
        hasher.write(path.as_bytes());
        &self.state.buckets[hasher.finish() as usize % BUCKETS]
    }
}
