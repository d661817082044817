//! The transactions that extend a lane, and the record of their outcomes.

use std::sync::Arc;

use rand::Rng;
use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{Error, Result};

use super::migrations;
use super::session::{COMPUTE_ID, Failure, Reach, Rows, Session, field};
use super::world::{Branch, Landmark, World};
use crate::record::*;

/// As many are prepared first.
const WRITES_PER_ROLLBACK: u32 = 40;
const MIGRATIONS_PER_ROLLBACK: u32 = 8;
/// Sizes count digests of 32 bytes. A large entry is stored out of line, on several pages.
const USUAL_SIZES: std::ops::Range<u32> = 1..8;
const LARGE_SIZE: u32 = 2000;
const WRITES_PER_LARGE_ONE: u32 = 200;

/// A session that extends one lane of one branch. After any error it must be dropped.
pub struct LaneWriter {
    session: Session,
    branch: Arc<Branch>,
    compute: ComputeId,
    lane: usize,
    tip: WriteId,
    /// The server has reported a statement up to its `COMMIT` as failed.
    is_refused: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Commit,
    TwoPhases,
    RollBack,
    ForbiddenCommit,
}

impl LaneWriter {
    /// Connects, releases the lane from any prepared transaction that was left, and audits.
    pub async fn open(world: &World, branch: &Arc<Branch>, lane: usize) -> Result<Self> {
        let connect = async {
            let session = Session::connect(world, &branch.url).await?;
            let greeting = format!(
                "set lock_timeout = '3s';
                 {COMPUTE_ID};
                 select gid from pg_prepared_xacts where gid like '{lane}-%'"
            );
            let rows = session.rows(&greeting).await?;
            for left in rows.iter().skip(1).flatten() {
                session.rows(&format!("rollback prepared '{left}'")).await?;
            }
            Ok((session, field(&rows, 0, 0)?))
        };
        let (session, compute) = world.attempt("connect", connect).await?;
        let mut writer =
            Self { session, branch: branch.clone(), compute, lane, tip: 0, is_refused: false };
        writer.audit(world).await?;
        Ok(writer)
    }

    pub async fn audit(&mut self, world: &World) -> Result<()> {
        let is_busy = self.branch.name == FIRST_BRANCH && self.lane != MIGRATING_LANE;
        let reach = if is_busy { Reach::Lanes } else { Reach::Everything };
        let source = Source::Writer(self.compute);
        let lanes = self.session.audit(world, self.branch.id, source, reach).await?;
        self.tip = lanes.get(self.lane).ok_or_else(|| Error::damaged("a lane is missing"))?.tip;
        Ok(())
    }

    /// Runs one transaction of uneven size, and records its outcome.
    pub async fn write(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        let ending = match random.random_range(0..WRITES_PER_ROLLBACK) {
            0 => Ending::RollBack,
            1 => Ending::TwoPhases,
            _ => Ending::Commit,
        };
        self.record(world, random, None, ending).await
    }

    /// A write that succeeds only if it is committed.
    pub async fn commit(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        self.record(world, random, None, Ending::Commit).await
    }

    /// A commit in a session whose password has been replaced. It must never take effect.
    pub async fn trespass(mut self, world: &World, random: &mut (impl Rng + Send)) {
        let start = now();
        if self.record(world, random, None, Ending::ForbiddenCommit).await.is_ok() {
            let (branch, way) = (self.branch.id, Trespass::OldSession);
            world.record(start, Operation::Trespass { branch, way, has_succeeded: true });
        }
    }

    /// A write that first changes the whole of `stock`. It is never prepared, since one that was
    /// left behind would lock every audit out.
    pub async fn migrate(&mut self, world: &World, random: &mut (impl Rng + Send)) -> Result<()> {
        assert_eq!(self.lane, MIGRATING_LANE);
        let is_undone = random.random_ratio(1, MIGRATIONS_PER_ROLLBACK);
        let ending = if is_undone { Ending::RollBack } else { Ending::Commit };
        let migration = migrations::any(world.bulk, random);
        self.record(world, random, Some(migration), ending).await
    }

    async fn record(
        &mut self,
        world: &World,
        random: &mut (impl Rng + Send),
        migration: Option<Migration>,
        ending: Ending,
    ) -> Result<()> {
        let id = random.random_range(1..i64::MAX as u64);
        let is_large = random.random_ratio(1, WRITES_PER_LARGE_ONE);
        let size = if is_large { LARGE_SIZE } else { random.random_range(USUAL_SIZES) };
        let (doing, start) = (if migration.is_some() { "migrate" } else { "commit" }, now());
        let result = world.attempt(doing, self.transact(id, size, migration, ending)).await;
        let outcome = match &result {
            _ if ending == Ending::RollBack => Outcome::RolledBack,
            Ok(landmark) => Outcome::Acknowledged(landmark.positions),
            Err(_) if ending == Ending::ForbiddenCommit => Outcome::Forbidden,
            Err(_) if self.is_refused => Outcome::Refused,
            Err(_) => Outcome::Unknown,
        };
        let Self { compute, lane, tip: parent, .. } = *self;
        let commit =
            Commit { branch: self.branch.id, compute, lane, id, parent, outcome, migration };
        world.record(start, Operation::Commit(commit));
        let landmark = result?;
        if ending != Ending::RollBack {
            self.tip = id;
            self.branch.remember(landmark);
        }
        Ok(())
    }

    async fn transact(
        &mut self,
        id: WriteId,
        size: u32,
        migration: Option<Migration>,
        ending: Ending,
    ) -> Result<Landmark> {
        const INSERTED: &str = "select pg_current_wal_insert_lsn()";
        const FLUSHED: &str = "select pg_current_wal_flush_lsn()";
        let Self { lane, tip, session, is_refused, .. } = self;
        let begin = format!("begin; {INSERTED}");
        let change = format!("select advance({lane}, {tip}, {id}, {size}); {INSERTED}");
        let (mut rows, body) = match migration {
            None => (Rows::new(), format!("{begin}; {change}")),
            Some(migration) => {
                let begun = session.rows(&begin).await?;
                migrations::run(session, migration, id).await?;
                (begun, change)
            }
        };
        rows.extend(match ending {
            Ending::Commit | Ending::ForbiddenCommit => {
                let answer = session.try_rows(&format!("{body}; commit; {FLUSHED}")).await;
                answer.map_err(|Failure { error, statement }| {
                    *is_refused = statement.is_some_and(|it| it <= body.split(';').count());
                    error
                })?
            }
            Ending::RollBack => session.rows(&format!("{body}; rollback; {FLUSHED}")).await?,
            Ending::TwoPhases => [
                session.rows(&format!("{body}; prepare transaction '{lane}-{id}'")).await?,
                session.rows(&format!("commit prepared '{lane}-{id}'")).await?,
                session.rows(FLUSHED).await?,
            ]
            .concat(),
        });
        let positions = Positions {
            begun: field(&rows, 0, 0)?,
            changed: field(&rows, 2, 0)?,
            committed: field(&rows, 3, 0)?,
        };
        let (block, clock) = (field(&rows, 1, 0)?, Timestamp(now()));
        Ok(Landmark { write: id, positions, block, clock })
    }
}
