//! Random histories that try to make the host's page cache serve a page from the wrong moment.
//!
//! In each round one branch is changed while its forks, and other branches, start and are compared
//! with a model. Between rounds a branch is rewound, or a node fails.

use std::fs;
use std::path::PathBuf;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use rand::prelude::*;
use silt_base::Lsn;
use silt_testkit::{Cluster, Session, files_under};

use super::page_cache::HOST;

/// One to a page.
const ROWS_MAX: usize = 500;
const ROUNDS: usize = 7;
const CHANGES_PER_ROUND: usize = 3;

/// The value of each row, by its id.
type Table = Vec<i64>;

#[derive(Clone, Default)]
struct State {
    table: Table,
    /// The same in the database `copy`. Each that is made has the same OID, and so reuses keys.
    copy: Option<Table>,
}

/// Its name has its place in the list.
struct Branch {
    parent: usize,
    /// Never empty. The last is its head.
    moments: Vec<(Lsn, State)>,
}

struct World<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    branches: Vec<Branch>,
    /// The cache's files at an earlier stop of the host.
    old_cache: Vec<(PathBuf, Vec<u8>)>,
}

fn name(branch: usize) -> String {
    if branch == 0 { "main".into() } else { format!("fork-{branch}") }
}

impl World<'_> {
    fn head(&self, branch: usize) -> State {
        self.branches[branch].moments.last().unwrap().1.clone()
    }

    async fn change(&mut self, branch: usize, session: &Session) {
        let State { mut table, mut copy } = self.head(branch);
        let (value, step) = (self.random.random_range(1..1 << 30), self.random.random_range(1..9));
        let rows = self.random.random_range(1..ROWS_MAX);
        match self.random.random_range(0..8) {
            0 => session.execute("VACUUM FULL t").await,
            1 => {
                session.execute("TRUNCATE t").await;
                table.clear();
            }
            2 | 3 => {
                session.execute(&format!("DELETE FROM t WHERE id >= {rows}")).await;
                session.execute("VACUUM t").await;
                table.truncate(rows);
            }
            _ => {}
        }
        let (first, end) = (table.len(), table.len().max(self.random.random_range(rows..ROWS_MAX)));
        let write = format!(
            "UPDATE t SET n = {value} WHERE id % {step} = 0;
            INSERT INTO t SELECT generate_series({first}, {end} - 1), {value}, repeat('x', 500)"
        );
        session.execute(&write).await;
        table.iter_mut().step_by(step).for_each(|it| *it = value);
        table.resize(end, value);
        if self.random.random_ratio(1, 4) {
            let source = session.value("SELECT current_database()").await;
            session.execute("DROP DATABASE IF EXISTS copy").await;
            session.execute(&format!("CREATE DATABASE copy OID 90000 TEMPLATE {source}")).await;
            copy = Some(table.clone());
        }
        let lsn = self.cluster.lsn(&format!("shop/{}", name(branch))).await;
        self.branches[branch].moments.push((lsn, State { table, copy }));
    }

    /// Sends each thing that is to be checked as soon as it exists, and goes on writing.
    async fn write_and_fork(&mut self, to_check: UnboundedSender<(String, State)>) {
        let newest = self.branches.len() - 1;
        let [any, other] = [(); 2].map(|()| self.random.random_range(0..=newest));
        let parent = *[0, newest, newest, any].choose(&mut self.random).unwrap();
        if other != parent {
            self.cluster.silt(&format!("compute stop shop/{}", name(other))).await;
            to_check.unbounded_send((name(other), self.head(other))).unwrap();
        }
        check(self.cluster, &name(parent), self.head(parent)).await;
        let session = self.cluster.connect(&format!("shop/{} --admin", name(parent))).await;
        for _ in 0..CHANGES_PER_ROUND {
            self.change(parent, &session).await;
            let (moments, from) = (&self.branches[parent].moments, name(parent));
            let past = moments.choose(&mut self.random).unwrap().clone();
            let at_past = format!("{from} --at {}", past.0);
            let (from, moment) = match self.random.random_range(0..5) {
                0 => {
                    to_check.unbounded_send((at_past, past.1)).unwrap();
                    continue;
                }
                1 | 2 => (at_past, past),
                _ => (from, moments.last().unwrap().clone()),
            };
            let fork = name(self.branches.len());
            self.cluster.silt(&format!("branch create shop/{fork} --from {from}")).await;
            to_check.unbounded_send((fork, moment.1.clone())).unwrap();
            self.branches.push(Branch { parent, moments: vec![moment] });
        }
    }

    /// Restores a branch that has a past, and resets another.
    async fn rewind(&mut self) {
        let all = 0..self.branches.len();
        let written = all.clone().filter(|it| self.branches[*it].moments.len() > 1);
        let restored = written.choose(&mut self.random).unwrap();
        let moments = &mut self.branches[restored].moments;
        moments.truncate(self.random.random_range(1..moments.len()));
        let lsn = moments.last().unwrap().0;
        self.cluster.silt(&format!("branch restore shop/{} --at {lsn}", name(restored))).await;
        check(self.cluster, &name(restored), self.head(restored)).await;

        let Some(reset) = all.skip(1).choose(&mut self.random) else { return };
        let (path, state) =
            (format!("shop/{}", name(reset)), self.head(self.branches[reset].parent));
        self.cluster.silt(&format!("branch reset {path}")).await;
        self.branches[reset].moments = vec![(self.cluster.lsn(&path).await, state.clone())];
        check(self.cluster, &name(reset), state).await;
    }

    /// Restarts the host on the files that it had at the last such restart, if `is_put_back`.
    async fn restart_on_old_files(&mut self, is_put_back: impl Fn(&PathBuf) -> bool) {
        self.cluster.silt(&format!("node stop {HOST}")).await;
        let files = files_under(&self.cluster.dir_of(HOST).join("page-cache")).into_iter();
        let files = files.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
        for (path, bytes) in std::mem::replace(&mut self.old_cache, files) {
            if is_put_back(&path) {
                fs::write(path, bytes).unwrap();
            }
        }
        self.cluster.start_node(HOST).await;
    }

    async fn disturb(&mut self, round: usize) {
        match round % 6 {
            0 => self.restart_on_old_files(|_| false).await,
            1 => self.cluster.kill_node("pageserver-1").await,
            2 => self.restart_on_old_files(|_| true).await,
            3 => {
                self.cluster.start_node("pageserver-1").await;
                self.cluster.kill_node("pageserver-2").await;
            }
            4 => self.restart_on_old_files(|path| path.extension().unwrap() == "index").await,
            _ => {
                self.cluster.start_node("pageserver-2").await;
                self.cluster.kill_node(HOST).await;
                self.cluster.start_node(HOST).await;
            }
        }
    }
}

async fn check(cluster: &Cluster, branch: &str, State { table, copy }: State) {
    let url = cluster.url(&format!("shop/{branch} --admin")).await;
    check_table(&url, branch, table).await;
    if let Some(copy) = copy {
        let mut url = reqwest::Url::parse(&url).unwrap();
        url.set_path("copy");
        check_table(url.as_str(), &format!("the copy in {branch}"), copy).await;
    }
}

/// Scattered lookups come first, since only they enter the read profile.
async fn check_table(url: &str, what: &str, table: Table) {
    let session = Session::connect(url).await;
    let ids = Vec::from_iter((0..ROWS_MAX / 3).map(|step| step * 217 % ROWS_MAX));
    let look_up = format!("SELECT (SELECT n FROM t WHERE id = it) FROM unnest(ARRAY{ids:?}) it");
    let found = ids.iter().map(|id| table.get(*id).map(i64::to_string).unwrap_or_default());
    assert!(session.rows(&look_up).await.into_iter().eq(found), "{what} has other rows");
    let all = table.iter().enumerate().map(|(id, n)| format!("{id}|{n}"));
    let scanned = session.rows("SELECT id, n FROM t ORDER BY id + 0").await;
    assert!(scanned.into_iter().eq(all), "a scan of {what} gives other rows");
}

async fn run(seed: u64, cache: &str) {
    let builder =
        Cluster::builder().setting("SILT_PAGE_CACHE", cache).setting("SILT_SHARED_BUFFERS", "2MiB");
    // Its launcher can hold on to a dropped database's statistics, which fails that OID's next drop.
    let builder = builder.setting("SILT_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = &builder.setting("SILT_SCRATCH_LIMIT", "16MiB").start().await;
    let create = "CREATE TABLE t (id int PRIMARY KEY, n int, padding text) WITH (fillfactor = 10)";
    cluster.create_tenant("shop").await.execute(create).await;
    let moments = vec![(cluster.lsn("shop/main").await, State::default())];
    let (random, branches) = (StdRng::seed_from_u64(seed), vec![Branch { parent: 0, moments }]);
    let mut world = World { cluster, random, branches, old_cache: Vec::new() };
    for round in 0..ROUNDS {
        if round > 0 {
            world.disturb(round - 1).await;
        }
        let (to_check, checks) = unbounded::<(String, State)>();
        let checks = checks.for_each_concurrent(None, |(branch, state)| async move {
            check(cluster, &branch, state).await;
        });
        tokio::join!(world.write_and_fork(to_check), checks);
        if round % 2 == 1 {
            world.rewind().await;
        }
    }
}

#[tokio::test]
async fn every_branch_shows_its_own_moment_through_a_cache_smaller_than_its_table() {
    run(1, "3MiB").await;
}

#[tokio::test]
async fn every_branch_shows_its_own_moment_through_a_cache_that_keeps_old_versions() {
    run(2, "128MiB").await;
}
