//! `silt tenant import`.

mod parts;

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use silt_api::{BeginImport, Client, FIRST_BRANCH, ImportTenant, Tenant};
use silt_base::{Context as _, Error, Result};
use silt_postgres::image::{self, Imported, Source};
use tokio::task::spawn_blocking;

use self::parts::Parts;
use super::arguments::seconds;
use crate::context::Context;
use crate::interruption::unless_interrupted;
use crate::progress::Progress;

/// An import rides out an outage of this length.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  silt tenant import shop --from postgresql://postgres@db.internal/shop
  silt tenant import shop --from /var/lib/postgresql/15/main

All databases and roles are imported. The source is only read; a server must allow a replication
connection. Unlogged tables arrive empty. Event triggers, grants on restricted functions, and
passwords are left behind, and each is named.

If it breaks off, run it again within a day: pages that have arrived and not changed are not sent again.")]
pub struct Import {
    /// The new tenant
    name: String,
    /// The URL of a running Postgres, or the data directory of a stopped one
    #[arg(long, value_name = "URL|DIRECTORY", required_unless_present = "discard")]
    from: Option<Source>,
    /// Delete what an import of this name has sent before it broke off
    #[arg(long, conflicts_with = "from")]
    discard: bool,
    /// The database that the tenant's URLs name [default: the source URL's, or the one with the
    /// most tables]
    #[arg(long)]
    database: Option<String>,
    /// How many page servers share its pages; Silt splits it into more if it is large [default: 1]
    #[arg(long)]
    shards: Option<u8>,
    /// How far back any moment can be read and forked [default: 7days]
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    history: Option<u64>,
    /// Where to keep the source's catalogs, small tables and WAL meanwhile [default: the temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
}

impl Import {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if self.discard {
            let import =
                client.begin_import(&BeginImport { name: self.name, postgres: None }).await?;
            client.discard_import(import.id).await?;
            return context
                .output
                .show(&import, format_args!("Discarded {} parts.", import.parts.len()));
        }
        client.check_name_is_free(&self.name).await?;
        let client = client.retrying_for(PATIENCE);
        // Made here, so that it is removed even if the thread that fills it is cut short.
        let parent = self.work_dir.clone().unwrap_or_else(std::env::temp_dir);
        let work = tempfile::Builder::new().prefix("silt-import-").tempdir_in(&parent);
        let work = work.context(parent.display())?;
        // Postgres may run as another user.
        std::fs::set_permissions(work.path(), Permissions::from_mode(0o711))?;

        let tenant = unless_interrupted(self.import(&client, work.path())).await?;
        let Tenant { name, database, .. } = &tenant;
        let text =
            format_args!("Imported {name}/{FIRST_BRANCH}. Its URLs name the database {database}.");
        context.output.show(&tenant, text)
    }

    async fn import(self, client: &Client, work: &Path) -> Result<Tenant> {
        let Self { name, from, database, shards, history, .. } = self;
        let from = from.ok_or_else(|| Error::invalid("--from is needed"))?;
        let (work, mut parts) = (work.to_owned(), Parts::new(client, &name));
        let copy = spawn_blocking(move || {
            let (mut copying, mut finishing) =
                (Progress::new("Copying"), Progress::new("Finishing"));
            let progress: (image::Progress, image::Progress) =
                (&mut |done, total| copying.report(done, total), &mut |done, total| {
                    finishing.report(done, total)
                });
            let imported = image::import(&from, database.as_deref(), &work, &mut parts, progress);
            let sent = imported.and_then(|it| Ok((parts.finish([&it.bulk, &it.rest])?, it)));
            sent.inspect_err(|_| parts.tell_how_to_resume())
        });
        let ((import, runs), imported) = copy.await.map_err(Error::internal)??;
        let Imported { version, position: lsn, database, removed, .. } = imported;
        removed.iter().for_each(|what| eprintln!("Sanitized {what}"));
        let (postgres, history_seconds) = (version.major, history);
        let request = ImportTenant { name, database, postgres, shards, history_seconds, lsn, runs };
        client.finish_import(import, &request).await
    }
}
