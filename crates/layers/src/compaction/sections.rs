//! Divides the keys into *sections*, which cleanup surveys and publishes one at a time, and chooses
//! those that are worth reading.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use silt_base::{Key, KeyRange, Lsn, Result};

use super::gain::{is_worthwhile, possible_gain};
use super::ranges::{self, weigh};
use super::rewrite::Claimed;
use super::thin::Readers;
use crate::Owner;
use crate::format::{LayerRecord, Survey, Surveys};
use crate::sorted_run::SortedRun;
use crate::timeline::Snapshot;

const ESTIMATES_AT_ONCE: usize = 8;
/// Every manifest holds every survey, so a survey names only about this many positions.
const PINNED_POSITIONS_MAX: u64 = 256;

pub struct Section {
    pub keys: KeyRange,
    /// About what the history stores of them.
    pub bytes: u64,
}

/// Fits the sections to `history`, and returns those that are due, by falling share of garbage.
pub async fn plan(owner: &Owner, history: &Claimed, readers: &Readers) -> Result<Vec<Section>> {
    let (core, runs) = (&owner.core, &history.runs);
    let surveys = owner.snapshot()?.surveys.clone();
    let sections = resize(&surveys, runs, core.shared.tuning.section_bytes());
    let resized = sections.iter().map(|(keys, survey)| (*keys.end(), survey.clone())).collect();
    owner.update(|snapshot| snapshot.surveys = Arc::new(resized))?;

    let estimates = Vec::from_iter(sections.into_iter().map(|(keys, last)| async move {
        let total = weigh(runs, &keys, |layer| layer.raw_bytes);
        let gain = possible_gain(core, history, &keys, total, readers, &last).await?;
        Result::<_>::Ok((keys, gain, total))
    }));
    let mut due: Vec<_> = stream::iter(estimates).buffered(ESTIMATES_AT_ONCE).try_collect().await?;
    due.retain(|(_, gain, total)| is_worthwhile(*gain, *total));
    due.sort_by_key(|(_, gain, total)| std::cmp::Reverse(100 * gain / total.max(&1)));
    let section = |(keys, _, _)| Section { bytes: weigh(runs, &keys, LayerRecord::bytes), keys };
    Ok(due.into_iter().map(section).collect())
}

/// The surveys of `snapshot`, with each layer that has a version after `position` taken for garbage.
pub fn with_garbage_after(snapshot: &Snapshot, position: Lsn, section_bytes: u64) -> Surveys {
    let sections = resize(&snapshot.surveys, &snapshot.stored, section_bytes).into_iter();
    let late = |layer: &LayerRecord| if layer.newest > position { layer.raw_bytes } else { 0 };
    let add = |(keys, survey): (KeyRange, Survey)| {
        let garbage = survey.garbage + weigh(&snapshot.stored, &keys, late);
        (*keys.end(), Survey { garbage, ..survey })
    };
    sections.map(add).collect()
}

/// Joins neighbours that have less than `bytes` together, and splits what has over twice as much.
fn resize(surveys: &Surveys, runs: &[Arc<SortedRun>], bytes: u64) -> Vec<(KeyRange, Survey)> {
    let mut surveys = surveys.clone();
    surveys.entry(Key::MAX).or_default();
    let size = |keys: &KeyRange| weigh(runs, keys, LayerRecord::bytes);
    let mut sections: Vec<(KeyRange, Survey)> = Vec::new();
    for (last, survey) in surveys {
        let first = sections.last().and_then(|(keys, _)| keys.end().successor());
        let keys = first.unwrap_or(Key::MIN)..=last;
        if size(&keys) > 2 * bytes {
            let parts = ranges::split(runs, keys, bytes);
            let share = divide(survey, parts.len() as u64);
            sections.extend(parts.into_iter().map(|keys| (keys, share.clone())));
        } else if let Some((before, other)) =
            sections.pop_if(|(before, _)| size(before) + size(&keys) < bytes)
        {
            sections.push((*before.start()..=last, sum([other, survey])));
        } else {
            sections.push((keys, survey));
        }
    }
    sections
}

fn divide(mut survey: Survey, parts: u64) -> Survey {
    survey.garbage /= parts;
    survey.pinned.iter_mut().for_each(|(_, bytes)| *bytes /= parts);
    survey
}

/// One survey for the keys of several. What a position pins is added to the next's if it is little.
pub fn sum(surveys: impl IntoIterator<Item = Survey>) -> Survey {
    let mut all = Survey { upto: Lsn::MAX, ..Survey::default() };
    for survey in surveys {
        all.upto = all.upto.min(survey.upto);
        all.garbage += survey.garbage;
        all.pinned.extend(survey.pinned.into_iter().filter(|(_, bytes)| *bytes > 0));
    }
    all.pinned.sort_unstable();
    let little = all.pinned.iter().map(|(_, bytes)| bytes).sum::<u64>() / PINNED_POSITIONS_MAX;
    all.pinned.dedup_by(|next, before| {
        let joins = before.0 == next.0 || before.1 < little;
        if joins {
            *before = (next.0, before.1 + next.1);
        }
        joins
    });
    all
}
