//! Reads some blocks of one layer in order, with requests in flight ahead of the decoding.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_base::{Context, Error, Key, KeyRange, Lsn, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::format::{Block, Directory};
use crate::storage::Layer;
use crate::store::Shared;
use crate::version::Entry;

const REQUEST_BYTES: u64 = 1 << 20;

/// The numbers of neighbouring blocks, and their verified bytes.
type Loaded = (Range<usize>, Bytes);

pub struct BlockReader {
    shared: Arc<Shared>,
    pub layer: Arc<Layer>,
    directory: Arc<Directory>,
    key_numbers: Range<u32>,
    /// The blocks of each request that has not begun.
    planned: VecDeque<Range<usize>>,
    in_flight: VecDeque<AbortOnDropHandle<Result<Loaded>>>,
    loaded: Loaded,
}

impl BlockReader {
    /// Reads the blocks that have a wanted key in `keys`, with `requests` under way at once.
    pub fn new(
        shared: &Arc<Shared>,
        layer: &Arc<Layer>,
        directory: Arc<Directory>,
        keys: &KeyRange,
        is_wanted: impl Fn(Key) -> bool,
        requests: usize,
    ) -> Self {
        let key_numbers = directory.numbers_in(keys);
        let planned = plan(&directory, &key_numbers, is_wanted);
        let (shared, layer, (in_flight, loaded)) =
            (shared.clone(), layer.clone(), Default::default());
        let mut reader = Self { shared, layer, directory, key_numbers, planned, in_flight, loaded };
        (0..requests).for_each(|_| reader.request_next());
        reader
    }

    /// Adds the next block's versions to `entries`. Returns false if there is no such block.
    pub async fn decode_next(&mut self, entries: &mut VecDeque<Entry>) -> Result<bool> {
        if self.loaded.0.is_empty()
            && let Some(request) = self.in_flight.pop_front()
        {
            self.loaded = request.await.map_err(Error::internal)??;
            self.request_next();
        }
        let Some(block_number) = self.loaded.0.next() else { return Ok(false) };
        let start = self.directory.blocks[block_number];
        let bytes = self.loaded.1.split_to(start.extent.length as usize);
        let block = Block::decode(&bytes).context(&self.layer)?;
        let next_key_number = self.directory.blocks.get(block_number + 1).map(|it| it.key_number);
        let keys = block.versions().chunk_by(|one, next| one.key_number == next.key_number);
        for versions in keys.filter(|versions| self.key_numbers.contains(&versions[0].key_number)) {
            let number = versions[0].key_number;
            let (key, links) = (self.directory.key(number), self.directory.links(number));
            let begins_here = number != start.key_number || start.resumes_at == Lsn::ZERO;
            let ends_here = Some(number) != next_key_number;
            entries.extend(versions.iter().enumerate().map(|(index, version)| Entry {
                key,
                position: version.position,
                kind: version.kind,
                bytes: block.value(version),
                follows: links.follows.filter(|_| begins_here && index == 0),
                depth: links.depth.filter(|_| ends_here && index + 1 == versions.len()),
            }));
        }
        Ok(true)
    }

    fn request_next(&mut self) {
        let Some(blocks) = self.planned.pop_front() else { return };
        let (shared, layer) = (self.shared.clone(), self.layer.clone());
        let starts = self.directory.blocks[blocks.clone()].iter();
        let extents = Vec::from_iter(starts.map(|start| start.extent));
        let read = async move { Ok((blocks, shared.cache.read_once(&layer, &extents).await?)) };
        self.in_flight.push_back(AbortOnDropHandle::new(self.shared.threads.spawn(read)));
    }
}

/// Groups the wanted blocks into requests.
fn plan(
    directory: &Directory,
    key_numbers: &Range<u32>,
    is_wanted: impl Fn(Key) -> bool,
) -> VecDeque<Range<usize>> {
    let (blocks, mut requests) = (&directory.blocks, VecDeque::<Range<usize>>::new());
    for (number, block) in blocks.iter().enumerate() {
        let end = blocks.get(number + 1).map_or(directory.key_count(), |next| {
            next.key_number + u32::from(next.resumes_at != Lsn::ZERO)
        });
        let mut keys = block.key_number.max(key_numbers.start)..end.min(key_numbers.end);
        if !keys.any(|number| is_wanted(directory.key(number))) {
            continue;
        }
        let has_room = |request: &Range<usize>| {
            block.extent.offset - blocks[request.start].extent.offset < REQUEST_BYTES
        };
        match requests.back_mut() {
            Some(request) if request.end == number && has_room(request) => request.end += 1,
            _ => requests.push_back(number..number + 1),
        }
    }
    requests
}
