//! The model against stock Postgres: it must accept right answers and reject wrong ones.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;

use super::history::{STEPS_WITH_CHECKS, Step, WRITERS_MAX};
use super::*;
use crate::harness::{StockOptions, StockPostgres};

#[derive(Parser)]
struct Defaults {
    #[command(flatten)]
    stock: StockOptions,
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_rows_agree_with_stock_postgres_and_with_no_other_moment() {
    agrees_with_one_moment(Dataset::generate(7, 1000), &MigrationClass::ALL.repeat(6)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn computed_rows_agree_with_stock_postgres_and_with_no_other_moment() {
    let classes = MigrationClass::ALL.repeat(3);
    agrees_with_one_moment(Dataset::computed(7, 3_000_000, 1), &classes).await;
    agrees_with_one_moment(Dataset::computed(8, 6_000_000, 3), &classes).await;
}

#[test]
fn one_seed_gives_computed_rows_of_any_size_the_same_statements() {
    let shape = |bytes, seed| {
        let dataset = Dataset::computed(1, bytes, 1);
        let script = Script::generate(&dataset, seed, 0, MigrationClass::Small, Suite::of(40));
        let without_keys = |it: &script::Statement| it.sql.replace(char::is_numeric, "");
        script.statements().map(without_keys).collect::<Vec<_>>()
    };
    (0..50).for_each(|seed| assert_eq!(shape(100_000_000, seed), shape(2_000_000_000_000, seed)));
}

#[test]
fn a_suite_with_fixed_keys_has_the_same_tests_in_every_run_and_uses_every_connection() {
    let dataset = Dataset::computed(1, 100_000_000, 1);
    let shares = |seed, fixed_seed| {
        let suite = Suite { connections: 4, fixed_seed, ..Suite::of(40) };
        let script = Script::generate(&dataset, seed, 0, MigrationClass::Small, suite);
        let sql = |share: &Vec<script::Statement>| share.iter().map(|it| &*it.sql).collect();
        script.shares.iter().map(sql).collect::<Vec<String>>()
    };
    assert_eq!(shares(1, Some(7)), shares(2, Some(7)));
    assert_ne!(shares(1, None), shares(2, None));
    assert_eq!(shares(1, Some(7)).iter().filter(|sql| !sql.is_empty()).count(), 4);
}

async fn agrees_with_one_moment(dataset: Dataset, classes: &[MigrationClass]) {
    let options = Defaults::parse_from(["test"]).stock;
    let stock = StockPostgres::create(&options, &["fsync=off"]).await.unwrap();
    let session = stock.connect("postgres").await.unwrap();
    let (dataset, history) = (Arc::new(dataset), Arc::new(History::default()));
    dataset.load(&session).await.unwrap();

    let url = stock.url("postgres");
    let primary = Primary::start(&url, dataset.clone(), history.clone(), 1e5, 7).await.unwrap();
    let until_checks_expire = async {
        while history.len() < (2 * WRITERS_MAX * STEPS_WITH_CHECKS) as u64 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), until_checks_expire).await.unwrap();
    primary.stop().await.unwrap();

    let mut earlier: Vec<Script> = Vec::new();
    for (version, class) in classes.iter().copied().enumerate() {
        let suite = Suite { connections: 1 + version % 4, ..Suite::of(30) };
        let script = Script::generate(&dataset, version as u64, version, class, suite);
        let (outcome, window) = Window::around(script.run(&session)).await.unwrap();
        let model_at = |moment| {
            let mut model = Model::at(&dataset, &history, moment);
            earlier.iter().for_each(|script| script.apply(&mut model));
            model
        };
        history.check(outcome.moment, window).unwrap();
        script.check(&outcome, model_at(outcome.moment)).unwrap();

        let mut one_commit_short = outcome.moment;
        one_commit_short.0[0] -= 1;
        history.check(one_commit_short, window).unwrap_err();
        // The audit of computed rows reads only the busiest, which one commit may leave alone.
        let mut stale = one_commit_short;
        stale.0[0] = stale.0[0].saturating_sub(if dataset.is_computed() { 100 } else { 0 });
        script.check(&outcome, model_at(stale)).unwrap_err();
        earlier.push(script);
    }
}

#[test]
fn a_fork_must_show_one_instant_of_its_window() {
    let history = History::default();
    let tick = || {
        std::thread::sleep(Duration::from_millis(1));
        Instant::now()
    };
    let commit = |writer| {
        tick();
        history.record_commit_sent(
            writer,
            0,
            Step { repository: 0, pull_requests: [0; 3], checked: 0 },
        );
        history.record_acknowledged(writer);
    };
    commit(0);
    let opened = tick();
    commit(1);
    commit(2);
    let window = Window { opened, closed: tick() };
    commit(3);

    let verdict = |steps: [usize; 4]| {
        let mut moment = Moment::default();
        moment.0[..4].copy_from_slice(&steps);
        history.check(moment, window).map_err(|error| error.to_string())
    };
    for possible in [[1, 0, 0, 0], [1, 1, 0, 0], [1, 1, 1, 0]] {
        assert_eq!(verdict(possible), Ok(()));
    }
    assert!(verdict([0, 0, 0, 0]).unwrap_err().contains("acknowledged before the fork"));
    assert!(verdict([1, 1, 1, 1]).unwrap_err().contains("sent after the fork"));
    assert!(verdict([1, 0, 1, 0]).unwrap_err().contains("lacks an earlier one"));
    assert!(verdict([2, 0, 0, 0]).unwrap_err().contains("never sent"));
}
