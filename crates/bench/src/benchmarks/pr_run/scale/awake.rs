//! Computes that stay awake, each with one session that counts its own commits in a table.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::CreateTenant;
use silt_base::{Context, Error, Result};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::harness::{Branch, Cluster, Outage, Session, until_back, within};

const STARTS_AT_ONCE: usize = 16;
const COMMIT_INTERVAL: Duration = Duration::from_secs(5);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const COUNT: &str = "update counter set commits = commits + 1 returning commits";

pub struct Awake {
    stop: CancellationToken,
    sessions: JoinSet<Result<Vec<Outage>>>,
}

impl Awake {
    /// Each is the first branch of a tenant of its own.
    pub async fn start(cluster: &Cluster, count: usize) -> Result<Self> {
        let open = async |number: usize| {
            let branch = cluster.create_tenant(CreateTenant::named(number.to_string())).await?;
            let session = branch.connect().await?;
            session.text("create table counter as select 0 commits").await?;
            Ok::<_, Error>((branch, session))
        };
        let mut opened = stream::iter(0..count).map(open).buffer_unordered(STARTS_AT_ONCE);
        let (stop, mut sessions) = (CancellationToken::new(), JoinSet::new());
        while let Some((branch, session)) = opened.try_next().await? {
            sessions.spawn(keep_counting(branch, session, stop.clone()));
        }
        Ok(Self { stop, sessions })
    }

    /// Fails if a commit was lost, or a session could not be opened again.
    pub async fn stop(mut self) -> Result<Vec<Outage>> {
        self.stop.cancel();
        let mut outages = Vec::new();
        while let Some(ended) = self.sessions.join_next().await {
            outages.extend(ended.map_err(Error::internal)??);
        }
        Ok(outages)
    }
}

async fn keep_counting(
    branch: Branch,
    mut session: Session,
    stop: CancellationToken,
) -> Result<Vec<Outage>> {
    let (mut commits, mut outages) = (0, Vec::new());
    let mut pause = COMMIT_INTERVAL.mul_f64(rand::random());
    while stop.run_until_cancelled(sleep(pause)).await.is_some() {
        let began = Instant::now();
        let (found, allowed) = match within(COMMIT_TIMEOUT, session.number(COUNT)).await {
            Ok(found) => (found, commits + 1..=commits + 1),
            Err(cause) => {
                let found;
                drop(session);
                (session, found) = until_back(|| resume(&branch)).await.context(&branch.tenant)?;
                outages.push(Outage { began, ended: Instant::now(), cause });
                (found, commits..=commits + 1)
            }
        };
        if !allowed.contains(&found) {
            let tenant = &branch.tenant;
            return Err(Error::damaged(format_args!("{tenant} counts {found}, not {allowed:?}")));
        }
        (commits, pause) = (found, COMMIT_INTERVAL);
    }
    Ok(outages)
}

/// The lock waits for the transaction of the session before, if that is still open.
async fn resume(branch: &Branch) -> Result<(Session, u64)> {
    let session = branch.connect().await?;
    let commits = session.number("select commits from counter for update").await?;
    Ok((session, commits))
}
