//! Carries out a rehearsed plan, with many sessions side by side.

use std::collections::{HashSet, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use silt_base::{Context, Error, Result};
use tokio::sync::{Semaphore, watch};
use tokio_postgres::error::SqlState;
use tokio_util::task::AbortOnDropHandle;

use crate::catalog::{Kind, Relation};
use crate::connection::Session;
use crate::plan::{Omission, Plan};
use crate::reader::Reader;
use crate::rehearsal::{PIPELINE, Target};
use crate::rows::Range;
use crate::step::{Phase, Step};
use crate::{late_indexes, printable};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// A commit that writes WAL and leaves nothing. Once it is saved, so is every commit before it.
const SAVE: &str =
    "SET synchronous_commit = on; SELECT pg_catalog.lo_unlink(pg_catalog.lo_create(0))";

/// A session on each side.
struct Worker {
    source: tokio::sync::Mutex<Reader>,
    target: Session,
}

/// No session is ever opened again, so a compute that restarts and loses commits fails the load.
struct Workers {
    idle: Mutex<Vec<Arc<Worker>>>,
    count: usize,
    turns: Semaphore,
    bytes_done: Arc<AtomicU64>,
}

impl Workers {
    async fn with<F>(&self, work: impl FnOnce(Arc<Worker>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let _turn = self.turns.acquire().await.map_err(Error::internal)?;
        let worker = self.idle.lock().pop().expect("there is one for each turn");
        let outcome = work(worker.clone()).await;
        self.idle.lock().push(worker);
        outcome
    }

    async fn run(&self, what: &str, sql: &str) -> Result<()> {
        let run = self.with(async |worker| {
            loop {
                match worker.target.client.batch_execute(sql).await {
                    // Two foreign keys may lock the same tables in opposite orders. One gets through.
                    Err(error) if error.code() == Some(&SqlState::T_R_DEADLOCK_DETECTED) => {}
                    outcome => return outcome.map_err(|it| worker.target.failure(it)),
                }
            }
        });
        run.await.context(printable(what))
    }

    async fn side_by_side(&self, steps: &[Step]) -> Result<()> {
        all(steps.iter().map(|step| self.run(&step.what, &step.sql))).await
    }

    /// One table gets half of the workers, since its writers take turns to extend its file. They
    /// stay with it, so the largest, which comes first, is soon ready for its indexes.
    async fn copy(&self, ranges: Vec<Range>) -> Result<()> {
        let lanes = ranges.len().min(self.count.div_ceil(2));
        let ranges = &Mutex::new(ranges.into_iter());
        let next = || ranges.lock().next();
        let lane = async |worker: Arc<Worker>| {
            while let Some(range) = next() {
                let (worker, done) = (worker.clone(), self.bytes_done.clone());
                let copy = async move {
                    let source = &mut worker.source.lock().await;
                    range.copy(source, &worker.target, &done).await
                };
                AbortOnDropHandle::new(tokio::spawn(copy)).await.map_err(Error::internal)??;
            }
            Ok(())
        };
        all((0..lanes).map(|_| self.with(&lane))).await
    }
}

impl Plan {
    /// The size of the source's tables and indexes, as of their last vacuum or analysis.
    pub async fn source_bytes(&self) -> Result<u64> {
        #[derive(serde::Deserialize)]
        struct Size {
            bytes: u64,
        }
        let query =
            "SELECT sum(greatest(relpages, 0)) * current_setting('block_size')::int AS bytes
                     FROM pg_class";
        self.snapshot.session.row(query).await.map(|Size { bytes }| bytes)
    }

    /// Returns once all is saved, with the generated columns that have come out wrong.
    /// `progress` hears how many of the tables' bytes are copied, and of how many.
    pub async fn load(
        &self,
        target: &Target,
        sessions: NonZeroUsize,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Omission>> {
        if let Some(why) = self.database.create(&target.app).await? {
            return Err(Error::invalid(why));
        }
        self.open_custom_settings(target).await?;
        target.run_as_admin(&self.vouched).await?;
        target.free_name_of_superuser().await?;
        // The source's settings may keep later sessions from writing.
        self.record_exposure(&target.app).await?;
        let connect = async |_| {
            let both = tokio::try_join!(self.snapshot.another_session(), target.session());
            both.map(|(source, target)| Arc::new(Worker { source: source.into(), target }))
        };
        let idle = try_join_all((0..sessions.get()).map(connect));
        let (session, idle, tables) =
            tokio::try_join!(target.session(), idle, self.ranges(sessions.get()))?;
        let (count, turns) = (idle.len(), Semaphore::new(idle.len()));
        let workers = &Workers { idle: Mutex::new(idle), count, turns, bytes_done: Arc::default() };
        in_order(&session, self.steps_of(Phase::BeforeRows)).await?;

        let total = tables.iter().flat_map(|(_, ranges)| ranges).map(|it| it.bytes).sum();
        let report = async {
            loop {
                progress(workers.bytes_done.load(Relaxed), total);
                tokio::time::sleep(PROGRESS_INTERVAL).await;
            }
        };
        let differences = Mutex::default();
        tokio::select! {
            outcome = self.fill(&session, workers, tables, &differences) => outcome?,
            () = report => {}
        }
        progress(total, total);
        self.finish(target, &session, workers).await.and(Ok(differences.into_inner()))
    }

    /// All that reads the source. A table gets its indexes as soon as it has its rows.
    async fn fill(
        &self,
        session: &Session,
        workers: &Workers,
        mut tables: Vec<(&Relation, Vec<Range>)>,
        differences: &Mutex<Vec<Omission>>,
    ) -> Result<()> {
        let source = &self.snapshot.session;
        let readers = &AtomicU64::new(tables.len() as u64 + 1);
        // The source's migrations and vacuums need not wait for our indexes.
        let leave = async || match readers.fetch_sub(1, Relaxed) {
            1 => self.snapshot.check_labels_unchanged().await.and(source.end().await),
            _ => Ok(()),
        };
        // A table whose functions may read others waits for the plain ones, and for its elders.
        tables.sort_by_key(|(table, _)| table.may_look_up.then_some(table.oid));
        let filled = &watch::Sender::new(0);
        let tables = all(tables.into_iter().enumerate().map(async |(place, (table, ranges))| {
            if table.may_look_up {
                filled
                    .subscribe()
                    .wait_for(|count| *count >= place)
                    .await
                    .map(drop)
                    .map_err(Error::internal)?;
            }
            let copied = workers.copy(ranges).await;
            copied.context(format_args!("copying {}", printable(&table.name)))?;
            filled.send_modify(|count| *count += 1);
            if !table.computed.is_empty() && self.is_comparable(table) {
                let compare = workers.with(async |worker| {
                    let source = &mut worker.source.lock().await;
                    let found = self.differing_columns(table, source, &worker.target).await?;
                    differences.lock().extend(found);
                    Ok(())
                });
                compare.await.context(format_args!("comparing {}", printable(&table.name)))?;
            }
            leave().await?;
            // Or every fork would set the same hint bits, and vacuum the same table.
            workers.run(&table.name, &format!("VACUUM (FREEZE) {}", table.name)).await?;
            workers.side_by_side(self.steps_of(Phase::Index(table.oid))).await?;
            for step in self.steps_of(Phase::Constraint(table.oid)) {
                workers.run(&step.what, &step.sql).await?;
            }
            Ok(())
        }));
        let others = async {
            self.copy_sequences(session).await?;
            for object in &self.large_objects {
                let copied = object.copy(source, session).await;
                copied.context(format_args!("copying large object {}", object.oid))?;
            }
            leave().await
        };
        tokio::try_join!(tables, others)?;
        let computing = self
            .snapshot
            .relations
            .iter()
            .filter(|it| it.kind == Kind::Table && !it.computed.is_empty());
        for table in computing.filter(|it| !self.is_comparable(it)) {
            let found = self.outdated_columns(table, session).await;
            let found = found.context(format_args!("checking {}", printable(&table.name)))?;
            differences.lock().extend(found);
        }
        Ok(())
    }

    /// Sequences ignore snapshots, so these values are at least those that the rows were given.
    async fn copy_sequences(&self, target: &Session) -> Result<()> {
        #[derive(Deserialize)]
        struct State {
            last_value: i64,
            is_called: bool,
        }
        let source = &self.snapshot.session;
        let copy = async |sequence @ Relation { name, oid, .. }: &Relation| {
            let read =
                format!("SELECT last_value, is_called FROM {name} WHERE tableoid = {oid}::oid");
            let State { last_value, is_called } =
                source.rows(&read).await?.pop().ok_or_else(|| sequence.renamed())?;
            let name = escape_literal(name);
            target.run(&format!("SELECT setval({name}, {last_value}, {is_called})")).await
        };
        let sequences = self.snapshot.relations.iter().filter(|it| it.kind == Kind::Sequence);
        stream::iter(sequences).map(copy).buffered(PIPELINE).try_collect().await
    }

    async fn finish(&self, target: &Target, session: &Session, workers: &Workers) -> Result<()> {
        let relations = &self.snapshot.relations;
        let filled = relations.iter().filter(|it| it.kind == Kind::Table).map(|it| it.oid);
        let filled = HashSet::<_>::from_iter(filled);
        let is_left = |step: &&Step| match step.phase {
            Phase::Constraint(table) | Phase::Index(table) => !filled.contains(&table),
            phase => phase == Phase::AfterIndexes,
        };
        let left = Vec::from_iter(self.steps.iter().filter(is_left));
        for steps in left.chunk_by(|one, next| !one.is_late_index && !next.is_late_index) {
            match steps {
                [index] if index.is_late_index => self.build_late(target, session, index).await?,
                _ => in_order(session, steps.iter().copied()).await?,
            }
        }
        workers.side_by_side(self.steps_of(Phase::ForeignKeys)).await?;
        in_order(session, self.masking.iter().flat_map(|it| &it.sequence_steps)).await?;
        let is_next = |step: &&Step| (Phase::AfterKeys..Phase::Settings).contains(&step.phase);
        in_order(session, self.steps.iter().filter(is_next)).await?;
        let enter = &self.snapshot.environment.for_loading();
        let analysis = |it: &Relation| format!("{enter}{}", late_indexes::analyze(&it.name));
        let tables = relations.iter().filter(|it| it.is_table() && it.root == it.oid);
        all(tables.map(async |it| workers.run(&it.name, &analysis(it)).await)).await?;
        in_order(session, self.steps_of(Phase::Settings)).await?;
        self.close_custom_settings(target).await?;

        // From here on only `session` can act as every owner.
        let loader = self.snapshot.roles.demote(target, session).await?;
        in_order(session, self.steps_of(Phase::Grants)).await?;
        refresh(session, self.steps_of(Phase::Views)).await?;
        for view in relations.iter().filter(|it| it.kind == Kind::MaterializedView) {
            session.run(&analysis(view)).await.context(printable(&view.name))?;
        }
        target.finish_roles(session, loader).await?;
        session.run(SAVE).await
    }
}

/// A view waits for those that it reads, which no catalog tells if it does so through a function.
async fn refresh(session: &Session, views: &[Step]) -> Result<()> {
    let (mut queue, mut put_off) = (VecDeque::from_iter(views), 0);
    while let Some(view) = queue.pop_front() {
        let Err(error) = session.client.batch_execute(&view.sql).await else {
            put_off = 0;
            continue;
        };
        if error.code() != Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
            || put_off == queue.len()
        {
            return Err(session.failure(error)).context(printable(&view.what));
        }
        put_off += 1;
        queue.push_back(view);
    }
    Ok(())
}

async fn in_order(session: &Session, steps: impl IntoIterator<Item = &Step>) -> Result<()> {
    let run = async |step: &Step| session.run(&step.sql).await.context(printable(&step.what));
    stream::iter(steps).map(run).buffered(PIPELINE).try_collect().await
}

/// Unlike `try_join_all`, it ends at the first failure however many there are.
async fn all(work: impl Iterator<Item = impl Future<Output = Result<()>>>) -> Result<()> {
    stream::FuturesUnordered::from_iter(work).try_collect().await
}
