//! Lists the start of a folder, in a store that may not list by name.
//!
//! S3's directory buckets list in no order, and so may a proxy. A listing that was cut short is
//! therefore taken for the folder's start only once the store has shown its order, on objects that
//! are kept for that purpose.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, Result};

use crate::Objects;

const PROBE_FOLDER: &str = "listing-order-probes";
const PROBES: usize = 16;
/// One order in 10¹² begins with just these.
const PROBES_LISTED: usize = 12;
/// Has no factor in common with [`PROBES`]. It keeps their order by age from being that by name.
const PROBE_STRIDE: usize = 7;

pub(crate) struct LimitedListings {
    client: Box<dyn PaginatedListStore>,
    root: Path,
    has_shown_order: AtomicBool,
    /// Set while the probes are being put, and once they are.
    has_put_probes: Arc<AtomicBool>,
}

struct Page {
    objects: Vec<ObjectMeta>,
    is_whole_folder: bool,
}

impl LimitedListings {
    pub fn new(client: impl PaginatedListStore, root: Path) -> Self {
        let (has_shown_order, has_put_probes) = Default::default();
        Self { client: Box::new(client), root, has_shown_order, has_put_probes }
    }

    /// The first `count` objects of `folder` by name, or `None` if only a listing of all can tell.
    /// `store` is the same store, for puts.
    pub async fn first(
        &self,
        store: Objects,
        folder: &Path,
        count: usize,
    ) -> Result<Option<Vec<ObjectMeta>>> {
        let (page, has_shown_order) = futures::join!(self.page(folder, count), self.probe(store));
        let Page { objects, is_whole_folder } = page?;
        let is_start = has_shown_order && objects.is_sorted_by_key(|object| &object.location);
        Ok((is_whole_folder || is_start).then_some(objects))
    }

    /// Whether the store has shown that it lists by name.
    async fn probe(&self, store: Objects) -> bool {
        if self.has_shown_order.load(Relaxed) {
            return true;
        }
        let Ok(page) = self.page(&PROBE_FOLDER.into(), PROBES_LISTED).await else { return false };
        let listed = page.objects.into_iter().map(|object| object.location);
        let is_in_order = listed.eq((0..PROBES_LISTED).map(probe_path));
        if is_in_order {
            self.has_shown_order.store(true, Relaxed);
        } else if !self.has_put_probes.swap(true, Relaxed) {
            // No listing waits for these, since a full store takes none.
            let has_put_probes = self.has_put_probes.clone();
            tokio::spawn(async move {
                has_put_probes.store(put_probes(&store).await.is_ok(), Relaxed);
            });
        }
        is_in_order
    }

    /// The server is not made to look further than `count` objects.
    async fn page(&self, folder: &Path, count: usize) -> Result<Page> {
        let prefix = format!("{}/", Path::from_iter(self.root.parts().chain(folder.parts())));
        let (mut objects, mut page_token) = (Vec::new(), None);
        loop {
            let max_keys = Some(count - objects.len());
            let options = PaginatedListOptions { max_keys, page_token, ..Default::default() };
            let page = self.client.list_paginated(Some(&prefix), options).await?;
            objects.extend(page.result.objects.into_iter().map(|object| {
                let location = object.location.parts().skip(self.root.parts().count()).collect();
                ObjectMeta { location, ..object }
            }));
            page_token = page.page_token;
            if page_token.is_none() || objects.len() >= count {
                return Ok(Page { objects, is_whole_folder: page_token.is_none() });
            }
        }
    }
}

impl fmt::Debug for LimitedListings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LimitedListings").field("root", &self.root).finish_non_exhaustive()
    }
}

fn probe_path(number: usize) -> Path {
    Path::from(PROBE_FOLDER).join(format!("{number:02}"))
}

async fn put_probes(store: &Objects) -> Result<()> {
    for turn in 0..PROBES {
        store.put(&probe_path(turn * PROBE_STRIDE % PROBES), "".into()).await?;
    }
    Ok(())
}
