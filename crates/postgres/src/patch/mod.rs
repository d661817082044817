//! What a running Postgres's copy of a page has that WAL replay does not give back.
//!
//! Postgres logs only what recovery needs, and recovery has no running transactions. So the WAL
//! lacks command ids, speculative-insertion tokens, B-tree vacuum cycle ids, a sequence's exact
//! value and more. A compute may still evict such a page if it keeps a *patch*: the difference
//! between what Postgres wrote and what replay gives.
//!
//! Nothing here needs to know what the WAL lacks, since every difference goes into the patch.
//! [`omissions`] has the few exceptions.

mod digest;
mod encoding;
mod omissions;
mod series;
#[cfg(test)]
mod tests;
mod tuples;

use std::collections::HashMap;

use bytes::Bytes;
use silt_base::{Key, Lsn, Result, checksum, planted};

pub use self::digest::{digest, guess_stored};
pub use self::encoding::apply;
use crate::page::{HEADER_BYTES, Page, header, was_never_logged};
use crate::{Fork, Store, slru};

/// A page whose patch would be longer is not worth evicting. Any hints and command ids of the 291
/// tuples that a page can hold fit.
pub const PATCH_BYTES_MAX: usize = 1430;

/// The planted bug that takes replay's page for Postgres's own, whatever their difference.
pub const PATCHES_ARE_EMPTY: &str = "patches-are-empty";

/// The patch that turns `replayed` into a page that is as good as `written`, or `None` if there is
/// no short one, or if replay has yet to reach the changes in `written`.
pub fn diff(key: Key, written: &Page, replayed: &Page, finished: &Finished) -> Option<Vec<u8>> {
    // `XLOG_HEAP2_VISIBLE` sets this flag and leaves the page's LSN alone. No record will set it
    // on an unlogged page, so there the patch does.
    let is_all_visible = |page: &Page| page.get(header::FLAGS) & header::ALL_VISIBLE != 0;
    if is_all_visible(written) != is_all_visible(replayed) && !was_never_logged(written.bytes()) {
        return None;
    }
    // Ingest fills in a copied BRIN range map while it reads the records of later pages.
    if omissions::is_brin_range_map(written) && written != replayed {
        return None;
    }
    // Clearing a bit of the visibility map leaves that page's LSN alone, so Postgres can write the
    // page before the WAL that clears it. Replay would then change the page under its patch.
    let is_visibility_map = key.part == Fork::Visibility as u8;
    if is_visibility_map && written.bytes()[HEADER_BYTES..] != replayed.bytes()[HEADER_BYTES..] {
        return None;
    }
    if planted::is_on(PATCHES_ARE_EMPTY) {
        return Some(Vec::new());
    }
    let mut wanted = written.clone();
    if key.part == Fork::Main as u8 && written != replayed {
        omissions::omit(&mut wanted, replayed, finished);
    }
    encoding::encode(&wanted, replayed)
}

/// Identifies the page that a patch applies to. It leaves out the header, whose LSN and hints
/// replay may change while Postgres's copy stays clean.
pub fn fingerprint(replayed: &Page) -> u32 {
    checksum(&replayed.bytes()[HEADER_BYTES..])
}

/// Which transactions had committed or aborted at one LSN.
#[derive(Default)]
pub struct Finished {
    /// Pages of `pg_xact`. A transaction on any other page counts as running.
    pages: HashMap<Key, Bytes>,
}

impl Finished {
    /// Reads what [`diff`] can use to shorten the patches of the `written` pages.
    pub async fn read<'a>(
        store: &impl Store,
        at: Lsn,
        written: impl IntoIterator<Item = &'a Page>,
    ) -> Result<Self> {
        const PAGES_MAX: usize = 16;
        let mut keys = Vec::new();
        for xid in written.into_iter().flat_map(tuples::undecided_xids) {
            let key = slru::outcome_key(xid);
            if !keys.contains(&key) && keys.len() < PAGES_MAX {
                keys.push(key);
            }
        }
        let pages = keys.iter().zip(store.get_many(&keys, at).await?);
        Ok(Self { pages: pages.filter_map(|(key, page)| Some((*key, page?))).collect() })
    }

    fn contains(&self, xid: u32) -> bool {
        let page = self.pages.get(&slru::outcome_key(xid));
        page.is_some_and(|page| slru::outcome_in(page, xid).is_some())
    }
}
