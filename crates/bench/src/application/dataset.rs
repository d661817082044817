//! The rows that a tenant starts with. A row's id is its index.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use silt_base::Result;

use super::history::WRITERS_MAX;
use super::prose::Prose;
use crate::harness::{Session, Zipf, exponential};

const COMMENTS_PER_PULL_REQUEST: usize = 5;
const PULL_REQUESTS_PER_USER: usize = 10;
const PULL_REQUESTS_PER_REPOSITORY: usize = 100;
pub(super) const LABELS: usize = 200;
const OPEN_SHARE: f64 = 0.3;

// Exponents of Zipf's law: the higher, the more goes to the few most popular.
const USER_SKEW: f64 = 0.8;
const REPOSITORY_SKEW: f64 = 1.0;
const FILE_SKEW: f64 = 0.5;
const PULL_REQUEST_SKEW: f64 = 0.9;

// Means.
const TITLE_WORDS: f64 = 5.0;
const DESCRIPTION_WORDS: f64 = 80.0;
const COMMENT_WORDS: f64 = 25.0;
/// How many pull requests were opened between a comment's own and the comment.
const COMMENT_AGE: f64 = 50.0;

pub(super) struct PullRequest {
    pub repository: usize,
    pub author: usize,
    pub is_open: bool,
    pub title: String,
    pub body: String,
    pub labels: [usize; 2],
    pub additions: u64,
}

#[derive(Clone)]
pub(super) struct Comment {
    pub pull_request: usize,
    pub author: usize,
    pub body: String,
    /// The source file and line that it is about.
    pub file: usize,
    pub line: u32,
}

impl Comment {
    pub fn anchor(&self) -> String {
        format!(r#"{{"line": {}, "path": "src/{}.rs"}}"#, self.line, self.file)
    }
}

/// Chooses rows unevenly. The popular ones are scattered over their table.
pub(super) struct Popularity {
    by_rank: Vec<usize>,
    ranks: Zipf,
}

impl Popularity {
    fn new(count: usize, exponent: f64, random: &mut impl Rng) -> Self {
        let mut by_rank: Vec<usize> = (0..count).collect();
        by_rank.shuffle(random);
        Self { by_rank, ranks: Zipf::new(count, exponent) }
    }

    pub fn count(&self) -> usize {
        self.by_rank.len()
    }

    pub fn choose(&self, random: &mut impl Rng) -> usize {
        self.by_rank[self.ranks.choose(random)]
    }
}

pub struct Dataset {
    pub(super) prose: Prose,
    pub(super) users: Popularity,
    pub(super) repositories: Popularity,
    pub(super) files: Popularity,
    pub(super) busy_pull_requests: Popularity,
    pub(super) pull_requests: Vec<PullRequest>,
    pub(super) comments: Vec<Comment>,
}

impl Dataset {
    /// Rows for a tenant with this many pull requests, which take about 3 KB each in all.
    pub fn generate(seed: u64, pull_requests: usize) -> Self {
        let pull_requests = pull_requests.max(PULL_REQUESTS_PER_REPOSITORY);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut dataset = Self {
            prose: Prose::new(random),
            users: Popularity::new(pull_requests / PULL_REQUESTS_PER_USER, USER_SKEW, random),
            repositories: Popularity::new(
                pull_requests / PULL_REQUESTS_PER_REPOSITORY,
                REPOSITORY_SKEW,
                random,
            ),
            files: Popularity::new(pull_requests, FILE_SKEW, random),
            busy_pull_requests: Popularity::new(pull_requests, PULL_REQUEST_SKEW, random),
            pull_requests: Vec::new(),
            comments: Vec::new(),
        };
        dataset.pull_requests = (0..pull_requests).map(|_| dataset.pull_request(random)).collect();
        // Comments arrive in time order, so those of one pull request lie near each other.
        let comments = (0..pull_requests * COMMENTS_PER_PULL_REQUEST).map(|id| {
            let newest = id / COMMENTS_PER_PULL_REQUEST;
            let age = exponential(COMMENT_AGE, random) as usize;
            dataset.comment(newest.saturating_sub(age), random)
        });
        dataset.comments = comments.collect();
        dataset
    }

    fn pull_request(&self, random: &mut impl Rng) -> PullRequest {
        PullRequest {
            repository: self.repositories.choose(random),
            author: self.users.choose(random),
            is_open: random.random_bool(OPEN_SHARE),
            title: self.prose.words(TITLE_WORDS, random),
            body: self.prose.words(DESCRIPTION_WORDS, random),
            labels: [random.random_range(0..LABELS), random.random_range(0..LABELS)],
            additions: random.random_range(1..2000),
        }
    }

    pub(super) fn comment(&self, pull_request: usize, random: &mut impl Rng) -> Comment {
        Comment {
            pull_request,
            author: self.users.choose(random),
            body: self.prose.words(COMMENT_WORDS, random),
            file: self.files.choose(random),
            line: random.random_range(1..1000),
        }
    }

    /// Creates the schema in an empty database and fills it.
    pub async fn load(&self, session: &Session) -> Result<()> {
        session.text(include_str!("tables.sql")).await?;
        let user = |id| format!("{id}\tuser{id}\t{{\"theme\": {}}}", id % 3);
        session.copy("users", (0..self.users.count()).map(user)).await?;
        let repository = |id| format!("{id}\t{id}\trepository{id}\t0");
        session.copy("repositories", (0..self.repositories.count()).map(repository)).await?;
        let pull_requests = self.pull_requests.iter().enumerate();
        session.copy("pull_requests", pull_requests.map(pull_request_line)).await?;
        session.copy("comments", self.comments.iter().enumerate().map(comment_line)).await?;
        session.copy("writers", (0..WRITERS_MAX).map(|id| format!("{id}\t0"))).await?;
        session.text(include_str!("indexes.sql")).await?;
        session.text("vacuum analyze users, repositories, pull_requests, comments").await?;
        Ok(())
    }
}

fn pull_request_line((id, row): (usize, &PullRequest)) -> String {
    let PullRequest { repository, author, is_open, title, body, additions, .. } = row;
    let labels = format!("{{label{},label{}}}", row.labels[0], row.labels[1]);
    format!("{id}\t{repository}\t{author}\t{is_open}\t{title}\t{body}\t{labels}\t{additions}\t0")
}

fn comment_line((id, row): (usize, &Comment)) -> String {
    format!("{id}\t{}\t{}\t{}\t{}", row.pull_request, row.author, row.body, row.anchor())
}
