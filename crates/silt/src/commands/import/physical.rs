//! Imports a source's files: prepares a copy, uploads it in pieces, and makes a tenant of them.

use std::time::Duration;

use silt_api::{Client, FinishImport, ImportTenant, PendingImport, Tenant, Timestamp};
use silt_base::{ClusterVersion, Error, ErrorKind, Result};
use silt_postgres::image::{CopyOptions, DirectoryImage, PreparedCopy, Source, Stash};
use tokio::task::spawn_blocking;

use super::stash::ClusterStash;
use super::upload::upload;
use super::work_directory::{Checkpoint, WorkDirectory};
use super::{Import, shard_count};
use crate::commands::sanitize::superuser_name;
use crate::interruption::unless_interrupted;
use crate::progress::Progress;

/// How long an upload waits for controllers or object storage that are away.
const PATIENCE: Duration = Duration::from_secs(300);

/// A copy that is ready, and as much of it as the cluster has.
struct Ready {
    checkpoint: Checkpoint,
    image: DirectoryImage,
    import: Option<PendingImport>,
}

pub async fn import(wanted: &Import, client: &Client) -> Result<Tenant> {
    // Opened here, so that it is removed even if the thread that fills it is cut short.
    let parent = wanted.work_dir.clone().unwrap_or_else(std::env::temp_dir);
    let work = WorkDirectory::open(&parent, &wanted.name, &wanted.from)?;
    let run = Run { wanted, client, work: &work };
    let outcome = unless_interrupted(async { run.send(run.resume_or_copy().await?).await }).await;
    match &outcome {
        Ok(_) => work.forget()?,
        Err(error) if error.may_be_local() && work.has_checkpoint() => eprintln!(
            "Run the same command within a day to resume. To start afresh, delete {}",
            work.path().display()
        ),
        Err(_) => run.abandon().await?,
    }
    outcome
}

struct Run<'a> {
    wanted: &'a Import,
    client: &'a Client,
    work: &'a WorkDirectory,
}

impl Run<'_> {
    fn source(&self) -> (Source, CopyOptions) {
        let Import { from, database, config_file, .. } = self.wanted;
        (from.clone(), CopyOptions { database: database.clone(), config_file: config_file.clone() })
    }

    async fn resume_or_copy(&self) -> Result<Ready> {
        if self.work.has_checkpoint() {
            match self.resume().await {
                Err(why) if matches!(why.kind(), ErrorKind::Conflict | ErrorKind::Superseded) => {
                    eprintln!("Starting afresh, since the earlier import cannot resume: {why}");
                }
                outcome => return outcome,
            }
        }
        self.copy().await
    }

    async fn resume(&self) -> Result<Ready> {
        let checkpoint = self.work.load()?;
        let (from, options) = self.source();
        let copy = checkpoint.copy.clone();
        let reopen = spawn_blocking(move || copy.reopen(&from, &options));
        let image = reopen.await.map_err(Error::internal)??;
        let import = match checkpoint.import {
            Some(id) => Some(self.client.resume_import(id).await?),
            None => None,
        };
        eprintln!("Resuming with the source as it was copied by {}", checkpoint.copied_at);
        Ok(Ready { checkpoint, image, import })
    }

    async fn copy(&self) -> Result<Ready> {
        self.abandon().await?;
        self.work.clear()?;
        let import = self.begin_for_stash().await?;
        let (client, jobs) = (self.client.retrying_for(PATIENCE), self.wanted.jobs.into());
        let stash = import.as_ref().map(|import| ClusterStash::new(client, import.id, jobs));
        let ((from, options), tolerance) = (self.source(), self.wanted.tolerance);
        let (work, superuser) = (self.work.path().to_owned(), superuser_name(self.client).await?);
        let make = spawn_blocking(move || {
            // A large source takes hours to copy.
            tolerance.check(&from.foreseen_omissions(options.config_file.as_deref())?)?;
            let (mut progress, mut before) = (Progress::new("Copying"), 0);
            let mut report = |done, total| {
                if done < std::mem::replace(&mut before, done) {
                    progress = Progress::new("Copying again, with more files that Postgres needs");
                }
                progress.report(done, total);
            };
            let stash = stash.as_ref().map(|stash| stash as &dyn Stash);
            PreparedCopy::make(&from, &options, superuser, &work, stash, &mut report)
        });
        let (copy, image) = make.await.map_err(Error::internal)??;
        let id = import.as_ref().map(|import| import.id);
        let checkpoint = Checkpoint { copy, import: id, copied_at: Timestamp::now() };
        self.work.store(&checkpoint)?;
        Ok(Ready { checkpoint, image, import })
    }

    /// The import of a running server begins before its copy does, since its pages are sent as they come.
    async fn begin_for_stash(&self) -> Result<Option<PendingImport>> {
        let Import { name, from: Source::Server(_), shards, .. } = self.wanted else {
            return Ok(None);
        };
        // Until then, a request may reach a controller that has no stash.
        if ClusterVersion(self.client.upgrade().await?.cluster_version)
            < ClusterVersion::CHECKED_STATE
        {
            eprintln!("Until `silt upgrade finish` has run, --work-dir must hold the whole source");
            return Ok(None);
        }
        let wanted = ImportTenant { name: name.clone(), shards: *shards };
        let import = self.client.begin_import(&wanted).await?;
        self.work.note_begun(import.id).map(|()| Some(import))
    }

    async fn send(&self, Ready { mut checkpoint, image, import }: Ready) -> Result<Tenant> {
        checkpoint.copy.removed.iter().for_each(|what| eprintln!("Sanitized {what}"));
        self.wanted.tolerance.accept(&checkpoint.copy.omissions)?;
        let Import { ref name, shards, history, jobs, .. } = *self.wanted;
        let client = self.client.retrying_for(PATIENCE);
        let shards = shard_count::choose(&client, shards, image.bytes()).await?;
        let import = match import {
            Some(import) => import,
            None => client.begin_import(&ImportTenant { name: name.clone(), shards }).await?,
        };
        checkpoint.import = Some(import.id);
        self.work.store(&checkpoint)?;

        let pieces = image.pieces();
        upload(&client, &import, &pieces, jobs.into(), self.work).await?;
        let finish = FinishImport {
            name: name.clone(),
            database: checkpoint.copy.database,
            shards,
            history_seconds: history,
            pieces: pieces.len() as u32,
            position: image.position(),
            postgres: checkpoint.copy.postgres,
        };
        client.finish_import(import.id, &finish).await
    }

    async fn abandon(&self) -> Result<()> {
        if let Some(id) = self.work.import() {
            // If this fails, the pieces go when the import's lease expires.
            self.client.cancel_import(id).await.ok();
        }
        self.work.forget()
    }
}
