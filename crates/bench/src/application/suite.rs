//! The application's tests. Each is one transaction that reads or changes a few rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;

use super::Dataset;
use super::dataset::LABELS;
use super::script::{Statement, count_and_sum, rows};

const PAGE_SIZE: usize = 20;
/// Among computed rows each of a repository's is on a page of its own, so fewer are shown.
const SCATTERED_PAGE_SIZE: usize = 5;
/// How many of the busiest pull requests the audit of computed rows reads.
const AUDITED_ROWS: usize = 10;
/// Each script numbers its comments within a block of this many ids, above all earlier ones.
const COMMENT_IDS_PER_SCRIPT: usize = 1_000_000_000;

type Test = Vec<Statement>;

/// What kind of test suite a run has.
#[derive(Clone, Copy, Debug)]
pub struct Suite {
    pub tests: usize,
    /// How many share the tests, side by side.
    pub connections: usize,
    /// Draws the tests in place of the run's seed, so that all runs have the same keys.
    pub fixed_seed: Option<u64>,
}

impl Suite {
    /// Tests with new keys, on one connection.
    pub fn of(tests: usize) -> Self {
        Self { tests, connections: 1, fixed_seed: None }
    }
}

/// With the one repository whose rows it uses, unless it searches all.
type ScopedTest = (Test, Option<usize>);

/// Returns the tests that must run alone, and each connection's share of the others. A repository's
/// tests stay together and in order, so no answer depends on which connection is ahead.
pub(super) fn share_out(tests: Vec<ScopedTest>, connections: usize) -> (Vec<Test>, Vec<Vec<Test>>) {
    let (mut alone, mut by_repository) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (test, repository) in tests {
        match repository.filter(|_| connections > 1) {
            Some(repository) => by_repository.entry(repository).or_default().push(test),
            None => alone.push(test),
        }
    }
    let mut groups = Vec::from_iter(by_repository.into_values());
    groups.sort_by_key(|group| Reverse(group.len()));
    let mut shares = Vec::from_iter((0..connections).map(|_| Vec::new()));
    for group in groups {
        shares.iter_mut().min_by_key(|share| share.len()).expect("there are several").extend(group);
    }
    (alone, shares)
}

/// `count` tests. The last one writes, so a run always has a commit that must be saved.
pub(super) fn generate(
    dataset: &Dataset,
    version: usize,
    count: usize,
    random: &mut impl Rng,
) -> Vec<ScopedTest> {
    let test = |number: usize| {
        // Half go where the primary is busiest, and half to any row.
        let id = match random.random() {
            true => dataset.busy_pull_requests.choose(random),
            false => dataset.any_pull_request(random),
        };
        let comment_id = (version + 1) * COMMENT_IDS_PER_SCRIPT + number;
        let own = Some(dataset.pull_request(id).repository);
        match if number + 1 == count { 0 } else { random.random_range(0..10) } {
            0 | 1 => (add_comment(dataset, id, comment_id, random), own),
            2 => (push(id), own),
            3 => (merge(id), own),
            4..=6 => (view_pull_request(id), own),
            7 => {
                let repository = dataset.repositories.choose(random);
                (view_repository(dataset, repository), Some(repository))
            }
            // Computed rows have no indexes to search.
            _ if dataset.is_computed() => (view_pull_request(id), own),
            8 => (search_label(random.random_range(0..LABELS)), None),
            _ => (search_file(dataset.files.choose(random)), None),
        }
    };
    (0..count).map(test).collect()
}

fn view_pull_request(id: usize) -> Test {
    let header = Statement::new(
        format!(
            "select title, body, login, revision from pull_requests p
             join users u on u.id = p.author_id where p.id = {id}"
        ),
        move |model| {
            let row = model.pull_request(id);
            format!("{}|{}|user{}|{}", row.title, row.body, row.author, model.revisions[id])
        },
    );
    let checks = Statement::new(
        format!(
            "select count(*), coalesce(sum(id), 0) from check_runs where pull_request_id = {id}"
        ),
        move |model| {
            let own = model.check_runs.iter().filter(|(_, pull_request)| *pull_request == id);
            count_and_sum(own.map(|(check, _)| *check as u64))
        },
    );
    vec![header, discussion(id), checks]
}

fn discussion(id: usize) -> Statement {
    Statement::new(
        format!(
            "select c.id, login, anchor->>'line', body from comments c
             join users u on u.id = c.author_id where pull_request_id = {id} order by c.id"
        ),
        move |model| {
            let own = model.comments_of(id);
            rows(own.map(|(id, row)| format!("{id}|user{}|{}|{}", row.author, row.line, row.body)))
        },
    )
}

fn view_repository(dataset: &Dataset, id: usize) -> Test {
    let shown = if dataset.is_computed() { SCATTERED_PAGE_SIZE } else { PAGE_SIZE };
    let activity = Statement::new(
        format!("select activity from repositories where id = {id}"),
        move |model| model.activity[id].to_string(),
    );
    let newest_open = Statement::new(
        format!(
            "select id, title, revision from pull_requests
             where repository_id = {id} and is_open order by id desc limit {shown}"
        ),
        move |model| {
            let newest = model.dataset.pull_requests_of(id).into_iter().rev();
            let page = newest.filter(|&id| model.is_open(id)).take(shown);
            let page = page.map(|id| (id, model.pull_request(id)));
            rows(page.map(|(id, row)| format!("{id}|{}|{}", row.title, model.revisions[id])))
        },
    );
    vec![activity, newest_open]
}

fn search_label(label: usize) -> Test {
    vec![Statement::new(
        format!(
            "select count(*), coalesce(sum(revision), 0) from pull_requests
             where labels @> '{{label{label}}}'"
        ),
        move |model| {
            let labelled = model.pull_requests().filter(|(_, row)| row.labels.contains(&label));
            count_and_sum(labelled.map(|(id, _)| model.revisions[id]))
        },
    )]
}

fn search_file(file: usize) -> Test {
    vec![Statement::new(
        format!(
            r#"select id, anchor from comments where anchor @> '{{"path": "src/{file}.rs"}}'
               order by id"#
        ),
        move |model| {
            let about = model.comments().filter(|(_, comment)| comment.file == file);
            rows(about.map(|(id, comment)| format!("{id}|{}", comment.anchor())))
        },
    )]
}

fn add_comment(dataset: &Dataset, id: usize, comment_id: usize, random: &mut impl Rng) -> Test {
    let comment = dataset.new_comment(id, random);
    let values = format!("{id}, {}, '{}', '{}'", comment.author, comment.body, comment.anchor());
    let insert = Statement::new(
        format!("insert into comments values ({comment_id}, {values})"),
        move |model| {
            model.new_comments.push((comment_id, comment.clone()));
            String::new()
        },
    );
    vec![insert, discussion(id)]
}

fn push(id: usize) -> Test {
    let revise = Statement::new(
        format!(
            "update pull_requests set revision = revision + 1 where id = {id} returning revision"
        ),
        move |model| {
            model.revisions[id] += 1;
            model.revisions[id].to_string()
        },
    );
    let cancel_checks = Statement::new(
        format!("delete from check_runs where pull_request_id = {id}"),
        move |model| {
            model.check_runs.retain(|(_, pull_request)| *pull_request != id);
            String::new()
        },
    );
    vec![revise, cancel_checks]
}

fn merge(id: usize) -> Test {
    let close = Statement::new(
        format!(
            "update pull_requests set is_open = false where id = {id} and is_open returning id"
        ),
        move |model| {
            let was_open = model.is_open(id);
            model.closed.insert(id);
            if was_open { id.to_string() } else { String::new() }
        },
    );
    let count_activity = Statement::new(
        format!(
            "update repositories set activity = activity + 1
             where id = (select repository_id from pull_requests where id = {id})
             returning activity"
        ),
        move |model| {
            let repository = model.pull_request(id).repository;
            model.activity[repository] += 1;
            model.activity[repository].to_string()
        },
    );
    vec![close, count_activity]
}

/// Sums over every row that a primary changes. One page from another moment upsets them.
/// Computed rows are too many to sum, so only those that change most often are read.
pub(super) fn audit(dataset: &Dataset) -> Vec<Statement> {
    if dataset.is_computed() {
        let ids =
            Vec::from_iter((0..AUDITED_ROWS).map(|rank| dataset.busy_pull_requests.ranked(rank)));
        let sql = format!(
            "select count(*), sum(revision * (id + 1)) from pull_requests where id = any(array{ids:?})"
        );
        return vec![Statement::new(sql, move |model| {
            count_and_sum(ids.iter().map(|&id| model.revisions[id] * (id as u64 + 1)))
        })];
    }
    fn weighted(counters: &[u64]) -> String {
        count_and_sum(counters.iter().zip(1..).map(|(counter, weight)| counter * weight))
    }
    vec![
        Statement::new("select count(*), sum(revision * (id + 1)) from pull_requests", |model| {
            weighted(&model.revisions)
        }),
        Statement::new("select count(*), sum(activity * (id + 1)) from repositories", |model| {
            weighted(&model.activity)
        }),
        Statement::new(
            "select count(*), coalesce(sum(id + pull_request_id), 0) from check_runs",
            |model| count_and_sum(model.check_runs.iter().map(|(id, of)| (id + of) as u64)),
        ),
    ]
}
