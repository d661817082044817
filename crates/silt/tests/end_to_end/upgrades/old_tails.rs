//! Whether today's ingest of an earlier release's WAL gives what that release stored.

use bytes::Bytes;
use silt_base::{Key, KeyRange, Lsn, Result};
use silt_postgres::{Store, tail};
use silt_testkit::Credentials;
use silt_wire::protocol::pages::{Client, Subject};

use super::release::{FIRST_RELEASE, Upgraded, archive_of};

struct Saved(Client, Subject);

impl Store for Saved {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.scan(key..=key, at, 1).await?.pop().map(|(_, value)| value))
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        let (mut found, (mut first, last)) = (Vec::new(), range.into_inner());
        loop {
            let wanted = (limit - found.len()).min(256) as u32;
            let scanned = self.0.scan(self.1.clone(), at, first..=last, wanted).await?;
            found.extend(scanned.found.pages.into_iter().map(|it| (it.key, it.value.unwrap())));
            match found.last() {
                Some(&(key, _)) if !scanned.is_last && found.len() < limit && key < last => {
                    first = Key { block: key.block + 1, ..key }
                }
                _ => return Ok(found),
            }
        }
    }
}

fn take_number(bytes: &mut &[u8]) -> u128 {
    let number = bytes.split_off(..=bytes.iter().position(|it| *it < 128).unwrap()).unwrap();
    number.iter().rev().fold(0, |sum, byte| sum << 7 | u128::from(byte & 127))
}

/// The appends of a timeline that an acceptor's segment still has, although they are trimmed.
fn runs_in(segment: &[u8], timeline: u128, mut next: Lsn) -> Vec<&[u8]> {
    let mut runs = Vec::new();
    for at in (0..segment.len()).filter(|&at| segment[at] == timeline as u8 | 128) {
        let mut rest = &segment[at..];
        let [id, variant, start, end, _, length] = [(); 6].map(|()| take_number(&mut rest));
        if (id, variant, start) == (timeline, 4, next.0.into()) {
            runs.push(&rest[..length as usize]);
            next = Lsn(end as u64);
        }
    }
    runs
}

#[tokio::test]
async fn true_tails_of_earlier_releases_fit() {
    for release in [FIRST_RELEASE, "83129c8"] {
        let mut tar = std::process::Command::new("tar");
        tar.arg("-xOf").arg(archive_of(release)).arg("acceptor-1/journal/segment-000000000000");
        let (segment, upgraded) = (tar.output().unwrap().stdout, Upgraded::from(release).await);
        let shop = Credentials::of_controller(&upgraded.cluster, "shop").await;
        let subject = Subject { lineage: Some(shop.lineage.clone()), shard: 0 };
        let (saved, timeline) =
            (Saved(shop.server("pageserver-1"), subject), &shop.lineage.timeline);
        let mut start = timeline.start;
        for run in runs_in(&segment, timeline.id.0, start) {
            let end = start + run.len() as u64;
            let changed = saved.0.changes(saved.1.clone(), start, end).await.unwrap().keys;
            let found =
                tail::differences(&saved, (start, end), run.to_vec().into(), &changed).await;
            assert_eq!(found.unwrap(), [], "{release}, from {start} to {end}");
            start = end;
        }
        assert!(start.since(timeline.start) > 2 << 20, "its WAL was not found");
    }
}
