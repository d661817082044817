//! `silt tenant import`.

mod logical;
mod omissions;
mod physical;
mod shard_count;
mod staging;
mod stash;
mod upload;
mod work_directory;

use std::path::PathBuf;

use silt_api::{CreateTenant, FIRST_BRANCH, Tenant};
use silt_base::{Error, Result};
use silt_logical::Server;
use silt_postgres::image::Source;

use self::omissions::Tolerance;
use super::arguments::seconds;
use crate::context::Context;
use crate::interruption::unless_interrupted;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  silt tenant import shop --from postgresql://postgres@db.internal/shop
  silt tenant import shop --from /var/lib/postgresql/15/main
  silt tenant import shop --from postgresql://reader@db.internal/shop --masking masking.toml

The source is only read. Of a directory, or a server that allows a replication connection, the files
are copied: all databases and roles. They have the rows of unlogged tables only if the directory was
stopped cleanly. Of any other server, one database is copied over SQL, by a role that need only
read. The server's settings that change answers, such as its time zone, come along. Event triggers,
grants on restricted functions, and passwords are left behind. A running server's large tables go
straight to the cluster, so this machine needs no room for them. If an import of files breaks off
after the source has been read, the same command resumes it.")]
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
    /// How many page servers share its pages; it cannot be changed later [default: 1, doubled
    /// until each has at most 256 GB, up to 16 and the number of page servers]
    #[arg(long)]
    shards: Option<u8>,
    /// How far back any moment can be read and forked [default: 7days]
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    history: Option<u64>,
    /// Copy the source's files, and keep its catalogs, small tables and WAL here meanwhile [default:
    /// the temporary directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: Option<PathBuf>,
    /// The postgresql.conf of a data directory [default: the one with which it last ran]
    #[arg(long, value_name = "FILE")]
    config_file: Option<PathBuf>,
    #[command(flatten)]
    tolerance: Tolerance,
    /// How many pieces of the files to upload side by side; each takes up to 40 MB of memory
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
    #[command(flatten)]
    over_sql: logical::Options,
}

impl Import {
    pub async fn run(self, context: &Context) -> Result<()> {
        if self.config_file.is_some() && matches!(self.from, Source::Server(_)) {
            return Err(Error::invalid(
                "--config-file is for a directory: a running server tells its settings",
            ));
        }
        let client = context.client()?;
        if !self.over_sql.refresh {
            client.check_name_is_free(&self.name).await?;
        }
        if let Some(source) = self.source_over_sql().await? {
            let Self { name, shards, history: history_seconds, over_sql, tolerance, .. } = self;
            let wanted = CreateTenant { shards, history_seconds, ..CreateTenant::named(name) };
            let import = over_sql.import(&client, source, wanted, tolerance);
            return show(context, &Box::pin(import).await?);
        }
        show(context, &physical::import(&self, &client).await?)
    }

    /// Chooses between the two kinds of import: `None` if the source's files are to be copied.
    async fn source_over_sql(&self) -> Result<Option<Server>> {
        let is_asked_for = self.over_sql.are_given();
        match &self.from {
            Source::Server(text) if is_asked_for || self.work_dir.is_none() => {
                let choose = async {
                    let server = Server::of_user(text, self.database.as_deref()).await?;
                    Ok((is_asked_for || !server.allows_base_backup().await?).then_some(server))
                };
                unless_interrupted(choose).await
            }
            _ if is_asked_for => {
                Err(Error::invalid("a copy over SQL needs a running server's URL"))
            }
            _ => Ok(None),
        }
    }
}

fn show(context: &Context, tenant: &Tenant) -> Result<()> {
    let Tenant { name, database, .. } = tenant;
    let text =
        format_args!("Imported {name}/{FIRST_BRANCH}. Its URLs name the database {database}.");
    context.output.show(tenant, text)
}
