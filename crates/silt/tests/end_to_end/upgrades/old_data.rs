//! What each release stored opens whole, can be written and forked, and lasts.

use std::fs;
use std::time::{Duration, SystemTime};

use silt_api::{At, Timestamp};
use silt_base::ErrorKind;
use silt_testkit::{Session, files_under, repository_file, run, until};

use super::release::{Moment, TENANTS, Upgraded, archive_of, connect};

/// A deleted branch is kept for a day, which the recording cannot prolong.
const SURELY_KEPT: Duration = Duration::from_secs(23 * 3600);

macro_rules! releases {
    ($($module:ident: $name:literal),* $(,)?) => {
        const RELEASES: &[&str] = &[$($name),*];
        $(mod $module {
            #[tokio::test]
            async fn every_answer_is_the_same() {
                super::every_answer_is_the_same($name).await;
            }

            #[tokio::test]
            async fn branches_go_on_and_need_only_object_storage() {
                super::branches_go_on_and_need_only_object_storage($name).await;
            }
        })*
    };
}

releases!(
    from_e8872cd: "e8872cd",
    from_83129c8: "83129c8",
    from_76ae5b6: "76ae5b6",
    from_version_1: "version-1",
    from_version_2: "version-2",
    from_version_3: "version-3",
    from_version_4: "version-4",
    from_version_5: "version-5",
    from_version_6: "version-6",
    from_0a3459b5: "0a3459b5",
    from_version_7: "version-7",
    from_b6066dac: "b6066dac",
);

#[test]
fn every_recorded_release_is_tested() {
    let mut recorded = files_under(&repository_file("crates/silt/tests/releases"));
    recorded.retain(|file| !RELEASES.iter().any(|name| archive_of(name) == *file));
    assert!(recorded.is_empty(), "add these to `releases!`: {recorded:?}");
}

#[tokio::test]
async fn an_earlier_releases_times_need_no_acceptor() {
    let upgraded = Upgraded::from("76ae5b6").await;
    let Upgraded { cluster, answers } = &upgraded;
    let is_finished = async || !cluster.silt("status").await.contains("upgrade is not finished");
    until("the upgrade is finished", is_finished).await;
    let moment = answers.moments.iter().find(|it| it.branch == "shop/main").unwrap();
    let (api, at) =
        (cluster.api().await.retrying_for(Duration::ZERO), moment.time.parse().unwrap());
    let found = api.resolve("shop", "main", Some(At::Time(at))).await.unwrap();
    for number in 1..=3 {
        cluster.kill_node(&format!("acceptor-{number}")).await;
    }
    let resolve = |time| api.resolve("shop", "main", Some(At::Time(time)));
    let (old, present) = tokio::join!(resolve(at), resolve(Timestamp::now()));
    assert_eq!(old.unwrap(), found);
    assert_eq!(present.unwrap_err().kind(), ErrorKind::Unavailable);
}

async fn every_answer_is_the_same(release: &str) {
    let upgraded = Upgraded::from(release).await;
    let Upgraded { cluster, answers } = &upgraded;
    upgraded.check_heads().await;
    upgraded.check_moments().await;
    for (number, moment @ Moment { branch, state, .. }) in answers.moments.iter().enumerate() {
        let time = upgraded.time_of(moment).await;
        let (tenant, parent) = branch.split_once('/').unwrap();
        let fork = format!("{tenant}/at-{number}");
        cluster.silt(&format!("branch create {fork} --from {parent} --at {time}")).await;
        upgraded.check(&fork, state).await;
    }
    let unlogged = "SELECT count(*) FROM scratch";
    assert_eq!(cluster.connect("shop/main").await.number(unlogged).await, 0, "it had crashed");
    assert_eq!(cluster.connect("idle/main").await.number(unlogged).await, answers.unlogged_rows);
    check_credentials(&upgraded).await;
    check_branch_settings(&upgraded).await;
}

async fn check_credentials(Upgraded { cluster, answers }: &Upgraded) {
    let refusal = Session::try_connect(&answers.void_url).await.err().unwrap();
    assert!(refusal.contains("password authentication failed"), "{refusal}");
    let url = cluster.api_urls().await;
    for (kind, token) in &answers.tokens {
        let may = async |line: &str| {
            let mut command = cluster.command(line);
            run(command.env("SILT_URL", &url).env("SILT_TOKEN", token)).await.code == Some(0)
        };
        assert_eq!(may(&format!("branch create shop/by-{kind}")).await, kind != "revoked");
        assert_eq!(may("url shop/main").await, kind == "tenant");
        assert!(!may("url wide/main").await, "{kind} reaches another tenant");
    }
}

async fn check_branch_settings(upgraded: &Upgraded) {
    let Upgraded { cluster, answers } = upgraded;
    let api = cluster.api().await;
    for branch in ["expiring", "unwritten", "reset"] {
        let expiry = api.branch("shop", branch).await.unwrap().expires_at;
        assert_eq!(expiry.is_some(), branch == "expiring");
    }
    if let Some(error) = &answers.logged_error {
        let log = cluster.silt("logs shop/disposable").await;
        assert!(log.contains(error), "{log}");
    }
    // Releases that could undelete could also protect.
    if let Some(state) = &answers.deleted {
        let refusal = cluster.try_silt("branch delete shop/past").await.failure();
        assert!(refusal.contains("protected"), "{refusal}");
        let undeletion = cluster.try_silt("branch undelete shop/deleted").await;
        if undeletion.code == Some(0) {
            upgraded.check("shop/deleted", state).await;
        } else {
            let kept_until = Duration::from_secs(answers.recorded_at) + SURELY_KEPT;
            assert!(SystemTime::now() > SystemTime::UNIX_EPOCH + kept_until, "{undeletion:?}");
        }
    }
}

async fn branches_go_on_and_need_only_object_storage(release: &str) {
    let mut upgraded = Upgraded::from(release).await;
    let main = upgraded.cluster.connect("shop/main").await;
    assert_eq!(main.rows("SELECT gid FROM pg_prepared_xacts").await, ["open"]);
    main.execute("COMMIT PREPARED 'open'").await;
    assert_eq!(main.rows("SELECT gid FROM prepared ORDER BY 1").await, ["ended", "open"]);

    for (branch, url) in upgraded.answers.urls.clone() {
        let before = &upgraded.answers.heads[&branch];
        for database in before.keys() {
            // A sequence that went back would break the primary key.
            let write =
                "INSERT INTO items (n, tags) SELECT g, '{3}' FROM generate_series(1, 300) g;
                UPDATE items SET n = -n WHERE id % 17 = 0";
            connect(&url, database).await.execute(write).await;
        }
        let after = upgraded.state_at(&url, before.keys()).await;
        assert_ne!(&after, before);
        upgraded.answers.heads.insert(branch, after);
    }
    let Upgraded { cluster, answers } = &upgraded;
    cluster.silt("branch create shop/new --from orphan").await;
    for branch in answers.heads.keys() {
        for step in ["compute stop", "branch upload", "branch cleanup"] {
            cluster.silt(&format!("{step} {branch}")).await;
        }
    }

    cluster.silt("down").await;
    for node in ["pageserver-1", "pageserver-2", "compute-1"] {
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
        fs::create_dir(cluster.dir_of(node)).unwrap();
    }
    cluster.silt("up --detach").await;
    upgraded.check_heads().await;
    upgraded.check_moments().await;
    upgraded.check("shop/new", &answers.heads["shop/orphan"]).await;
    cluster.amcheck("shop/new").await;
    for tenant in TENANTS {
        cluster.silt(&format!("scrub {tenant}")).await;
    }
}
