//! Collects the changes of one record that concern one shard.

use bytes::{Bytes, BytesMut};
use silt_base::{Change, Key, KeyRange, Shard, Value};

use crate::state::Item;

/// Small values share buffers of this size, so that they do not cost an allocation each.
const ARENA_BYTES: usize = 4096;
/// The largest item is the list of setbacks: 180 bytes, if a log names the most extreme times.
const ITEM_BYTES_MAX: usize = 192;

pub struct Output {
    shard: Shard,
    changes: Vec<Change>,
    /// How many of `changes` are erasures. They come first, as they take effect first.
    erasures: usize,
    arena: BytesMut,
}

impl Output {
    pub fn new(shard: Shard) -> Self {
        Self { shard, changes: Vec::new(), erasures: 0, arena: BytesMut::new() }
    }

    /// Whether this shard holds the keys that are not striped.
    pub fn holds_metadata(&self) -> bool {
        self.shard.number == 0
    }

    /// Whether this shard can hold any key of `kind`.
    pub fn holds_kind(&self, kind: u8) -> bool {
        kind == Key::STRIPED || self.holds_metadata()
    }

    pub fn holds(&self, key: Key) -> bool {
        self.shard.holds(key)
    }

    pub fn push(&mut self, change: Change) {
        match change {
            Change::Write(key, value) => self.write(key, value),
            Change::Erase(range) => self.erase(range),
        }
    }

    pub fn write(&mut self, key: Key, value: Value) {
        if self.holds(key) {
            self.changes.push(Change::Write(key, value));
        }
    }

    /// `range` lies within one kind.
    pub fn erase(&mut self, range: KeyRange) {
        if self.holds_kind(range.start().kind) {
            self.changes.push(Change::Erase(range));
            let last = self.changes.len() - 1;
            self.changes.swap(self.erasures, last);
            self.erasures += 1;
        }
    }

    pub fn image(&mut self, key: Key, bytes: &[u8]) {
        let value = self.keep(bytes);
        self.write(key, Value::Image(value));
    }

    pub fn delta(&mut self, key: Key, bytes: &[u8]) {
        let value = self.keep(bytes);
        self.write(key, Value::Delta(value));
    }

    pub fn item<T: Item>(&mut self, item: &T) {
        if self.holds_metadata() {
            let mut buffer = [0; ITEM_BYTES_MAX];
            self.image(T::KEY, postcard::to_slice(item, &mut buffer).expect("items are small"));
        }
    }

    pub fn hand_over(&mut self, changes: &mut Vec<Change>) {
        changes.append(&mut self.changes);
        self.erasures = 0;
    }

    pub fn discard(&mut self) {
        self.changes.clear();
        self.erasures = 0;
    }

    fn keep(&mut self, bytes: &[u8]) -> Bytes {
        if self.arena.capacity() < bytes.len() {
            self.arena = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.arena.extend_from_slice(bytes);
        self.arena.split().freeze()
    }
}
