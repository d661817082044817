//! Real drivers reach the gateway by the URLs made for them, and no other server.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use silt_testkit::{Cluster, Outcome, repository_file, run, until};
use silt_wire::security::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::process::Command;

use super::{Authority, ECDSA, TLS_REQUEST, cluster_with_tls, connect_to_gateway, psql};

/// Each with its words for a server that it does not trust.
const DRIVERS: [(&str, &str); 7] = [
    ("libpq", "channel binding check failed"),
    ("node-postgres", "UNABLE_TO_GET_ISSUER_CERT"),
    ("asyncpg", "certificate verify failed"),
    ("sqlalchemy", "channel binding check failed"),
    ("sqlalchemy-asyncpg", "certificate verify failed"),
    ("jdbc", "unable to find valid certification path"),
    ("rails", "channel binding check failed"),
];

/// The release of `pg` that the example asks for.
async fn install_node_postgres(cluster: &Cluster) {
    let package = repository_file("examples/node/package.json");
    fs::copy(package, cluster.dir().join("package.json")).unwrap();
    let mut npm = Command::new("npm");
    npm.args(["install", "--no-audit", "--prefer-offline"]);
    run(npm.current_dir(cluster.dir())).await.success();
}

/// A shell command that prints 42, fetched from `DATABASE_URL`. It runs in the cluster's directory.
fn job(driver: &str) -> String {
    let here = repository_file("crates/silt/tests/end_to_end/tls");
    let here = here.display();
    match driver {
        "libpq" => r#"psql -XAtc 'select 6 * 7' "$DATABASE_URL""#.to_owned(),
        "node-postgres" => r#"node -e '
            const client = new (require("pg").Client)(process.env.DATABASE_URL);
            client.connect().then(() => client.query("select 6 * 7 as answer"))
                .then(({ rows }) => { console.log(`${rows[0].answer}`); client.end(); })'"#
            .to_owned(),
        "rails" => r#"ruby -r active_record -e 'ActiveRecord::Base.establish_connection(ENV["DATABASE_URL"])
            puts ActiveRecord::Base.connection.select_value("select 6 * 7")'"#
            .to_owned(),
        "jdbc" => format!("java -cp /usr/share/java/postgresql.jar '{here}/Query.java'"),
        _ => format!("/usr/bin/python3 '{here}/query.py' {driver}"),
    }
}

pub async fn query(cluster: &Cluster, driver: &str, url: &str) -> Outcome {
    let mut shell = Command::new("sh");
    run(shell.args(["-c", &job(driver)]).env("DATABASE_URL", url).current_dir(cluster.dir())).await
}

/// `silt run` with `options`.
async fn query_a_fork(cluster: &Cluster, driver: &str, options: &str) -> Outcome {
    let mut silt = cluster.command(&format!("run shop/main {options} -- sh -c"));
    run(silt.arg(job(driver)).current_dir(cluster.dir())).await
}

#[tokio::test]
async fn every_driver_connects_with_tls_and_two_gateways() {
    every_driver_connects(cluster_with_tls("--gateways 2").await).await;
}

#[tokio::test]
async fn every_driver_connects_in_plain_text_with_two_gateways() {
    let cluster = Cluster::builder().arguments("--gateways 2").start().await;
    cluster.silt("tenant create shop").await;
    every_driver_connects(cluster).await;
}

async fn every_driver_connects(cluster: Cluster) {
    install_node_postgres(&cluster).await;
    // The path of the authority must survive in a URL.
    let authority = cluster.dir().join("our authority & 100%+é.pem");
    fs::copy(cluster.dir().join("secrets/authority.pem"), &authority).unwrap();
    let mut urls = Vec::new();
    for (driver, _) in DRIVERS {
        let mut silt = cluster.command(&format!("url shop/main --driver {driver}"));
        let url = run(silt.env("SILT_CA_FILE", &authority)).await.success();
        assert_eq!(query(&cluster, driver, &url).await.success(), "42", "{url}");
        let own = format!("--driver {driver}");
        // Only these have a syntax of their own.
        let plain = (!["jdbc", "sqlalchemy-asyncpg"].contains(&driver)).then_some("");
        for options in plain.into_iter().chain([&own[..], &format!("--direct {own}")]) {
            assert_eq!(query_a_fork(&cluster, driver, options).await.success(), "42", "{driver}");
        }
        urls.push((driver, url));
    }
    urls.retain(|(driver, _)| !["node-postgres", "rails"].contains(driver));
    for gateway in ["gateway-1", "gateway-2"] {
        cluster.kill_node(gateway).await;
        for (driver, url) in &urls {
            assert_eq!(query(&cluster, driver, url).await.success(), "42", "without {gateway}");
        }
        cluster.start_node(gateway).await;
    }
}

#[tokio::test]
async fn drivers_that_try_no_other_gateway_after_a_timeout_outlast_a_slow_wake() {
    let cluster = cluster_with_tls("--gateways 2 --pageservers 1").await;
    // Each thaws the page server itself, so that its own start takes nothing off the wait.
    let server = cluster.pid_of("pageserver-1");
    let python = |seconds: f32, settings: &str| {
        format!(
            "import os, psycopg, signal, sys, threading; \
             threading.Timer({seconds}, os.kill, ({server}, signal.SIGCONT)).start(); \
             print(psycopg.connect(sys.argv[1], {settings}).execute('select 6 * 7').fetchone()[0])"
        )
    };
    let ruby = format!(
        "require 'pg'; Thread.new {{ sleep 2.5; Process.kill('CONT', {server}) }}; \
         puts PG.connect(ARGV[0]).exec('select 6 * 7').values"
    );
    for (tenant, program, flag, script) in [
        ("python", "/usr/bin/python3", "-c", python(2.5, "")),
        ("ruby", "ruby", "-e", ruby),
        // This logs in just as PgBouncer does.
        ("unbound", "/usr/bin/python3", "-c", python(4.5, "channel_binding='disable'")),
    ] {
        cluster.silt(&format!("tenant create {tenant}")).await;
        let url = cluster.url(&format!("{tenant}/main")).await;
        cluster.pause_node("pageserver-1");
        let outcome = run(Command::new(program).args([flag, &script, &url])).await;
        cluster.resume_node("pageserver-1");
        assert_eq!(outcome.success(), "42");
    }
}

#[tokio::test]
async fn so_does_pgbouncer() {
    let cluster = cluster_with_tls("--pageservers 1").await;
    let url = cluster.url("shop/main").await;
    let parts = Vec::from_iter(url.split([':', '@', ',', '/']).filter(|it| !it.is_empty()));
    let [_scheme, user, password, host, port, ..] = parts[..] else { panic!("{url}") };
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
    let place = dir.path().display();
    let settings = format!(
        "[databases]\napp = host={host} port={port} user={user} password={password} timezone=UTC\n\
         [pgbouncer]\nunix_socket_dir = {place}\nauth_type = any\nserver_tls_sslmode = require\n\
         server_login_retry = 1\nserver_connect_timeout = 100\nlogfile = log\n"
    );
    fs::write(dir.path().join("pooler.ini"), settings).unwrap();
    let mut pooler = Command::new("/usr/sbin/pgbouncer");
    if rustix::process::getuid().is_root() {
        const NOBODY: u32 = 65534;
        pooler.uid(NOBODY);
    }
    pooler.args(["--quiet", "pooler.ini"]).current_dir(&dir).kill_on_drop(true);
    let _pooler = pooler.spawn().unwrap();
    let log = || fs::read_to_string(dir.path().join("log")).unwrap_or_default();
    until("it listens", async || log().contains("process up")).await;

    cluster.pause_node("pageserver-1");
    let thaw = async {
        until("it has a client", async || log().contains("login attempt")).await;
        tokio::time::sleep(Duration::from_millis(3500)).await;
        cluster.resume_node("pageserver-1");
    };
    let pooled = format!("host={place} port=6432 user=app dbname=app");
    assert_eq!(tokio::join!(psql(&pooled), thaw).0.success(), "42");
    assert!(!log().contains("partial pkt"), "{}", log());
}

#[tokio::test]
async fn run_passes_the_authority_to_drivers_that_get_the_default_url() {
    let cluster = cluster_with_tls("").await;
    install_node_postgres(&cluster).await;
    for driver in ["libpq", "node-postgres", "asyncpg", "sqlalchemy"] {
        assert_eq!(query_a_fork(&cluster, driver, "--direct").await.success(), "42", "{driver}");
    }
    let others = cluster.dir().join("others.pem");
    fs::write(&others, "what Node.js trusted before").unwrap();
    let mut silt = cluster.command("run shop/main -- sh -c");
    silt.arg(r#"cat "$NODE_EXTRA_CA_CERTS"; echo; echo "$PGSSLROOTCERT""#);
    let printed = run(silt.env("NODE_EXTRA_CA_CERTS", others)).await.success();
    assert!(printed.contains("what Node.js trusted before"), "{printed}");
    assert!(!fs::exists(printed.lines().last().unwrap()).unwrap(), "the copy was left");
}

/// The server in the middle has a certificate for the right name, and passes on all that it gets.
#[tokio::test]
async fn every_driver_refuses_a_server_with_another_certificate() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = Cluster::builder().arguments("--tls");
    let cluster =
        builder.setting("SILT_GATEWAY_ADDRESS", listener.local_addr().unwrap()).start().await;
    cluster.silt("tenant create shop").await;
    install_node_postgres(&cluster).await;
    let other = Authority::new().await;
    other.issue("other", "127.0.0.1", ECDSA, "").await;
    let [chain, key] = ["other.pem", "other.key"].map(|name| other.read(name));
    let identity = Identity::from_pem(chain.as_bytes(), key.as_bytes()).unwrap();
    let relay = async {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let (mut gateway, tls) = (connect_to_gateway(&cluster).await, identity.acceptor());
            tokio::spawn(async move {
                // A forwarder begins its handshake without asking.
                let mut first = [0];
                client.peek(&mut first).await?;
                if first[0] == TLS_REQUEST[0] {
                    client.read_exact(&mut [0; TLS_REQUEST.len()]).await?;
                    client.write_all(b"S").await?;
                }
                tokio::io::copy_bidirectional(&mut tls.accept(client).await?, &mut gateway).await
            });
        }
    };
    let checks = async {
        let url = cluster.url("shop/main").await;
        let unchecked = url.replace("channel_binding=require", "channel_binding=disable");
        assert_eq!(psql(&unchecked).await.success(), "42", "the relay must work");
        for (driver, complaint) in DRIVERS {
            let url = cluster.url(&format!("shop/main --driver {driver}")).await;
            let refusal = query(&cluster, driver, &url).await.failure();
            assert!(refusal.contains(complaint), "{driver}: {refusal}");
        }
        for driver in ["libpq", "node-postgres", "asyncpg", "sqlalchemy"] {
            let refusal = query_a_fork(&cluster, driver, "--direct").await.failure();
            assert!(refusal.contains("certificate"), "{driver}: {refusal}");
        }
        let refusal = query_a_fork(&cluster, "libpq", "").await.failure();
        assert!(refusal.contains("channel binding check failed"), "the forwarder: {refusal}");
    };
    tokio::select! {
        () = checks => {}
        never = relay => never,
    }
}

#[tokio::test]
async fn the_github_action_passes_on_the_authority_and_takes_a_driver() {
    let cluster = cluster_with_tls("").await;
    install_node_postgres(&cluster).await;
    let token = cluster.silt("token create --tenant shop --forks-only").await;
    let api = cluster.api_url().await;
    let [outputs, variables] = ["outputs", "variables"].map(|name| cluster.dir().join(name));
    let action = async |driver: &str| {
        let mut script = Command::new(repository_file("integrations/github-action/branch.sh"));
        for (name, file) in [("GITHUB_OUTPUT", &outputs), ("GITHUB_ENV", &variables)] {
            fs::write(file, "").unwrap();
            script.env(name, file);
        }
        script.env("RUNNER_TEMP", cluster.dir()).env("AUTHORITY", cluster.secret("authority.pem"));
        script.envs([("SILT_URL", &*api), ("SILT_TOKEN", &token), ("DRIVER", driver)]);
        script.envs([("ACTION", "create"), ("TENANT", "shop"), ("BRANCH", "pr-7")]);
        run(script.envs([("FROM", "main"), ("TTL_SECONDS", "3600")])).await
    };
    let read = |file| -> HashMap<String, String> {
        let text = fs::read_to_string(file).unwrap();
        let pairs = text.lines().map(|line| line.split_once('=').unwrap());
        pairs.map(|(name, value)| (name.into(), value.into())).collect()
    };
    action("libpq").await.success();
    assert!(!read(&variables).contains_key("PGSSLROOTCERT"), "it would apply to other servers");
    for driver in ["libpq", "node-postgres", "asyncpg"] {
        let mut step = Command::new("sh");
        step.args(["-c", &job(driver)]).current_dir(cluster.dir()).envs(read(&variables));
        step.env("DATABASE_URL", &read(&outputs)["database-url"]);
        step.env("PGSSLROOTCERT", &read(&outputs)["authority-file"]);
        assert_eq!(run(&mut step).await.success(), "42");
    }
    for (driver, _) in DRIVERS {
        let printed = action(driver).await.success();
        let url = &read(&outputs)["database-url"];
        assert!(url.contains(printed.strip_prefix("::add-mask::").unwrap()), "{printed}");
        assert_eq!(query(&cluster, driver, url).await.success(), "42", "{driver}");
    }
    let unknown = action("odbc").await;
    assert!(unknown.code == Some(1) && unknown.stdout.contains("node-postgres"), "{unknown:?}");
}
