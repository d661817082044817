//! A time means what was saved by then, whatever the clock of a host or of one acceptor shows.

use std::time::Duration;

use silt_api::{At, CreateBranch, CreateTenant, StopCompute, Timestamp};
use silt_base::ErrorKind::{Invalid, NotKept, Unavailable};
use silt_base::Lsn;
use silt_consensus::dates::{Arrival, CLOCK_TOLERANCE, Stamp, WallTime};
use silt_testkit::{Cluster, Credentials, until};
use silt_wire::protocol::log;

use super::times::now;
use super::{Shop, assert_fails};

const MONTH: f64 = 30.0 * 86_400.0;
/// Gives the LSN between the new row and its commit.
const INSERT: &str =
    "insert into steps select count(*) from steps returning pg_current_wal_insert_lsn()::text";

async fn shop() -> Shop {
    Shop::start_with(Cluster::builder().embedded(), CreateTenant::named("shop")).await
}

/// The steps of `main` from its first up to `last`.
fn through(last: u32) -> String {
    Vec::from_iter((1..=last).map(|step| step.to_string())).join(",")
}

impl Shop {
    /// Commits in quick succession, and checks the times just before and just after each commit.
    /// If an acceptor's clock is wrong and another lags, a time between the two right stamps is
    /// refused. Such a commit does not count, and there may be `refusals_max` of them. The stamps
    /// must bear out each refusal.
    async fn assert_times_are_exact(&self, commits: u32, refusals_max: u32) {
        let session = self.connect("main").await;
        session.execute(INSERT).await;
        let resolve = async |at| self.api.resolve("shop", "main", at).await;
        let (mut answered, mut refused) = (0, 0);
        while answered < commits {
            // The head would be no border, since Postgres also writes records of its own.
            let before = now();
            let inserted: Lsn = session.value(INSERT).await.parse().unwrap();
            let after = now();
            let found = [resolve(Some(before)).await, resolve(Some(after)).await];
            assert!(!found[0].as_ref().is_ok_and(|it| *it >= inserted), "shows a later commit");
            assert!(!found[1].as_ref().is_ok_and(|it| *it <= inserted), "lacks an earlier commit");
            match found.iter().find(|it| it.is_err()) {
                None => answered += 1,
                Some(refusal) => {
                    refused += 1;
                    assert!(refused <= refusals_max, "{refusal:?}");
                }
            }
            for (at, refusal) in [before, after].into_iter().zip(found).filter(|it| it.1.is_err()) {
                assert!(self.did_a_right_clock_lag(at).await, "no acceptor lagged: {refusal:?}");
                assert_fails(refusal, Invalid, "an acceptor lagged");
            }
        }
    }

    /// Whether by then only one of `acceptor-2` and `acceptor-3` had some WAL, and the other got it
    /// too late for the two stamps to count as one.
    async fn did_a_right_clock_lag(&self, at: At) -> bool {
        let At::Time(Timestamp(time)) = at else { panic!("{at} is no time") };
        let Credentials { dialer, lineage, .. } =
            Credentials::of_controller(&self.cluster, "shop").await;
        let (timeline, head) = (&lineage.timeline, self.cluster.lsn("shop/main").await);
        let mut lists = Vec::new();
        let members = timeline.membership.as_ref().unwrap().everyone();
        for member in members.filter(|it| it.node.as_str() != "acceptor-1") {
            let client = log::Client::new(&dialer, member.node);
            let report = client.stamps(member, lineage.tenant, timeline.id, timeline.start..head);
            lists.push(report.await.unwrap().stamps);
        }
        let arrival = |list: &[Stamp], end: Lsn| match list.iter().find(|it| it.end >= end) {
            Some(Stamp { arrival: Arrival::At { time, .. }, .. }) => *time,
            _ => WallTime::MAX,
        };
        // WAL that one of them has only copied says nothing of a time after the next that both stamped.
        let ends = || lists.iter().flatten().map(|it| it.end);
        let stamps = |end| [arrival(&lists[0], end), arrival(&lists[1], end)];
        let sure = ends().filter(|end| stamps(*end).iter().all(|it| it.0 <= time)).max();
        ends().filter(|end| Some(*end) > sure).map(stamps).any(|[one, other]| {
            one.min(other).0 <= time && one.max(other).since(one.min(other)) > CLOCK_TOLERANCE
        })
    }

    /// Afterwards the stamps of `main` are gone, and only object storage has its dates.
    async fn upload_and_trim(&self) {
        self.cool(&["main"]).await;
        self.api.upload("shop", "main").await.unwrap();
        let holds_nothing = async || {
            let nodes = self.api.nodes().await.unwrap();
            nodes.iter().filter_map(|node| node.load.get("upload_lag_bytes")).all(|it| *it == 0)
        };
        // An acceptor's figures are up to a heartbeat old.
        tokio::time::sleep(Duration::from_secs(1)).await;
        until("the acceptors have trimmed", holds_nothing).await;
    }
}

#[tokio::test]
async fn a_host_that_is_a_fifth_of_a_second_behind_makes_no_time_show_a_later_commit() {
    let shop = shop().await;
    shop.set_hosts_clock(-0.2).await;
    shop.assert_times_are_exact(200, 0).await;
}

#[tokio::test]
async fn nor_does_one_acceptor_whose_clock_is_off() {
    let shop = shop().await;
    for seconds in [-0.2, 0.2, -MONTH, MONTH] {
        shop.restart_with("acceptor-1", &[("FAKETIME", &format!("{seconds:+}"))]).await;
        shop.assert_times_are_exact(20, 100).await;
    }
}

#[tokio::test]
async fn commits_of_hosts_that_were_a_month_off_and_died_leave_every_time_exact() {
    let shop = shop().await;
    let mut times = vec![shop.timed_write("main", 1).await];
    for (step, seconds) in [(2, MONTH), (3, -MONTH), (4, 0.0)] {
        shop.set_hosts_clock(seconds).await;
        times.push(shop.timed_write("main", step).await);
    }
    shop.fork("child", "main", None).await.unwrap();
    for is_trimmed in [false, true] {
        if is_trimmed {
            shop.upload_and_trim().await;
        }
        for (step, &at) in (1..).zip(&times) {
            for branch in ["main", "child"] {
                assert_eq!(shop.shown(branch, at).await.unwrap(), through(step));
            }
        }
    }
    shop.restore("main", times[1], "old").await.unwrap();
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1,2");
}

#[tokio::test]
async fn the_present_works_on_a_live_a_crashed_and_a_sleeping_branch() {
    let shop = shop().await;
    shop.write("main", 1).await;
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1");
    shop.write("main", 2).await;
    shop.api.stop_compute("shop", "main", StopCompute { kill: true }).await.unwrap();
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1,2");
    shop.write("main", 3).await;
    shop.upload_and_trim().await;
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1,2,3");
}

#[tokio::test]
async fn a_fork_of_a_coming_time_has_the_commits_until_then() {
    let shop = shop().await;
    shop.write("main", 1).await;
    let soon = At::Time(Timestamp::now() + Duration::from_secs(3));
    let write = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        shop.write("main", 2).await
    };
    let wanted = CreateBranch { at: Some(soon), ..CreateBranch::fork("soon", "main") };
    tokio::join!(shop.api.create_branch("shop", &wanted), write).0.unwrap();
    assert_eq!(shop.steps("soon").await, shop.shown("main", soon).await.unwrap());
    let far = At::Time(Timestamp::now() + Duration::from_secs(600));
    assert_fails(shop.shown("main", far).await, Invalid, "in the future");
}

#[tokio::test]
async fn a_time_whose_dates_are_lost_does_not_go_by_the_host_s_clock() {
    let shop = shop().await;
    let dates = || {
        let paths = shop.cluster.tenant_objects().into_iter();
        Vec::from_iter(paths.filter(|path| path.iter().any(|part| part == "dates")))
    };
    shop.set_hosts_clock(-60.0).await;
    let early = shop.timed_write("main", 1).await;
    shop.write("main", 2).await;
    shop.upload_and_trim().await;
    let first = dates();
    let late = shop.timed_write("main", 3).await;
    shop.write("main", 4).await;
    shop.upload_and_trim().await;
    assert_eq!(shop.shown("main", early).await.unwrap(), "1");

    first.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert_fails(shop.shown("main", early).await, Invalid, "dates are lost");
    assert_eq!(shop.shown("main", late).await.unwrap(), through(3));
    dates().iter().for_each(|path| std::fs::remove_file(path).unwrap());
    assert_fails(shop.shown("main", late).await, Invalid, "dates are lost");
}

#[tokio::test]
async fn a_wrong_acceptor_beside_a_dead_one_has_only_the_times_between_refused() {
    let shop = shop().await;
    shop.set_acceptors_clocks(&[1], MONTH as i64).await;
    let first = shop.timed_write("main", 1).await;
    let session = shop.connect("main").await;
    shop.cluster.kill_node("acceptor-2").await;
    session.execute("insert into steps values (2)").await;
    let in_doubt = now();
    shop.cluster.start_node("acceptor-2").await;
    until("times work again", async || {
        session.execute("select txid_current()").await;
        shop.shown("main", now()).await.is_ok_and(|shown| shown == "1,2")
    })
    .await;
    assert_eq!(shop.shown("main", first).await.unwrap(), "1");
    // The third clock may have confirmed the right one shortly before it went away.
    match shop.shown("main", in_doubt).await {
        Ok(shown) => assert_eq!(shown, "1,2"),
        Err(_) => assert_eq!(shop.shown_by_refusal("main", in_doubt, Invalid).await, "1,2"),
    }
}

#[tokio::test]
async fn an_acceptor_that_was_paused_or_dead_misdates_nothing_as_it_catches_up() {
    let shop = shop().await;
    let mut times = vec![shop.timed_write("main", 1).await];
    shop.cluster.pause_node("acceptor-1");
    times.push(shop.timed_write("main", 2).await);
    assert_eq!(shop.shown("main", times[0]).await.unwrap(), "1");
    shop.cluster.resume_node("acceptor-1");
    times.push(shop.timed_write("main", 3).await);
    shop.cluster.kill_node("acceptor-2").await;
    times.push(shop.timed_write("main", 4).await);
    times.push(shop.timed_write("main", 5).await);
    shop.cluster.start_node("acceptor-2").await;
    for is_trimmed in [false, true] {
        if is_trimmed {
            shop.upload_and_trim().await;
        }
        for (step, &at) in (1..).zip(&times) {
            assert_eq!(shop.shown("main", at).await.unwrap(), through(step));
        }
    }
}

#[tokio::test]
async fn a_fork_keeps_its_dates_when_garbage_collection_passes_it() {
    let tenant = CreateTenant { history_seconds: Some(0), ..CreateTenant::named("shop") };
    let shop = Shop::start_with(Cluster::builder().embedded(), tenant).await;
    // The commits' own times would give no right answer.
    shop.set_hosts_clock(MONTH).await;
    shop.write("main", 1).await;
    shop.upload_and_trim().await;
    let forked = shop.timed_write("main", 2).await;
    shop.fork("child", "main", None).await.unwrap();
    let dropped = shop.timed_write("main", 3).await;
    shop.upload_and_trim().await;
    let last = shop.write("main", 4).await;
    shop.upload_and_trim().await;
    assert!(shop.api.cleanup("shop", "main").await.unwrap().horizon >= last);
    assert_eq!(shop.shown("child", forked).await.unwrap(), "1,2");
    assert_eq!(shop.shown("child", dropped).await.unwrap(), "1,2");
    assert_eq!(shop.shown("main", now()).await.unwrap(), "1,2,3,4");
    assert_fails(shop.shown("main", dropped).await, NotKept, "oldest");
}

#[tokio::test]
async fn dates_outlive_the_disks_of_all_acceptors_that_stamped_them() {
    let shop = shop().await;
    let times = [shop.timed_write("main", 1).await, shop.timed_write("main", 2).await];
    for number in 1..=3 {
        shop.replace_disk_of(&format!("acceptor-{number}")).await;
    }
    for (step, at) in (1..).zip(times) {
        assert_eq!(shop.shown("main", at).await.unwrap(), through(step));
    }
}

#[tokio::test]
async fn without_a_majority_only_the_times_whose_dates_are_stored_are_answered() {
    let shop = shop().await;
    let stored = shop.timed_write("main", 1).await;
    shop.write("main", 2).await;
    shop.upload_and_trim().await;
    shop.fork("child", "main", None).await.unwrap();
    shop.write("child", 4).await;
    let recent = shop.timed_write("main", 3).await;
    for number in 1..=2 {
        shop.cluster.kill_node(&format!("acceptor-{number}")).await;
    }
    let shown = tokio::join!(shop.shown("main", stored), shop.shown("child", stored));
    assert_eq!([shown.0.unwrap(), shown.1.unwrap()], ["1", "1"]);
    let once = shop.api.clone().retrying_for(Duration::ZERO);
    assert_fails(once.resolve("shop", "main", Some(recent)).await, Unavailable, "no majority");
}

/// To a host, a freeze of its machine and both of its clocks is a leap of everyone else's.
async fn a_freeze_misdates_no_commit(acceptors_elsewhere: &[u8]) {
    let shop = shop().await;
    let file = shop.cluster.dir().join("offset");
    let leap_to = |minutes: u64| {
        std::fs::write(file.with_extension("new"), format!("+{minutes}m")).unwrap();
        std::fs::rename(file.with_extension("new"), &file).unwrap();
    };
    leap_to(0);
    let leaping = [("FAKETIME_TIMESTAMP_FILE", file.to_str().unwrap()), ("FAKETIME_NO_CACHE", "1")];
    for number in acceptors_elsewhere {
        shop.restart_with(&format!("acceptor-{number}"), &leaping).await;
    }
    shop.set_clock("controller-1", 7200).await;
    shop.write("main", 0).await;
    let session = shop.connect("main").await;
    for round in 1..=30 {
        let during_the_freeze = At::Time(Timestamp::now() + Duration::from_secs(120 * round - 60));
        leap_to(2 * round);
        let inserted: Lsn = session.value(INSERT).await.parse().unwrap();
        match shop.api.resolve("shop", "main", Some(during_the_freeze)).await {
            Ok(found) => assert!(found < inserted, "shows a later commit"),
            refused => assert_fails(refused, Invalid, "a clock was wrong"),
        }
    }
}

#[tokio::test]
async fn a_host_that_is_frozen_with_its_clocks_misdates_no_commit() {
    a_freeze_misdates_no_commit(&[1, 2, 3]).await;
}

#[tokio::test]
async fn nor_does_one_that_is_frozen_together_with_an_acceptor() {
    a_freeze_misdates_no_commit(&[2, 3]).await;
}

#[tokio::test]
async fn a_time_that_all_clocks_passed_twice_is_refused_with_an_lsn_that_loses_nothing() {
    let shop = shop().await;
    shop.write("main", 1).await;
    shop.set_acceptors_clocks(&[1, 2, 3], 60).await;
    shop.set_clock("controller-1", 60).await;
    let noted = At::Time(Timestamp::now() + Duration::from_secs(60));
    assert_eq!(shop.shown("main", noted).await.unwrap(), "1");
    shop.set_acceptors_clocks(&[1, 2, 3], 0).await;
    shop.write("main", 2).await;
    assert_eq!(shop.shown_by_refusal("main", noted, Invalid).await, "1,2");
}
