//! Sends an import's parts, a few at a time, unless the cluster has them from an earlier attempt.
//!
//! A part's name is a digest of its keys and pages. So an attempt may use any part of an earlier
//! one, however the source has changed in between.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use silt_api::{BeginImport, Client, ImageFrame};
use silt_base::{Error, ImageId, Key, MajorVersion, PartId, Result};
use silt_postgres::image::PartStore;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking};

const PARTS_AT_ONCE: usize = 4;

/// Make it on the runtime, and use it on a thread that may block.
pub struct Parts {
    client: Client,
    runtime: Handle,
    name: String,
    /// The import, and the parts that it had when this attempt began.
    import: Option<(ImageId, Arc<HashSet<PartId>>)>,
    /// By number. Those that are under way follow.
    stored: Vec<PartId>,
    under_way: VecDeque<JoinHandle<Result<PartId>>>,
}

impl Parts {
    pub fn new(client: &Client, name: &str) -> Self {
        let (client, runtime, name) = (client.clone(), Handle::current(), name.to_owned());
        Self { client, runtime, name, import: None, stored: Vec::new(), under_way: VecDeque::new() }
    }

    /// Waits for all parts, and gives the import's id and the names of these.
    pub fn finish(&mut self, runs: [&[usize]; 2]) -> Result<(ImageId, Vec<Vec<PartId>>)> {
        self.wait_until_left(0)?;
        let (import, earlier) = self.import()?;
        if !earlier.is_empty() {
            let reused = self.stored.iter().filter(|part| earlier.contains(part)).count();
            eprintln!("{reused} of {} parts had arrived before", self.stored.len());
        }
        let names = |run: &[usize]| run.iter().map(|number| self.stored[*number]).collect();
        Ok((import, runs.map(names).into()))
    }

    pub fn tell_how_to_resume(&self) {
        if !self.stored.is_empty() {
            eprintln!("What was sent is kept for a day. Run this again, or with --discard.");
        }
    }

    fn import(&self) -> Result<(ImageId, Arc<HashSet<PartId>>)> {
        self.import.clone().ok_or_else(|| Error::internal("the import has not begun"))
    }

    fn wait_until_left(&mut self, count: usize) -> Result<()> {
        while self.under_way.len() > count {
            let oldest = self.under_way.pop_front().expect("there are more than none");
            self.stored.push(self.runtime.block_on(oldest).map_err(Error::internal)??);
        }
        Ok(())
    }
}

impl PartStore for Parts {
    fn begin(&mut self, version: MajorVersion) -> Result<()> {
        let wanted = BeginImport { name: self.name.clone(), postgres: Some(version) };
        let import = self.runtime.block_on(self.client.begin_import(&wanted))?;
        if !import.parts.is_empty() {
            eprintln!("Resuming an import of which {} parts have arrived", import.parts.len());
        }
        self.import = Some((import.id, Arc::new(import.parts.into_iter().collect())));
        Ok(())
    }

    fn put(&mut self, values: Vec<(Key, Bytes)>) -> Result<usize> {
        self.wait_until_left(PARTS_AT_ONCE - 1)?;
        let (client, (import, earlier)) = (self.client.clone(), self.import()?);
        self.under_way.push_back(self.runtime.spawn(async move {
            let (part, body) = spawn_blocking(|| encode(values)).await.map_err(Error::internal)?;
            if !earlier.contains(&part) {
                client.put_part(import, part, body).await?;
            }
            Ok(part)
        }));
        Ok(self.stored.len() + self.under_way.len() - 1)
    }

    fn get(&mut self, part: usize) -> Result<Vec<(Key, Bytes)>> {
        self.wait_until_left(0)?;
        self.runtime.block_on(self.client.part(self.import()?.0, self.stored[part]))
    }
}

fn encode(values: Vec<(Key, Bytes)>) -> (PartId, Bytes) {
    let body = ImageFrame::encode_part(values);
    let half = *digest(&SHA256, &body).as_ref().first_chunk().expect("a digest is longer");
    (PartId(u128::from_be_bytes(half)), body)
}
