//! The clients that read past positions, through SQL and page by page.

use std::time::Duration;

use silt_api::{At, UrlQuery};
use silt_base::{Lsn, Result};

use super::Client;
use super::session::{Reach, Session};
use super::world::within;
use crate::record::{Operation, Page, Source, Trespass, now};

const QUERY_PAUSE_MS: u64 = 1200;
const PAGE_PAUSE_MS: u64 = 15;
const HEAD_PAUSE_MS: u64 = 40;
/// Short, so that one position that cannot be proven saved does not hide those that can.
const PAGE_PATIENCE: Duration = Duration::from_millis(1500);
const INSISTENT_WRITE: &str = "begin read write; update lanes set depth = depth + 1; commit";

impl Client {
    pub async fn query_the_past(mut self) {
        while self.rest(QUERY_PAUSE_MS).await {
            let _ = self.query_one_position().await;
        }
    }

    async fn query_one_position(&mut self) -> Result<()> {
        let (world, tenant) = (&self.world, &self.world.tenants[self.tenant]);
        let branch = tenant.any_branch(&mut self.random);
        let Some(landmark) = branch.any_landmark(&mut self.random) else { return Ok(()) };
        let (at, start) = (landmark.any_moment(&mut self.random), now());
        let connect = async {
            let which = UrlQuery { at: Some(at), admin: false };
            let url = world.api.url(&tenant.name, &branch.name, which).await?;
            let at = world.position_of(start, landmark, at, url.position.unwrap_or_default());
            Ok((Session::connect(world, &url.url).await?, at))
        };
        let (session, at) =
            world.attempt_at("connect to the past", Some(landmark), connect).await?;
        session.audit(world, branch.id, Source::Past(at), Reach::Everything).await?;
        world.trespass(branch.id, Trespass::ReadOnlyUrl, session.rows(INSISTENT_WRITE)).await;
        Ok(())
    }

    pub async fn read_pages(mut self) {
        while self.rest(PAGE_PAUSE_MS).await {
            let _ = self.read_one_page().await;
        }
    }

    async fn read_one_page(&mut self) -> Result<()> {
        let (world, tenant) = (&self.world, &self.world.tenants[self.tenant]);
        let branch = tenant.any_branch(&mut self.random);
        let Some(landmark) = branch.any_landmark(&mut self.random) else { return Ok(()) };
        let (at, start) = (landmark.any_position(&mut self.random), now());
        let key = format!("{}/{}", tenant.lanes_file, landmark.block);
        let read = world.api.page(&tenant.name, &branch.name, &key, Some(At::Position(at)));
        let read = world.attempt_at("read a page", Some(landmark), within(PAGE_PATIENCE, read));
        let bytes = read.await?.bytes;
        let page = Page {
            write: landmark.write,
            at,
            holds_write: bytes.windows(8).any(|window| window == landmark.write.to_le_bytes()),
            stamp: stamp_of(&bytes),
            checksum: silt_base::checksum(&bytes),
        };
        world.record(start, Operation::Page(page));
        Ok(())
    }

    pub async fn ask_for_heads(mut self) {
        while self.rest(HEAD_PAUSE_MS).await {
            let (world, tenant) = (&self.world, &self.world.tenants[self.tenant]);
            let (branch, start) = (tenant.any_branch(&mut self.random), now());
            let ask = world.api.lsn(&tenant.name, &branch.name);
            if let Ok(position) = world.attempt_at("ask for the head", None, ask).await {
                world.record(start, Operation::Head { branch: branch.id, position });
            }
        }
    }
}

/// A page begins with its position, as two little-endian halves with the high one first.
fn stamp_of(page: &[u8]) -> Lsn {
    page.first_chunk().map_or(Lsn::MAX, |&halves| Lsn(u64::from_le_bytes(halves).rotate_left(32)))
}
