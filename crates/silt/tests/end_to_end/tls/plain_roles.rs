//! The user can be a plain role, and Postgres sees where its client is.

use silt_testkit::{Cluster, Session, postgres_program, run};
use tokio_postgres::NoTls;

const WHO: &str = "select user, inet_client_addr() << '127.0.0.0/8', \
    client_port = inet_client_port() from pg_stat_activity where pid = pg_backend_pid()";

#[tokio::test]
async fn a_plain_role_names_its_branch_elsewhere_and_postgres_sees_its_address() {
    let relayed = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    for builder in [Cluster::builder(), relayed] {
        let cluster = builder.arguments("--tls").start().await;
        cluster.silt("tenant create shop").await;
        let url = cluster.url("shop/main").await;
        let parts = Vec::from_iter(url.split([':', '@', ',', '/']).filter(|it| !it.is_empty()));
        let [_scheme, _user, password, address, port, ..] = parts[..] else { panic!("{url}") };
        for branch in ["host=shop--main.db.test", "options='-c silt.branch=shop/main'"] {
            let target = format!(
                "hostaddr={address} port={port} dbname=app user=app password={password} \
                 channel_binding=require {branch}"
            );
            let answer = run(postgres_program("psql").args(["-qAtc", WHO, &target])).await;
            assert_eq!(answer.success(), "app|t|t");
        }
    }
}

#[tokio::test]
async fn a_branch_in_the_shells_options_leads_no_command_astray() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute("create role web login").await;
    cluster.silt("branch create shop/fork").await;
    for (line, role) in [
        ("run shop/main -- psql", "app"),
        ("psql shop/fork", "app"),
        ("psql shop/fork -U web", "web"),
    ] {
        let mut silt = cluster.command(line);
        silt.args(["-XAtc", "select user, current_setting('my.note')"]);
        silt.env("PGOPTIONS", r"-c silt.branch=shop/main -c my.note=a\ \ b");
        assert_eq!(run(&mut silt).await.success(), format!("{role}|a  b"));
    }
}

#[tokio::test]
async fn a_role_with_a_dot_opens_a_read_only_url() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(r#"create role "ann.lee" login"#).await;
    let url = cluster.url(&format!("shop/main --at {}", cluster.lsn("shop/main").await)).await;
    let mut config: tokio_postgres::Config = url.parse().unwrap();
    let place = config.get_user().unwrap().replace("app.shop.", "-c silt.branch=shop/");
    drop(config.user("ann.lee").options(place).connect(NoTls).await.unwrap());
    assert!(config.options("-c silt.branch=shop/main").connect(NoTls).await.is_err());
}

#[tokio::test]
async fn every_role_gets_all_connections_but_the_reserved_ones() {
    let cluster = Cluster::start().await;
    let app = cluster.create_tenant("shop").await;
    app.execute("create role web login").await;
    let url = cluster.url("shop/main").await.replace("//app.", "//web.");
    let (mut sessions, mut refusals) = (vec![app], 0);
    while sessions.len() < 97 {
        match Session::try_connect(&url).await {
            Ok(session) => sessions.push(session),
            // One of the host's sessions may still be leaving as the next begins. Many tries
            // would also find a moment with neither.
            Err(refusal) => {
                refusals += 1;
                assert!(refusals < 5, "{refusal}");
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            }
        }
    }
    assert_eq!(sessions[96].value("show superuser_reserved_connections").await, "3");
    cluster.connect("shop/main --admin").await;
}
