//! Opens a release's directory, and compares what it shows with what that release answered.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use serde::Deserialize;
use silt_testkit::{Builder, Cluster, Session, repository_file};

pub const FIRST_RELEASE: &str = "e8872cd";
pub const TENANTS: [&str; 3] = ["shop", "wide", "idle"];
const PLANS: [&str; 2] = [
    "SET enable_seqscan = on; SET enable_indexscan = off; SET enable_bitmapscan = off",
    "SET enable_seqscan = off; SET enable_indexscan = on; SET enable_bitmapscan = on",
];

/// For each database, the answer to each question.
pub type State = BTreeMap<String, Vec<String>>;

#[derive(Deserialize)]
pub struct Answers {
    /// Where the release listened.
    address: String,
    /// In seconds since 1970.
    pub recorded_at: u64,
    questions: Vec<String>,
    pub heads: BTreeMap<String, State>,
    pub urls: BTreeMap<String, String>,
    pub moments: Vec<Moment>,
    /// Of `shop/deleted`, if the release could undelete.
    pub deleted: Option<State>,
    /// From before the password of `shop/past` was rotated.
    pub void_url: String,
    pub tokens: BTreeMap<String, String>,
    /// What the release kept of an unlogged table through an orderly stop of `idle/main`.
    pub unlogged_rows: i64,
    /// From the saved log of `shop/disposable`, if the release had such forks and logs.
    pub logged_error: Option<String>,
}

#[derive(Deserialize)]
pub struct Moment {
    pub branch: String,
    pub lsn: String,
    pub time: String,
    pub url: String,
    pub state: State,
    /// The first release kept no record of its restores, so the time that one went back to may be
    /// refused. See `docs/limits.md`.
    #[serde(skip)]
    is_time_in_doubt: bool,
}

/// Today's program, running on what a release left.
pub struct Upgraded {
    pub cluster: Cluster,
    pub answers: Answers,
}

pub fn archive_of(release: &str) -> PathBuf {
    repository_file(&format!("crates/silt/tests/releases/{release}.tar.xz"))
}

impl Upgraded {
    pub async fn from(release: &str) -> Self {
        Self::start(Cluster::builder(), release).await
    }

    pub async fn start(builder: Builder, release: &str) -> Self {
        let cluster = builder.unpacked_from(archive_of(release)).start().await;
        let read = |file| fs::read_to_string(cluster.dir().join(file)).unwrap();
        let answers = read("answers.json");
        let Answers { address, .. } = serde_json::from_str(&answers).unwrap();
        let plan: toml::Table = read("cluster.toml").parse().unwrap();
        let answers = answers.replace(&address, plan["address"].as_str().unwrap());
        let mut answers: Answers = serde_json::from_str(&answers).unwrap();
        if release == FIRST_RELEASE {
            let restored = answers.moments.iter_mut().find(|it| it.branch == "shop/restored");
            restored.unwrap().is_time_in_doubt = true;
        }
        Self { cluster, answers }
    }

    /// The moment's time, or the LSN that is suggested if that time may be refused, and is.
    pub async fn time_of<'a>(&self, moment: &'a Moment) -> &'a str {
        let Moment { branch, time, lsn, is_time_in_doubt, .. } = moment;
        let outcome = self.cluster.try_silt(&format!("url {branch} --at {time}")).await;
        if *is_time_in_doubt && outcome.stderr.contains(lsn) { lsn } else { time }
    }

    /// Asks every question of each of the `databases`, with indexes and without.
    pub async fn state_at(&self, url: &str, databases: impl Iterator<Item = &String>) -> State {
        let mut state = State::new();
        for database in databases {
            let session = connect(url, database).await;
            let mut answers = [Vec::new(), Vec::new()];
            for (plan, answers) in PLANS.iter().zip(&mut answers) {
                session.execute(plan).await;
                for question in &self.answers.questions {
                    answers.push(session.value(question).await);
                }
            }
            let [scanned, indexed] = answers;
            assert_eq!(indexed, scanned, "an index is wrong in {database} of {url}");
            state.insert(database.clone(), scanned);
        }
        state
    }

    pub async fn check_url(&self, url: &str, expected: &State) {
        assert_eq!(&self.state_at(url, expected.keys()).await, expected, "at {url}");
    }

    /// `branch` is what `silt url` takes.
    pub async fn check(&self, branch: &str, expected: &State) {
        self.check_url(&self.cluster.url(branch).await, expected).await;
    }

    /// Through the URLs that the release gave out.
    pub async fn check_heads(&self) {
        for (branch, state) in &self.answers.heads {
            self.check_url(&self.answers.urls[branch], state).await;
        }
    }

    pub async fn check_moments(&self) {
        for moment @ Moment { branch, lsn, url, state, .. } in &self.answers.moments {
            let time = self.time_of(moment).await;
            self.check_url(url, state).await;
            self.check(&format!("{branch} --at {lsn}"), state).await;
            self.check(&format!("{branch} --at {time}"), state).await;
        }
    }
}

/// Waits for the repair of BRIN indexes, if there is one.
pub async fn connect(url: &str, database: &str) -> Session {
    let separator = if url.contains('?') { '&' } else { '?' };
    let url = format!("{url}{separator}dbname={database}");
    let attempt = async || match Session::try_connect(&url).await {
        Err(error) if error.contains("are being repaired") => None,
        session => Some(session.unwrap_or_else(|error| panic!("{url}: {error}"))),
    };
    silt_testkit::eventually("the repair is done", attempt).await
}
