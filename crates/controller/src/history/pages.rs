//! A timeline's stored values, read from page servers.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Key, KeyRange, KeySet, Lsn, Result};
use silt_page_client::PageClient;
use silt_postgres::Store;

use super::History;

const ROUTES_INTERVAL: Duration = Duration::from_secs(2);

pub struct Pages(pub(super) PageClient);

impl Pages {
    /// Where the tenant's first timeline begins.
    pub fn image_lsn(&self) -> Lsn {
        self.0.lineage().image_lsn()
    }

    pub async fn changed(&self, after: Lsn, upto: Lsn) -> Result<KeySet> {
        Ok(self.0.changes(after, upto).await?.keys)
    }
}

impl Store for Pages {
    async fn get(&self, key: Key, at: Lsn) -> Result<Option<Bytes>> {
        Ok(self.0.get(key, at).await?.value)
    }

    async fn get_many(&self, keys: &[Key], at: Lsn) -> Result<Vec<Option<Bytes>>> {
        Ok(self.0.read(keys, at).await?.into_iter().map(|page| page.value).collect())
    }

    async fn scan(&self, range: KeyRange, at: Lsn, limit: usize) -> Result<Vec<(Key, Bytes)>> {
        self.0.scan(range, at, limit).await
    }
}

impl History {
    /// Keeps `pages` reading from whichever servers have its shards. It never returns, and leaves
    /// the routes as they are while the catalog is away.
    pub async fn follow_routes(&self, pages: &Pages) -> Infallible {
        loop {
            tokio::time::sleep(ROUTES_INTERVAL).await;
            if let Ok(routes) = self.shards.routes(pages.0.lineage().tenant).await {
                pages.0.set_routes(routes);
            }
        }
    }
}
