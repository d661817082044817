//! The model against stock Postgres: it must accept right answers and reject wrong ones.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;

use super::history::{STEPS_WITH_CHECKS, Step};
use super::*;
use crate::harness::{StockOptions, StockPostgres};

#[derive(Parser)]
struct Defaults {
    #[command(flatten)]
    stock: StockOptions,
}

#[tokio::test(flavor = "multi_thread")]
async fn the_model_agrees_with_stock_postgres_and_with_no_other_moment() {
    let options = Defaults::parse_from(["test"]).stock;
    let stock = StockPostgres::create(&options, &["fsync=off"]).await.unwrap();
    let session = stock.connect("postgres").await.unwrap();
    let (dataset, history) = (Arc::new(Dataset::generate(7, 1000)), Arc::new(History::default()));
    dataset.load(&session).await.unwrap();

    let url = stock.url("postgres");
    let primary = Primary::start(&url, dataset.clone(), history.clone(), 1e5, 7).await.unwrap();
    let until_checks_expire = async {
        while history.len() < 10 * STEPS_WITH_CHECKS as u64 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), until_checks_expire).await.unwrap();
    primary.stop().await.unwrap();

    let mut earlier: Vec<Script> = Vec::new();
    for (version, class) in MigrationClass::ALL.repeat(6).into_iter().enumerate() {
        let script = Script::generate(&dataset, version as u64, version, class, 30);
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
        script.check(&outcome, model_at(one_commit_short)).unwrap_err();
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
        history
            .record_commit_sent(writer, Step { repository: 0, pull_requests: [0; 3], checked: 0 });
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
