//! `/v1/tenants/{tenant}/branches/{branch}/diff`, for clients that cannot run `pg_dump` themselves.
//!
//! The programs log in through a gateway as `app`, so they see what the branch's URL would.

use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use silt_api::{At, DiffQuery, Invocation, Schema, SchemaDiff};
use silt_base::{Context, Error, Result};
use silt_postgres::Binaries;
use silt_wire::protocol::control::{Login, Password};
use tokio::io::{AsyncRead, AsyncReadExt};
use utoipa_axum::routes;

use super::extract::{BranchName, OnBranch, Query, TenantName};
use super::{Reply, Routes, Shared};
use crate::branches::BranchPath;
use crate::cluster::hosts;

const TIMEOUT: Duration = Duration::from_secs(120);
/// For all the dumps of one side. 10,000 tables take about 5 MiB.
const SCHEMA_BYTES_MAX: u64 = 32 << 20;
const COMPLAINT_BYTES_MAX: u64 = 4096;
/// Gets the certificate of the cluster's authority. An operator's may not allow channel binding.
const SERVER_NAME: &str = "gateway.silt";

pub fn routes() -> Routes {
    Routes::new().routes(routes!(get_diff))
}

/// Compares a branch's schema with its parent's, or another's. It wakes both.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/diff", tag = "branches",
    params(TenantName, BranchName, DiffQuery), responses((status = OK, body = SchemaDiff)))]
async fn get_diff(
    State(controller): State<Shared>,
    on: OnBranch,
    Query(query): Query<DiffQuery>,
) -> Reply<SchemaDiff> {
    let place = controller.admission.admit_diff(on.tenant.facts.id)?;
    let parent = controller.branches.get(on.path()).await?.parent;
    let base = query.base.or(parent.map(|(_, name)| name));
    let base = base.ok_or_else(|| Error::invalid("this branch has no parent, so name a base"))?;
    let old = Side::open(&controller, &on, &base, query.base_at).await?;
    let new = Side::open(&controller, &on, on.path().name, query.at).await?;
    let dumps = tokio::time::timeout(TIMEOUT, async { tokio::try_join!(old.dump(), new.dump()) });
    let too_slow = |_| Error::unavailable("the dumps took too long, perhaps waiting for a lock");
    let (old, new) = dumps.await.map_err(too_slow)??;
    let compare = tokio::task::spawn_blocking(move || (old.diff(&new), place).0);
    let diff = compare.await.map_err(Error::internal)?;
    Ok(Json(SchemaDiff { same: diff.is_empty(), diff }))
}

/// How to reach one moment of one branch.
struct Side {
    label: String,
    binaries: Binaries,
    gateway: SocketAddr,
    uses_tls: bool,
    login: Login,
    password: Password,
    /// Percent-encoded.
    usual_database: String,
    bytes_left: AtomicU64,
}

impl Side {
    async fn open(controller: &Shared, on: &OnBranch, name: &str, at: Option<At>) -> Result<Self> {
        let (tenant, path) = (&on.tenant, BranchPath { tenant: &on.tenant, name });
        let branch = controller.branches.get(path).await?;
        on.call.caller.require_access(&branch)?;
        let lsn = match at {
            Some(_) => Some(controller.branches.resolve(path, at).await?.1.position),
            None => None,
        };
        // The address in URLs is for users, and may lead nowhere from here.
        let gateway =
            hosts::gateways(&controller.nodes.roster(), branch.id.0, None).into_iter().next();
        let no_gateway = || Error::unavailable("no gateway can be reached");
        let gateway = tokio::net::lookup_host(gateway.ok_or_else(no_gateway)?).await;
        let (role, tenant_name) = (Login::OWNER_ROLE, tenant.facts.name.clone());
        Ok(Self {
            label: at.map_or(path.to_string(), |at| format!("{path}@{at}")),
            binaries: Binaries::find(tenant.postgres())?,
            gateway: gateway.ok().and_then(|mut found| found.next()).ok_or_else(no_gateway)?,
            uses_tls: controller.node.tls().is_some(),
            login: Login { role: role.into(), tenant: tenant_name, branch: name.into(), at: lsn },
            password: controller.logins.password(&branch, role, lsn)?,
            usual_database: utf8_percent_encode(&tenant.database, NON_ALPHANUMERIC).to_string(),
            bytes_left: SCHEMA_BYTES_MAX.into(),
        })
    }

    async fn dump(&self) -> Result<Schema> {
        Schema::dump(self.label.clone(), |wanted| self.output_of(wanted)).await
    }

    async fn output_of(
        &self,
        Invocation { program, database, arguments }: Invocation,
    ) -> Result<String> {
        let database = database.as_ref().unwrap_or(&self.usual_database);
        let mut command = self.binaries.command(program);
        command.args(arguments).arg(format!("--dbname=postgresql:///{database}"));
        command.env_remove("LD_PRELOAD").stdout(Stdio::piped()).stderr(Stdio::piped()).envs([
            ("HOME", "/nonexistent"),
            ("PGHOST", SERVER_NAME),
            ("PGHOSTADDR", &self.gateway.ip().to_string()),
            ("PGPORT", &self.gateway.port().to_string()),
            ("PGSSLMODE", if self.uses_tls { "require" } else { "disable" }),
            // No certificate is verified, so without this an impostor could ask for the password.
            ("PGCHANNELBINDING", if self.uses_tls { "require" } else { "disable" }),
            ("PGUSER", &self.login.to_string()),
            ("PGPASSWORD", &self.password.0),
        ]);
        silt_sandbox::confine_client(&mut command, &self.binaries.path(".."))?;
        let mut child =
            tokio::process::Command::from(command).kill_on_drop(true).spawn().context(program)?;
        let (output, complaint) = tokio::try_join!(
            read_within(self.bytes_left.load(Relaxed), child.stdout.take()),
            read_within(COMPLAINT_BYTES_MAX, child.stderr.take())
        )?;
        self.bytes_left.fetch_sub(output.len() as u64, Relaxed);
        match child.wait().await?.success() {
            true => Ok(String::from_utf8_lossy(&output).into_owned()),
            false => Err(Error::unavailable(String::from_utf8_lossy(&complaint).trim())),
        }
    }
}

async fn read_within(limit: u64, pipe: Option<impl AsyncRead + Unpin>) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    pipe.expect("it is piped").take(limit + 1).read_to_end(&mut bytes).await?;
    match bytes.len() as u64 > limit {
        true => Err(Error::conflict("the dump is too large for a controller: use `silt diff`")),
        false => Ok(bytes),
    }
}
