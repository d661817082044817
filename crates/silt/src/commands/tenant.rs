//! `silt tenant`.

use std::time::Duration;

use serde_json::json;
use silt_api::{CreateTenant, FIRST_BRANCH, Tenant, UndeleteTenant, UpdateTenant};
use silt_base::{PostgresVersion, Result, parse_size};

use super::arguments::seconds;
use super::deleted::{deleted_table, show_deletion};
use super::export::Export;
use super::import::Import;
use super::sanitize::Sanitize;
use super::warm::{Warm, residency_table};
use crate::context::Context;
use crate::output::{table, time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an empty database, with the branch `main`
    Create {
        /// Up to 63 small letters, digits, hyphens and underscores
        name: String,
        /// How many page servers share its pages; it cannot be changed later [default: 1]
        #[arg(long)]
        shards: Option<u8>,
        /// How far back any moment can be read and forked [default: 7days]
        #[arg(long, value_name = "DURATION", value_parser = seconds)]
        history: Option<u64>,
        /// The major version, from 15 to 18; it cannot be changed later [default: the cluster's]
        #[arg(long, value_name = "VERSION")]
        postgres: Option<PostgresVersion>,
        /// Sort text by this locale, such as en-US [default: by code point, as C.UTF-8 does]
        #[arg(long, value_name = "LOCALE")]
        icu_locale: Option<String>,
    },
    /// Make a tenant of a copy of your own Postgres
    Import(Import),
    /// Write a branch out as a data directory that plain Postgres starts from
    Export(Export),
    /// Close the ways to a superuser, and remove the secrets, that an earlier release left in a tenant
    Sanitize(Sanitize),
    /// List tenants
    List {
        /// Only names that start with this
        #[arg(default_value = "", hide_default_value = true)]
        prefix: String,
        /// Show instead the deleted tenants that can be undeleted
        #[arg(long)]
        deleted: bool,
    },
    /// Show a tenant, what it keeps in object storage, and how much of that is on page servers' disks
    Show { name: String },
    /// Download a tenant to page servers' disks, so that even its first run is fast
    Warm(Warm),
    /// Change a tenant's settings
    Update {
        name: String,
        #[command(flatten)]
        settings: Settings,
    },
    /// Delete a tenant with all its branches, even protected ones; it can be undeleted for a day
    Delete {
        name: String,
        /// Delete it for good, at once
        #[arg(long)]
        purge: bool,
        /// Purge one that was deleted before, as `silt tenant list --deleted` shows it
        #[arg(long, requires = "purge")]
        id: Option<String>,
    },
    /// Bring back a deleted tenant, with its branches, history, URLs and tokens
    Undelete {
        name: String,
        /// Which one, as `silt tenant list --deleted` shows it [default: the last of this name]
        #[arg(long)]
        id: Option<String>,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Settings {
    /// How far back any moment can be read and forked
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    history: Option<u64>,
    /// How long the tenant, or a branch that is worth keeping, can be undeleted; a day at first
    #[arg(long, value_name = "DURATION", value_parser = seconds)]
    undelete_window: Option<u64>,
    /// The most branches, those that can be undeleted included; 10000 at first
    #[arg(long, value_name = "COUNT")]
    branches_max: Option<u64>,
    /// The most bytes in object storage, beyond which writers stop; 16TiB at first
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    storage_max: Option<u64>,
    /// Whether `app` is a superuser in new forks, confined only by the sandbox; false at first
    #[arg(long, value_name = "BOOL")]
    fork_superuser: Option<bool>,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, output) = (context.client()?, context.output);
        match self {
            Self::Create { name, shards, history, postgres, icu_locale } => {
                let request =
                    CreateTenant { name, shards, history_seconds: history, postgres, icu_locale };
                let tenant = client.create_tenant(&request).await?;
                output.show(&tenant, format_args!("Created {}/{FIRST_BRANCH}.", tenant.name))
            }
            Self::Import(import) => import.run(context).await,
            Self::Export(export) => export.run(context).await,
            Self::Sanitize(sanitize) => sanitize.run(context).await,
            Self::Warm(warm) => warm.run(context).await,
            Self::List { prefix, deleted: true } => {
                let deleted = client.deleted_tenants(&prefix).await?;
                output.show(&json!({ "tenants": deleted }), deleted_table(&deleted))
            }
            Self::List { prefix, deleted: false } => {
                let tenants = client.all_tenants(&prefix).await?;
                output.show(&json!({ "tenants": tenants }), listing(&tenants))
            }
            Self::Show { name } => {
                let (tenant, storage, residency) = tokio::try_join!(
                    client.tenant(&name),
                    client.storage(&name),
                    client.residency(&name)
                )?;
                let both = json!({ "tenant": tenant, "storage": storage, "residency": residency });
                let (bytes, objects) = (storage.bytes, storage.objects);
                let (text, copies) = (listing(&[tenant]), residency_table(&residency));
                output.show(
                    &both,
                    format_args!("{text}\n\n{bytes} bytes in {objects} objects\n\n{copies}"),
                )
            }
            Self::Update { name, settings } => {
                let request = UpdateTenant {
                    history_seconds: settings.history,
                    undelete_seconds: settings.undelete_window,
                    branches_max: settings.branches_max,
                    storage_bytes_max: settings.storage_max,
                    fork_superuser: settings.fork_superuser,
                    ..Default::default()
                };
                let tenant = client.update_tenant(&name, &request).await?;
                output.show(&tenant, listing(std::slice::from_ref(&tenant)))
            }
            Self::Delete { name, purge, id } => {
                let outcome = match id {
                    Some(id) => client.purge_deleted_tenant(&name, &id).await,
                    None => client.remove_tenant(&name, purge).await,
                };
                show_deletion(output, "tenant", &name, outcome?)
            }
            Self::Undelete { name, id } => {
                let tenant = client.undelete_tenant(&name, &UndeleteTenant { id }).await?;
                output.show(&tenant, format_args!("Brought back {name}."))
            }
        }
    }
}

fn listing(tenants: &[Tenant]) -> String {
    let rows = tenants.iter().map(|tenant| {
        let span = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
        [
            tenant.name.clone(),
            tenant.shards.to_string(),
            span(tenant.history_seconds),
            time(tenant.created_at),
            span(tenant.undelete_seconds),
            tenant.branches_max.to_string(),
            format!("{}MiB", tenant.storage_bytes_max >> 20),
            tenant.postgres.to_string(),
        ]
    });
    let headings = [
        "NAME",
        "SHARDS",
        "HISTORY",
        "CREATED",
        "UNDELETE",
        "BRANCHES MAX",
        "STORAGE MAX",
        "POSTGRES",
    ];
    let warnings =
        tenants.iter().filter(|tenant| tenant.needs_sanitizing).map(|Tenant { name, .. }| {
            format!(
                "\nwarning: an earlier release left {name} unsafe; run `silt tenant sanitize {name}`"
            )
        });
    table(headings, rows) + &warnings.collect::<String>()
}
