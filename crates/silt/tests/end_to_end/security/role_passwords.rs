//! Roles log in with their own passwords, and with those only where and while they should.

use silt_forwarder::{Forwarder, Options};
use silt_testkit::{Cluster, Session};

use crate::branches::import_sources::primary;
use crate::branches::resumed_imports::url_of;

const WRONG: &str = "password authentication failed";

/// Logs in where `url` leads, with `role` in place of `app`. `suffix` ends the user name.
async fn log_in(url: &str, (role, suffix): (&str, &str), password: &str) -> Result<String, String> {
    let (user, rest) = url.strip_prefix("postgresql://app").unwrap().split_once(':').unwrap();
    let place = rest.split_once('@').unwrap().1;
    let url = format!("postgresql://{role}{user}{suffix}:{password}@{place}");
    Ok(Session::try_connect(&url).await?.value("SELECT session_user").await)
}

fn password_of(url: &str) -> &str {
    url.split_once('@').unwrap().0.rsplit_once(':').unwrap().1
}

/// Whether the password opens the role. Any other refusal than of the password fails the test.
pub async fn opens(url: &str, role: &str, password: &str) -> bool {
    let suffix = if ["app", "admin"].contains(&role) { "~own" } else { "" };
    match log_in(url, (role, suffix), password).await {
        Ok(user) => assert_eq!(user, role),
        Err(refusal) => {
            assert!(refusal.contains(WRONG), "{refusal}");
            return false;
        }
    }
    true
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_logs_in_with_its_password_directly_and_through_a_forwarder() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    let admin = cluster.connect("shop/main --admin").await;
    admin.execute("CREATE ROLE boss LOGIN SUPERUSER PASSWORD 'boss'").await;
    admin.execute("ALTER ROLE admin PASSWORD 'admin'; ALTER ROLE app PASSWORD 'app'").await;
    let roles = "CREATE ROLE other LOGIN; CREATE ROLE closed PASSWORD 'closed';
        CREATE ROLE past LOGIN PASSWORD 'past' VALID UNTIL '2001-01-01';
        CREATE ROLE future LOGIN PASSWORD 'future' VALID UNTIL '2999-01-01'";
    app.execute(roles).await;
    let direct = cluster.url("shop/main").await;
    let forwarder = Forwarder::start(&direct, Options::default()).await.unwrap();

    for url in [&direct, forwarder.url()] {
        app.execute("CREATE ROLE web LOGIN PASSWORD 'first'").await;
        assert!(opens(url, "web", "first").await && opens(url, "web", password_of(url)).await);
        assert!(opens(url, "future", "future").await && opens(url, "app", "app").await);
        for role in ["other", "app", "admin", "boss", "nobody"] {
            assert!(!opens(url, role, "first").await, "{role}");
        }
        for role in ["closed", "past", "boss", "admin"] {
            assert!(!opens(url, role, role).await, "{role}");
        }
        app.execute("BEGIN; ALTER ROLE web PASSWORD 'unsure'").await;
        assert!(!opens(url, "web", "unsure").await && opens(url, "web", "first").await);
        app.execute("ROLLBACK; SET synchronous_commit = off").await;
        app.execute("ALTER ROLE web PASSWORD 'second'").await;
        assert!(opens(url, "web", "second").await && !opens(url, "web", "first").await);
        app.execute("RESET synchronous_commit; ALTER ROLE web RENAME TO site").await;
        assert!(opens(url, "site", "second").await);
        app.execute("ALTER ROLE site PASSWORD NULL").await;
        assert!(!opens(url, "site", "second").await);
        app.execute("DROP ROLE site").await;
    }
    let labels =
        "SELECT count(*) FROM pg_shseclabel WHERE objoid NOT IN (SELECT oid FROM pg_roles)";
    assert_eq!(
        [app.number(labels).await, app.number("SELECT count(*) FROM pg_seclabels").await],
        [0; 2]
    );
    // A forwarder's login may go on to name any role, so it takes only the branch's password.
    let posing = direct.replacen("app.", "future.", 1).replace(password_of(&direct), "future");
    let posing = Forwarder::start(&posing, Options::default()).await.unwrap();
    let refusal = Session::try_connect(&posing.url().replacen("//future", "//other", 1)).await;
    assert!(refusal.is_err_and(|refusal| refusal.contains(WRONG)));
    let past = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    assert!(!opens(&past, "future", "future").await);

    cluster.silt("compute stop shop/main").await;
    let is_awake = async || cluster.api().await.compute("shop", "main").await.is_ok();
    for url in [&direct, forwarder.url()] {
        assert!(!opens(url, "future", "guess").await && !opens(url, "past", "past").await);
    }
    assert!(!is_awake().await);
    assert!(opens(&direct, "future", "future").await && is_awake().await);
}

#[tokio::test]
async fn forks_of_protected_branches_and_rotations_void_passwords() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("CREATE ROLE web LOGIN PASSWORD 'live'").await;
    let opened = async |branch: &str, role, password| {
        opens(&cluster.url(&format!("shop/{branch}")).await, role, password).await
    };
    cluster.silt("branch create shop/stage").await;
    let stage = cluster.connect("shop/stage").await;
    // Neither another change to the role, nor a password that was refused, makes the old one new.
    let failed =
        "DO $$BEGIN ALTER ROLE web PASSWORD 'x' CONNECTION LIMIT -5; EXCEPTION WHEN others THEN
        ALTER ROLE web CONNECTION LIMIT 9; END$$";
    stage.execute(&format!("{failed}; CREATE ROLE tester LOGIN PASSWORD 'test'")).await;
    assert!(opened("main", "web", "live").await && !opened("stage", "web", "live").await);

    cluster.silt("branch create shop/pr --from stage").await;
    assert!(opened("pr", "tester", "test").await && !opened("pr", "web", "live").await);
    cluster.silt("branch create shop/worker --from pr").await;
    cluster.silt("branch reset shop/worker").await;
    assert!(opened("worker", "tester", "test").await);
    cluster.silt("branch create shop/late --from pr").await;
    cluster.silt("branch rotate-password shop/pr").await;
    cluster.silt("branch reset shop/late").await;
    assert!(!opened("late", "tester", "test").await);
    cluster.silt("branch create shop/other --from stage").await;
    cluster.silt("branch protect shop/stage").await;
    assert!(opened("stage", "tester", "test").await);
    for fork in ["other", "pr", "worker"] {
        cluster.silt(&format!("branch reset shop/{fork}")).await;
        assert!(!opened(fork, "tester", "test").await, "{fork}");
    }

    cluster.silt("branch rotate-password shop/main --keep-roles").await;
    assert!(opened("main", "web", "live").await);
    let before = cluster.lsn("shop/main").await;
    cluster.silt("branch rotate-password shop/main").await;
    assert!(!opened("main", "web", "live").await);
    cluster.connect("shop/main").await.execute("ALTER ROLE web PASSWORD 'next'").await;
    assert!(opened("main", "web", "next").await);
    cluster.silt(&format!("branch restore shop/main --at {before} --keep-as kept")).await;
    assert!(!opened("main", "web", "live").await && !opened("kept", "web", "next").await);
}

#[tokio::test]
async fn a_gateway_that_goes_by_memory_lets_no_replaced_password_in() {
    let cluster = Cluster::start_embedded().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("CREATE ROLE web LOGIN PASSWORD 'first'").await;
    let url = cluster.url("shop/main").await;
    assert!(opens(&url, "web", "first").await);

    cluster.kill_node("controller-1").await;
    assert!(opens(&url, "web", "first").await);
    app.execute("ALTER ROLE web PASSWORD 'second'").await;
    assert!(!opens(&url, "web", "first").await && opens(&url, "web", password_of(&url)).await);
    let refusal = log_in(&url, ("web", ""), "second").await.unwrap_err();
    assert!(!refusal.contains(WRONG), "{refusal}");
}

#[tokio::test]
async fn an_unmasked_import_keeps_passwords_for_main_and_outside_its_pages() {
    let (cluster, (source, session)) = tokio::join!(Cluster::start(), primary(1));
    let roles = "CREATE ROLE web LOGIN PASSWORD 'web'; CREATE ROLE app LOGIN PASSWORD 'app';
        CREATE ROLE boss LOGIN SUPERUSER PASSWORD 'boss'; ALTER ROLE postgres PASSWORD 'postgres'";
    session.execute(roles).await;
    let key = "SELECT split_part(rolpassword, '$', 3) FROM pg_authid WHERE rolname = 'web'";
    let key = session.value(key).await;

    for (name, option) in [("files", ""), ("rows", " --logical")] {
        cluster.silt(&format!("tenant import {name} --from {}{option}", url_of(&source))).await;
        cluster.silt(&format!("branch create {name}/fork")).await;
        let (main, fork) = (format!("{name}/main"), format!("{name}/fork"));
        let (url, fork_url) = (cluster.url(&main).await, cluster.url(&fork).await);
        for role in ["web", "app", "boss", "postgres"] {
            let is_ordinary = ["web", "app"].contains(&role);
            assert_eq!(opens(&url, role, role).await, is_ordinary, "{name} {role}");
            assert!(!opens(&fork_url, role, role).await, "{name} {role}");
        }
        let file =
            "SELECT encode(pg_read_binary_file(pg_relation_filepath('pg_authid')), 'escape')";
        assert!(
            !cluster.connect(&format!("{fork} --admin")).await.value(file).await.contains(&key)
        );

        cluster.connect(&main).await.execute("ALTER ROLE web PASSWORD NULL").await;
        assert!(!opens(&url, "web", "web").await);
        cluster.silt(&format!("branch rotate-password {main}")).await;
        assert!(!opens(&url, "app", "app").await);
    }
}
