//! What `silt tenant sanitize` has removed does not come back with the past.

use silt_api::SanitizedBranch;
use silt_base::ErrorKind;
use silt_testkit::{Cluster, Session, postgres_program};

use super::hostile_imports::{BY_VIEW, assert_denied, earlier_tenant, sanitize_with};

async fn assert_refused(cluster: &Cluster, branch: &str) {
    // A compute that is running already must not let it in either.
    cluster.connect(&format!("{branch} --admin")).await;
    let Err(refusal) = Session::try_connect(&cluster.url(branch).await).await else {
        panic!("{branch} has the way again");
    };
    assert!(refusal.contains("silt tenant sanitize shop --branch"), "{refusal}");
}

#[tokio::test]
async fn a_fork_of_a_sanitized_tenants_past_has_no_way_to_a_superuser() {
    let (cluster, _) = earlier_tenant().await;
    let before = cluster.lsn("shop/main").await;
    cluster.silt("tenant sanitize shop").await;
    cluster.silt(&format!("branch create shop/past --at {before}")).await;
    assert_refused(&cluster, "shop/past").await;
    cluster.silt("branch create shop/grandchild --from past").await;
    assert_refused(&cluster, "shop/grandchild").await;

    let (main, api) = (cluster.connect("shop/main").await, cluster.api().await);
    let token = cluster.json("token create --tenant shop").await;
    let tenants = api.with_token(token["secret"].as_str());
    let timeline = api.branch("shop", "past").await.unwrap().timeline;
    let claim = SanitizedBranch { timeline, has_changed: false };
    let refusal = tenants.record_sanitized("shop", "past", &claim).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Denied);

    cluster.silt("tenant sanitize shop --branch past").await;
    assert_denied(&cluster.connect("shop/past").await, BY_VIEW).await;
    assert_denied(&main, BY_VIEW).await;
    assert_refused(&cluster, "shop/grandchild").await;
    cluster.silt("branch reset shop/grandchild").await;
    assert_denied(&cluster.connect("shop/grandchild").await, BY_VIEW).await;
}

#[tokio::test]
async fn a_fork_that_fails_a_first_run_is_closed_with_the_past() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "rows-of-0.1").start().await;
    cluster.create_tenant("shop").await.execute("CREATE TABLE t ()").await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    cluster.silt("branch create shop/pr").await;
    cluster.connect("shop/pr").await.execute("BEGIN; CREATE ROLE r; PREPARE TRANSACTION 'p'").await;
    assert!(cluster.try_silt("tenant sanitize shop").await.failure().contains("shop/pr"));
    assert_refused(&cluster, "shop/pr").await;
    assert_refused(&cluster, &before).await;
    cluster.connect("shop/main").await.execute("TABLE t").await;

    cluster.connect("shop/pr --admin").await.execute("ROLLBACK PREPARED 'p'").await;
    cluster.silt("tenant sanitize shop").await;
    cluster.connect("shop/pr").await.execute("TABLE t").await;
}

/// The past stays open until `main` is sanitized.
#[tokio::test]
async fn an_owner_keeps_sanitizing_out_of_no_database() {
    let (cluster, app) = earlier_tenant().await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    app.execute("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0").await;
    let url = cluster.url("shop/main").await;
    let latin = Session::connect(&format!("{}/latin", url.rsplit_once('/').unwrap().0)).await;
    latin.execute("CREATE DATABASE café").await;
    for setting in [
        "local_preload_libraries = missing",
        "idle_session_timeout = 1",
        "idle_in_transaction_session_timeout = 1",
    ] {
        app.execute(&format!("ALTER DATABASE app SET {setting}")).await;
    }
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

#[tokio::test]
async fn nor_has_a_restore_an_undelete_or_a_read_only_url() {
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", "rows-of-0.1").start().await;
    cluster.create_tenant("shop").await.execute("CREATE TABLE t ()").await;
    for line in ["create", "protect", "unprotect", "delete"] {
        cluster.silt(&format!("branch {line} shop/deleted")).await;
    }
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let reader = cluster.connect(&before).await;
    cluster.silt("tenant sanitize shop").await;
    reader.try_rows("SELECT").await.expect_err("a session of the past goes on");
    assert_refused(&cluster, &before).await;
    cluster.silt("branch undelete shop/deleted").await;
    assert_refused(&cluster, "shop/deleted").await;

    // A run that changes nothing closes no more of the past.
    let after = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    cluster.silt("tenant sanitize shop --branch main").await;
    cluster.connect(&after).await;
    cluster.silt(&format!("branch restore {after}")).await;
    cluster.connect("shop/main").await;

    let restored = cluster.json(&format!("branch restore {before} --keep-as kept")).await;
    cluster.connect(&format!("shop/{}", restored["kept"]["name"].as_str().unwrap())).await;
    assert_refused(&cluster, "shop/main").await;
    cluster.silt("tenant sanitize shop --branch main").await;
    cluster.connect("shop/main").await.execute("TABLE t").await;
}

#[tokio::test]
async fn no_state_from_within_sanitizing_opens_a_closed_database() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE DATABASE closed ALLOW_CONNECTIONS false CONNECTION LIMIT 7").await;
    sanitize_with(&cluster, "kill -KILL $PPID").await.failure();
    let within = format!("--at {}", cluster.lsn("shop/main").await);
    let assert_closed = async |branch: &str| {
        cluster.connect(branch).await;
        let url = cluster.url(branch).await;
        for database in ["closed", "template0"] {
            let url = format!("{}/{database}", url.rsplit_once('/').unwrap().0);
            assert!(Session::try_connect(&url).await.is_err(), "{database} is open in {branch}");
        }
    };
    assert_closed("shop/main").await;

    cluster.silt("tenant sanitize shop").await;
    cluster.silt(&format!("branch create shop/fork {within}")).await;
    assert_closed("shop/fork").await;
    assert_closed(&format!("shop/main {within}")).await;
    let doubt = cluster.try_silt("diff shop/main shop/fork --exit-code").await.failure();
    assert!(doubt.contains("The open databases do not differ"), "{doubt}");
    let limits = "SELECT datconnlimit FROM pg_database WHERE NOT datallowconn ORDER BY datname";
    assert_eq!(cluster.connect("shop/main").await.rows(limits).await, ["7", "-1"]);
}

#[tokio::test]
async fn sanitizing_a_sound_tenant_closes_none_of_its_past() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE TABLE t (); CREATE EXTENSION hstore; CREATE ROLE other").await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    lasting_fork(&cluster, "other").await;
    cluster.silt("branch delete shop/other").await;
    cluster.silt("tenant sanitize shop --branch main").await;
    assert_eq!(cluster.silt("tenant sanitize shop").await, "0 changes to shop.");
    cluster.connect(&before).await.execute("TABLE t").await;
    cluster.silt("branch undelete shop/other").await;
    cluster.connect("shop/other").await;
}

#[tokio::test]
async fn nor_do_the_views_of_statistics_close_it_unless_they_were_altered() {
    let cluster = Cluster::start().await;
    let extensions = "CREATE TABLE t (); CREATE EXTENSION pg_stat_statements;
        CREATE SCHEMA tools; CREATE EXTENSION pg_buffercache SCHEMA tools";
    cluster.create_tenant("shop").await.execute(extensions).await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    lasting_fork(&cluster, "altered").await;
    let rule = "CREATE RULE way AS ON DELETE TO pg_stat_statements DO INSTEAD DELETE FROM t";
    cluster.connect("shop/altered --admin").await.execute(rule).await;
    let altered = format!("shop/altered --at {}", cluster.lsn("shop/altered").await);
    cluster.silt("tenant sanitize shop").await;
    cluster.connect(&before).await.execute("TABLE t").await;
    assert_refused(&cluster, &altered).await;
}

/// The tenant passed for sanitized, so the rows of its former timelines say that they are.
#[tokio::test]
async fn a_later_run_closes_the_past_from_before_a_restore_too() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("--at {}", cluster.lsn("shop/main").await);
    cluster.silt(&format!("branch restore shop/main {before} --keep-as kept")).await;
    cluster.silt("branch delete shop/kept").await;
    cluster.silt("tenant sanitize shop").await;
    cluster.silt(&format!("branch create shop/past {before}")).await;
    assert_refused(&cluster, "shop/past").await;
    cluster.silt("branch undelete shop/kept").await;
    assert_refused(&cluster, "shop/kept").await;
    cluster.silt("branch create shop/present").await;
    assert_denied(&cluster.connect("shop/present").await, BY_VIEW).await;
}

/// What is kept of a branch that has written nothing is a fork of the ancestor.
#[tokio::test]
async fn what_is_kept_of_a_closed_branch_is_closed() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("--at {}", cluster.lsn("shop/main").await);
    cluster.silt(&format!("branch restore shop/main {before} --keep-as former")).await;
    cluster.silt("branch delete shop/former").await;
    cluster.silt("tenant sanitize shop").await;
    for line in ["undelete", "delete", "undelete"] {
        cluster.silt(&format!("branch {line} shop/former")).await;
    }
    assert_refused(&cluster, "shop/former").await;
    cluster.silt(&format!("branch create shop/past {before}")).await;
    cluster.silt(&format!("branch restore shop/past {before} --keep-as kept")).await;
    assert_refused(&cluster, "shop/kept").await;
    cluster.silt("tenant sanitize shop --branch kept").await;
    assert_denied(&cluster.connect("shop/kept").await, BY_VIEW).await;
}

/// A run that cannot mend a branch advises just this.
#[tokio::test]
async fn a_branch_that_is_deleted_between_two_runs_is_closed() {
    let (cluster, _) = earlier_tenant().await;
    for line in ["create", "protect", "unprotect"] {
        cluster.silt(&format!("branch {line} shop/other")).await;
    }
    cluster.connect("shop/other").await.execute("CREATE TABLE t ()").await;
    cluster.silt("tenant sanitize shop --branch main").await;
    cluster.silt("branch delete shop/other").await;
    assert_eq!(cluster.silt("tenant sanitize shop").await, "0 changes to shop.");
    cluster.silt("branch undelete shop/other").await;
    assert_refused(&cluster, "shop/other").await;
}

#[tokio::test]
async fn a_later_run_that_is_cut_short_and_repeated_closes_the_past() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let hook = "if /bin/grep -q 'the right to grant' /dev/stdin; then kill -KILL $PPID; fi";
    sanitize_with(&cluster, hook).await.failure();
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

/// A hook that deletes the label of a removal, and then runs `command`.
fn deleting_the_label(command: &str) -> String {
    let psql = postgres_program("psql");
    let delete = format!(
        r#"{:?} "$@" -c "DELETE FROM pg_shseclabel WHERE provider = 'silt removal'""#,
        psql.as_std().get_program()
    );
    format!("if /bin/grep -q 'the right to grant' /dev/stdin; then {delete} && {command}; fi")
}

/// A session that has used the way is a superuser's until the next round ends it.
#[tokio::test]
async fn a_removal_whose_label_is_deleted_closes_the_past() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    sanitize_with(&cluster, &deleting_the_label("true")).await.success();
    assert_refused(&cluster, &before).await;
}

/// Each object is given away in a transaction of its own, and the run fails at the second.
#[tokio::test]
async fn a_run_that_fails_within_a_script_closes_the_past() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("CREATE TABLE given (); CREATE SEQUENCE locked").await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    admin.execute("BEGIN; SELECT nextval('locked')").await;
    let failure = cluster.try_silt("tenant sanitize shop").await.failure();
    assert!(failure.contains("locked would stay"), "{failure}");
    admin.execute("DROP SEQUENCE locked; COMMIT").await;
    assert_eq!(cluster.silt("tenant sanitize shop").await, "0 changes to shop.");
    assert_refused(&cluster, &before).await;

    let after = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    cluster.silt("tenant sanitize shop").await;
    cluster.connect(&after).await;
}

#[tokio::test]
async fn a_way_that_a_run_names_and_an_operator_removes_closes_the_past() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("UPDATE pg_authid SET rolsuper = true WHERE oid = 6171").await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let failure = cluster.try_silt("tenant sanitize shop").await.failure();
    assert!(failure.contains("pg_database_owner is a superuser"), "{failure}");
    admin.execute("UPDATE pg_authid SET rolsuper = false WHERE oid = 6171").await;
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

#[tokio::test]
async fn disabling_an_extensions_event_trigger_closes_the_past() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE FUNCTION f() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'").await;
    let trap = "CREATE EVENT TRIGGER e ON table_rewrite EXECUTE FUNCTION f();
        ALTER EXTENSION plpgsql ADD EVENT TRIGGER e";
    cluster.connect("shop/main --admin").await.execute(trap).await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

#[tokio::test]
#[should_panic(expected = "has the way again")]
async fn a_killed_run_whose_label_is_deleted_closes_the_past() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    sanitize_with(&cluster, &deleting_the_label("kill -KILL $PPID")).await.failure();
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

/// No run sees this way, so no record that runs keep can tell of it.
#[tokio::test]
#[should_panic(expected = "has the way again")]
async fn a_way_that_a_superuser_hides_before_a_run_closes_the_past() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    let hide = "UPDATE pg_authid SET rolsuper = true WHERE oid = 6182";
    cluster.connect("shop/main --admin").await.execute(hide).await;
    cluster.silt("tenant sanitize shop").await;
    assert_refused(&cluster, &before).await;
}

/// The fork has nothing left to remove, and `main` still passed for sound when it was made.
#[tokio::test]
async fn a_fork_from_just_after_a_removal_has_its_past_closed() {
    let (cluster, _) = earlier_tenant().await;
    let before = format!("shop/late --at {}", cluster.lsn("shop/main").await);
    let hook = format!(
        "if /bin/grep -q 'the right to grant' /dev/stdin; then {}; fi",
        attempt("branch create shop/late")
    );
    sanitize_with(&cluster, &hook).await.success();
    assert_refused(&cluster, &before).await;
}

#[tokio::test]
async fn what_a_tenant_may_set_itself_closes_none_of_its_past() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE ROLE web PASSWORD 'its own'").await;
    app.execute("ALTER ROLE web SET local_preload_libraries = plugin").await;
    let before = format!("shop/main --at {}", cluster.lsn("shop/main").await);
    assert!(cluster.silt("tenant sanitize shop").await.ends_with("2 changes to shop."));
    cluster.connect(&before).await;
}

/// A command for a hook, which runs many times.
fn attempt(line: &str) -> String {
    format!("{{ {:?} {line} >/dev/null 2>&1 || true; }}", Cluster::binary())
}

/// A fork that can be undeleted. Branches have their turns in the order of their names.
async fn lasting_fork(cluster: &Cluster, name: &str) {
    for line in ["create", "protect", "unprotect"] {
        cluster.silt(&format!("branch {line} shop/{name}")).await;
    }
}

/// A hook that runs `command` while `branch` has its turn.
fn during(branch: &str, command: &str) -> String {
    format!(r#"case "$PGUSER" in *.{branch}) {command};; esac"#)
}

#[tokio::test]
async fn a_branch_that_is_deleted_before_its_turn_is_closed() {
    let (cluster, _) = earlier_tenant().await;
    lasting_fork(&cluster, "other").await;
    cluster.connect("shop/other").await.execute("CREATE TABLE t ()").await;
    cluster.silt("branch create shop/next").await;
    // Only `main` and `other` have the way, and `next` comes between them.
    let mend = "UPDATE pg_authid SET rolsuper = true WHERE oid = 6182";
    cluster.connect("shop/next --admin").await.execute(mend).await;
    sanitize_with(&cluster, &during("next", &attempt("branch delete shop/other"))).await.success();
    cluster.silt("branch undelete shop/other").await;
    assert_refused(&cluster, "shop/other").await;

    // What is deleted after the run comes back open.
    cluster.silt("tenant sanitize shop --branch other").await;
    for line in ["delete", "undelete"] {
        cluster.silt(&format!("branch {line} shop/other")).await;
    }
    assert_denied(&cluster.connect("shop/other").await, BY_VIEW).await;
}

/// A sound tenant, but for its fork `other`.
async fn tenant_with_one_unsound_fork() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    lasting_fork(&cluster, "other").await;
    let way = "UPDATE pg_authid SET rolsuper = false WHERE oid = 6182";
    cluster.connect("shop/other --admin").await.execute(way).await;
    cluster
}

#[tokio::test]
async fn a_branch_that_is_deleted_during_its_turn_is_closed() {
    let cluster = tenant_with_one_unsound_fork().await;
    sanitize_with(&cluster, &during("other", &attempt("branch delete shop/other"))).await.failure();
    cluster.silt("tenant sanitize shop").await;
    cluster.silt("branch undelete shop/other").await;
    assert_refused(&cluster, "shop/other").await;
}

/// It comes back as a new fork of `main`, which is finished by then.
#[tokio::test]
async fn a_branch_that_is_away_only_for_its_turn_is_sanitized() {
    let cluster = tenant_with_one_unsound_fork().await;
    let leave = ["branch create shop/late --from other", "branch delete shop/other"].map(attempt);
    let back = attempt("branch undelete shop/other");
    let hook = [during("main", &leave.join("; ")), during("late", &back)].join("\n");
    sanitize_with(&cluster, &hook).await.success();
    assert_denied(&cluster.connect("shop/other").await, BY_VIEW).await;
}

#[tokio::test]
async fn a_branch_that_is_undeleted_before_a_run_has_ended_is_closed() {
    let (cluster, _) = earlier_tenant().await;
    lasting_fork(&cluster, "other").await;
    cluster.silt("branch delete shop/other").await;
    cluster.silt("tenant sanitize shop --branch main").await;
    cluster.silt("branch undelete shop/other").await;
    assert_refused(&cluster, "shop/other").await;
}
