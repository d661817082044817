//! `silt tenant import`.

mod logical;
mod staging;

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use futures::stream;
use silt_api::{Client, CreateTenant, FIRST_BRANCH, ImageFrame, ImportTenant, Tenant};
use silt_base::{Context as _, Error, Result};
use silt_logical::Server;
use silt_postgres::image::{DirectoryImage, ImportReport, Source};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::arguments::seconds;
use crate::context::Context;
use crate::interruption::unless_interrupted;
use crate::progress::Progress;

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_AHEAD: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  silt tenant import shop --from postgresql://postgres@db.internal/shop
  silt tenant import shop --from /var/lib/postgresql/15/main
  silt tenant import shop --from postgresql://reader@db.internal/shop --masking masking.toml

The source is only read. Of a directory, or a server that allows a replication connection, the files
are copied: all databases and roles, with unlogged tables empty. Of any other server, one database
is copied over SQL, by a role that need only read. Event triggers, grants on restricted functions,
and passwords are left behind.")]
pub struct Import {
    /// The new tenant
    name: String,
    /// The URL of a running PostgreSQL 15 to 18, or the data directory of a stopped one
    #[arg(long, value_name = "URL|DIRECTORY")]
    from: Source,
    /// The database that the tenant's URLs name [default: the source URL's, or the one with the
    /// most tables]
    #[arg(long)]
    database: Option<String>,
    /// How many page servers share its pages; it cannot be changed later [default: 1]
    #[arg(long)]
    shards: Option<u8>,
    /// How far back any moment can be read and forked [default: 7days]
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    history: Option<u64>,
    /// Copy the source's files, and keep them here meanwhile [default: the temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
    #[command(flatten)]
    over_sql: logical::Options,
}

impl Import {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if !self.over_sql.refresh {
            client.check_name_is_free(&self.name).await?;
        }
        if let Some(source) = self.source_over_sql().await? {
            let Self { name, shards, history: history_seconds, over_sql, .. } = self;
            let wanted = CreateTenant { shards, history_seconds, ..CreateTenant::named(name) };
            return show(context, &Box::pin(over_sql.import(&client, source, wanted)).await?);
        }
        // Made here, so that it is removed even if the thread that fills it is cut short.
        let parent = self.work_dir.clone().unwrap_or_else(std::env::temp_dir);
        let work = tempfile::Builder::new().prefix("silt-import-").tempdir_in(&parent);
        let work = work.context(parent.display())?;
        // Postgres may run as another user.
        std::fs::set_permissions(work.path(), Permissions::from_mode(0o711))?;

        let tenant = unless_interrupted(self.import(&client, work.path())).await?;
        show(context, &tenant)
    }

    /// Chooses between the two kinds of import: `None` if the source's files are to be copied.
    async fn source_over_sql(&self) -> Result<Option<Server>> {
        let is_asked_for = self.over_sql.are_given();
        match &self.from {
            Source::Server(text) if is_asked_for || self.work_dir.is_none() => {
                let server = Server::of_user(text, self.database.as_deref())?;
                let gives_files = unless_interrupted(server.allows_base_backup());
                Ok((is_asked_for || !gives_files.await?).then(|| server.clone()))
            }
            _ if is_asked_for => {
                Err(Error::invalid("a copy over SQL needs a running server's URL"))
            }
            _ => Ok(None),
        }
    }

    async fn import(self, client: &Client, work: &Path) -> Result<Tenant> {
        let Self { name, from, database, shards, history, .. } = self;
        let work = work.to_owned();
        let copy = spawn_blocking(move || {
            let mut progress = Progress::new("Copying");
            let mut report = |done, total| progress.report(done, total);
            DirectoryImage::import(&from, database.as_deref(), &work, &mut report)
        });
        let (image, ImportReport { database, removed }) = copy.await.map_err(Error::internal)??;
        removed.iter().for_each(|what| eprintln!("Sanitized {what}"));

        let request = ImportTenant { name, database, shards, history_seconds: history };
        let body = || {
            let ((sender, mut chunks), image) =
                (mpsc::channel(CHUNKS_AHEAD), image.another_reader());
            spawn_blocking(move || {
                if let Err(error) = encode(image, &sender) {
                    sender.blocking_send(Err(error)).ok();
                }
            });
            stream::poll_fn(move |waker| chunks.poll_recv(waker))
        };
        client.import_tenant(&request, body).await
    }
}

fn show(context: &Context, tenant: &Tenant) -> Result<()> {
    let Tenant { name, database, .. } = tenant;
    let text =
        format_args!("Imported {name}/{FIRST_BRANCH}. Its URLs name the database {database}.");
    context.output.show(tenant, text)
}

/// Stops quietly when the request has ended, since that has its own error.
fn encode(image: DirectoryImage, sender: &mpsc::Sender<Result<Vec<u8>>>) -> Result<()> {
    let (position, total) = (image.position(), image.bytes());
    let (mut progress, mut done, mut chunk) = (Progress::new("Uploading"), 0, Vec::new());
    for entry in image {
        let (key, value) = entry?;
        done += value.len() as u64;
        ImageFrame::Entry(key, value).encode(&mut chunk);
        if chunk.len() >= CHUNK_BYTES {
            if sender.blocking_send(Ok(std::mem::take(&mut chunk))).is_err() {
                return Ok(());
            }
            progress.report(done, total);
        }
    }
    ImageFrame::End { position }.encode(&mut chunk);
    if sender.blocking_send(Ok(chunk)).is_ok() {
        progress.report(total, total);
    }
    Ok(())
}
