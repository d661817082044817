//! `silt postgres`: the major versions of Postgres, here and on the cluster's compute hosts.

use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use serde_json::json;
use silt_api::{Node, NodeState};
use silt_base::{Context as _, Error, MajorVersion, NodeName, Result};
use silt_postgres::{Binaries, Version};

use crate::context::Context;
use crate::output::table;

/// The list is of use without a cluster, so it does not wait long for one.
const CLUSTER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the versions that Silt can run, which this machine has, and which compute hosts do
    List,
    /// Download versions that this machine lacks; a running cluster finds them by itself
    ///
    /// Every compute host that is to run a version needs it, and so do the controllers. Prefer your
    /// distribution's or PGDG's packages where there are any: they have ICU, and get updates.
    Install {
        /// Such as 17 [default: the newest]
        #[arg(value_name = "VERSION")]
        versions: Vec<MajorVersion>,
    },
}

#[derive(Serialize)]
struct Listed {
    version: MajorVersion,
    /// Such as `17.4`, if this machine has the version.
    release: Option<String>,
    directory: Option<PathBuf>,
    /// The compute hosts that have it, unless no cluster answered.
    hosts: Option<Vec<NodeName>>,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::List => list(context).await,
            Self::Install { versions } => install(context, versions).await,
        }
    }
}

async fn list(context: &Context) -> Result<()> {
    let nodes = tokio::time::timeout(CLUSTER_PATIENCE, async { context.client()?.nodes().await });
    let (nodes, installed) = (nodes.await.ok().and_then(Result::ok), Binaries::installed()?);
    let describe = |version: Version| {
        let binaries = installed.iter().find(|binaries| binaries.version() == version);
        Listed::new(version, binaries, nodes.as_deref())
    };
    let listed = Version::ALL.into_iter().map(describe).collect::<Result<Vec<_>>>()?;
    let rows = listed.iter().map(|Listed { version, release, directory, hosts }| {
        let names = hosts.iter().flatten().map(NodeName::as_str);
        [
            version.to_string(),
            release.clone().unwrap_or("not installed".into()),
            directory.as_ref().map_or("-".into(), |path| path.display().to_string()),
            Some(Vec::from_iter(names).join(",")).filter(|it| !it.is_empty()).unwrap_or("-".into()),
        ]
    });
    let text = table(["VERSION", "THIS MACHINE", "DIRECTORY", "COMPUTE HOSTS"], rows);
    context.output.show(&json!({ "versions": listed }), text)
}

async fn install(context: &Context, majors: Vec<MajorVersion>) -> Result<()> {
    let mut versions = majors.into_iter().map(Version::of).collect::<Result<Vec<_>>>()?;
    if versions.is_empty() {
        versions.extend(Version::ALL.last());
    }
    let (mut listed, mut lines) = (Vec::new(), Vec::new());
    for version in versions {
        let (binaries, state) = match Binaries::find(version.major) {
            Ok(binaries) => (binaries, "was already"),
            Err(_) => {
                let install = tokio::task::spawn_blocking(move || silt_postgres::install(version));
                (install.await.map_err(Error::internal)??, "is now")
            }
        };
        lines.push(format!("{version} {state} in {}", binaries.directory().display()));
        // It is not found there while `SILT_POSTGRES_BIN` is set, and the error then says so.
        let found = Binaries::find(version.major).context(lines.join("\n"))?;
        listed.push(Listed::new(version, Some(&found), None)?);
    }
    context.output.show(&json!({ "versions": listed }), lines.join("\n"))
}

impl Listed {
    fn new(version: Version, binaries: Option<&Binaries>, nodes: Option<&[Node]>) -> Result<Self> {
        let minor = binaries.map(Binaries::minor_version).transpose()?;
        let has_it =
            |node: &&Node| node.state != NodeState::Down && node.postgres.contains(&version.major);
        Ok(Self {
            version: version.major,
            release: minor.map(|minor| format!("{}.{minor}", version.major)),
            directory: binaries.map(|binaries| binaries.directory().into()),
            hosts: nodes.map(|nodes| nodes.iter().filter(has_it).map(|node| node.name).collect()),
        })
    }
}
