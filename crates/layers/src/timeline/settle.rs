//! Bounds the chains of what was inserted into a memtable, and only then shows it to reads.
//!
//! A key's first delta in a memtable needs the length of its chain in older layers, and a chain that
//! is too long needs an image. For scattered writes those look-ups are most of ingest, so they run
//! on several threads. They only read: the holder of `appending` applies their answers, so a look-up
//! that outlives a cancelled call changes nothing.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use silt_base::{Error, ErrorKind, Key, Lsn, Result};
use tokio_util::task::AbortOnDropHandle;

use super::Core;
use crate::memtable::{Contents, Memtable, Obstacle};
use crate::metrics::METRICS;
use crate::version::Tag;

/// The look-ups of one timeline that run side by side, as tasks of the caller's runtime.
const LOOK_UPS_AT_ONCE: usize = 4;
/// The keys of one look-up, and of one hold on the memtable's lock.
const MEASURED_AT_ONCE: usize = 256;
/// Each holds the blocks of its chain in memory.
const REBUILT_AT_ONCE: usize = 8;

enum LookUp {
    /// The chains of these keys at this LSN.
    Measure(Vec<Key>, Lsn),
    Rebuild(Vec<(Key, Lsn)>),
}

enum Answer {
    Inherited(Option<Tag>, u8),
    /// `None` if the chain cannot be replayed.
    Image(Option<Bytes>),
}

impl Core {
    /// Bounds the chain of every version inserted, then raises the ingested position. If it fails
    /// or is cancelled, the next call takes up the rest. The caller holds `appending`.
    pub(super) async fn settle(self: &Arc<Self>, memtable: &Memtable) -> Result<()> {
        let mut keys = Vec::from_iter(memtable.contents.read().unsettled.iter().copied());
        while !keys.is_empty() {
            let look_ups = self.look_ups_for(memtable, &keys);
            let is_worth_tasks = look_ups.len() > 1;
            let run = |look_up| {
                let answers = Box::pin(self.clone().look_up(look_up));
                async move {
                    match is_worth_tasks {
                        true => AbortOnDropHandle::new(tokio::spawn(answers))
                            .await
                            .map_err(Error::internal)?,
                        false => answers.await,
                    }
                }
            };
            let mut answers = stream::iter(look_ups).map(run).buffer_unordered(LOOK_UPS_AT_ONCE);
            keys.clear();
            while let Some(answers) = answers.next().await {
                keys.extend(self.apply(answers?, &mut memtable.contents.write()));
            }
            keys.sort_unstable();
        }
        let mut contents = memtable.contents.write();
        contents.unsettled.clear();
        assert!([memtable.after, contents.ingested, contents.written].is_sorted());
        contents.ingested = contents.written;
        contents.recharge();
        drop(contents);
        self.announce(&self.snapshot.read());
        Ok(())
    }

    /// The same for one delta of a record that is too large for a memtable, and that does not erase
    /// `key`: the image to store in its place, if its chain is full. `Conflict` unless the timeline
    /// stays at `after`, where the record begins.
    pub(super) async fn image_in_place_of(
        self: &Arc<Self>,
        key: Key,
        after: Lsn,
        (position, delta): (Lsn, &[u8]),
    ) -> Result<Option<Bytes>> {
        // Under this lock only a reload replaces the open memtable, and none comes back. So if it is
        // the same afterwards, the look-ups have seen everything up to `after`.
        let _appending = self.appending.lock().await;
        let (open, is_needed) = {
            let snapshot = self.snapshot();
            (snapshot.open.clone(), position <= snapshot.last_needed())
        };
        let moved = || Error::conflict(format_args!("{} is not at {after}", self.home));
        if open.ingested() != after {
            return Err(moved());
        }
        let cut = async {
            if !is_needed || self.measure_alone(key, after).await?.1 < self.shared.tuning.chain_max
            {
                return Ok(None);
            }
            self.rebuild_with(key, after, (position, Bytes::copy_from_slice(delta))).await
        };
        let image = cut.await;
        if !Arc::ptr_eq(&open, &self.snapshot().open) {
            return Err(moved());
        }
        let image = self.unless_damaged(image)?.flatten();
        METRICS.chain_images.inc_by(u64::from(image.is_some()));
        Ok(image)
    }

    /// What clears the next obstacle of each of `keys`.
    fn look_ups_for(&self, memtable: &Memtable, keys: &[Key]) -> Vec<LookUp> {
        let (mut measured, mut rebuilt) = (Vec::new(), Vec::new());
        for keys in keys.chunks(MEASURED_AT_ONCE) {
            let mut contents = memtable.contents.write();
            for &key in keys {
                match contents.settle(key, self.shared.tuning.chain_max) {
                    None => {}
                    Some(Obstacle::Inheritance) => measured.push(key),
                    Some(Obstacle::LongChain(position)) => rebuilt.push((key, position)),
                }
            }
        }
        let measure = |keys: &[Key]| LookUp::Measure(keys.to_vec(), memtable.after);
        let rebuilds = rebuilt.chunks(REBUILT_AT_ONCE).map(|keys| LookUp::Rebuild(keys.to_vec()));
        measured.chunks(MEASURED_AT_ONCE).map(measure).chain(rebuilds).collect()
    }

    /// Returns the keys that have a further obstacle.
    fn apply(&self, answers: Vec<(Key, Answer)>, contents: &mut Contents) -> Vec<Key> {
        let apply = |(key, answer)| {
            match answer {
                Answer::Inherited(newest, depth) => contents.inherit(key, newest, depth),
                Answer::Image(image) => {
                    METRICS.chain_images.inc_by(u64::from(image.is_some()));
                    contents.cut_chain(key, image.as_deref());
                }
            }
            contents.settle(key, self.shared.tuning.chain_max).map(|_| key)
        };
        answers.into_iter().filter_map(apply).collect()
    }

    async fn look_up(self: Arc<Self>, look_up: LookUp) -> Result<Vec<(Key, Answer)>> {
        match look_up {
            LookUp::Measure(keys, at) => {
                let measured = match self.measure_many(&keys, at).await {
                    Err(error) if error.kind() == ErrorKind::Damaged => {
                        try_join_all(keys.iter().map(|key| self.measure_alone(*key, at))).await
                    }
                    measured => measured,
                };
                let answers = measured?.into_iter().map(|it| Answer::Inherited(it.0, it.1));
                Ok(keys.into_iter().zip(answers).collect())
            }
            LookUp::Rebuild(keys) => {
                let this = &self;
                let rebuild = |(key, position)| async move {
                    let image = this.unless_damaged(this.rebuild(key, position, position).await)?;
                    Ok((key, Answer::Image(image.flatten())))
                };
                try_join_all(keys.into_iter().map(rebuild)).await
            }
        }
    }

    async fn measure_alone(self: &Arc<Self>, key: Key, at: Lsn) -> Result<(Option<Tag>, u8)> {
        let measured = self.unless_damaged(self.measure(key, at).await)?;
        Ok(measured.unwrap_or((None, self.shared.tuning.chain_max)))
    }

    /// A key that cannot be read keeps its records as they are, and holds up no other.
    fn unless_damaged<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(error) if error.kind() == ErrorKind::Damaged => {
                METRICS.failed_images.inc();
                tracing::warn!(%error, "{} leaves a chain of records uncut", self.home);
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }
}
