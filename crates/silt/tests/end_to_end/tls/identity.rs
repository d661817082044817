//! What Postgres says of its client's connection, and of itself, is true.

use silt_testkit::{Cluster, postgres_program, run};

const TLS: &str = "select ssl, version, cipher, bits from pg_stat_ssl where pid = pg_backend_pid()";
const SSLINFO: &str = "select ssl_is_used(), ssl_version(), ssl_cipher(), mine.ssl_is_used()";
const SETTING: &str = "select current_setting('ssl')";
const SERVER: &str = "select host(inet_server_addr()) || ':' || inet_server_port()";
const IDENTIFIER: &str = "select system_identifier from pg_control_system()";
/// Has Postgres compile every statement, if it was built with that ability.
const COMPILED: &str = "set jit_above_cost = 0";
/// Has a parallel worker run the statements that allow it.
const IN_A_WORKER: &str = "select from set_config(case when current_setting('server_version_num')::int \
    < 160000 then 'force_parallel_mode' else 'debug_parallel_query' end, 'on', false)";

/// The lines that one session of `psql` prints.
async fn answers(url: &str, statements: &[&str]) -> Vec<String> {
    let mut psql = postgres_program("psql");
    psql.args(["-XqAt", "-v", "ON_ERROR_STOP=1", url]);
    psql.args(statements.iter().flat_map(|it| ["-c", it]));
    run(&mut psql).await.success().lines().map(String::from).collect()
}

async fn start(builder: silt_testkit::Builder) -> Cluster {
    let cluster = builder.start().await;
    cluster.silt("tenant create shop").await;
    let set_up = "create extension sslinfo; create schema mine;
        create function mine.ssl_is_used() returns text language sql as $$select 'mine'$$;
        grant usage on schema mine to public";
    answers(&cluster.url("shop/main --admin").await, &[set_up]).await;
    cluster
}

/// `TLSv1.3` is handed over unless the host is remote, and `TLSv1.2` is relayed.
async fn assert_connections_are_described(builder: silt_testkit::Builder) {
    let cluster = start(builder.arguments("--tls")).await;
    for version in ["TLSv1.3", "TLSv1.2"] {
        let url = format!("{}&ssl_max_protocol_version={version}", cluster.url("shop/main").await);
        let by_the_client = answers(&url, &[r"\conninfo"]).await.join(" ");
        let statements = [TLS, SSLINFO, SERVER, SETTING, IN_A_WORKER, SETTING];
        let [tls, sslinfo, server, settings @ ..] = &answers(&url, &statements).await[..] else {
            panic!("an answer is missing");
        };
        let cipher = tls.split('|').nth(2).unwrap();
        assert!(
            by_the_client.split([' ', ',', '|']).any(|it| it == cipher),
            "{by_the_client}: {tls}"
        );
        let bits = if cipher.contains("128") { 128 } else { 256 };
        assert_eq!(*tls, format!("t|{version}|{cipher}|{bits}"));
        assert_eq!(*sslinfo, format!("t|{version}|{cipher}|mine"));
        assert!(server.contains(':') && url.contains(server), "{server} is not in {url}");
        assert_eq!(settings, ["on", "on"]);
        assert_eq!(answers(&url, &[COMPILED, SSLINFO, SERVER]).await, [&sslinfo[..], server]);
    }
}

#[tokio::test]
async fn postgres_describes_a_clients_tls_and_the_address_that_it_has_reached() {
    assert_connections_are_described(Cluster::builder()).await;
}

#[tokio::test]
async fn postgres_describes_the_connection_of_a_client_on_another_machine() {
    let relayed = Cluster::builder().setting("SILT_PLANTED_BUG", "host-seems-remote");
    assert_connections_are_described(relayed).await;
}

#[tokio::test]
async fn postgres_claims_no_tls_in_plain_text_and_names_its_user_and_its_tenant() {
    let cluster = start(Cluster::builder()).await;
    let url = cluster.url("shop/main").await;
    assert_eq!(answers(&url, &[TLS, SSLINFO, SETTING]).await, ["f|||", "f|||mine", "off"]);
    if cluster
        .connect("shop/main")
        .await
        .number("select current_setting('server_version_num')::int8")
        .await
        >= 160_000
    {
        let user = "select system_user";
        assert_eq!(answers(&url, &[user, IN_A_WORKER, user]).await, ["scram-sha-256:app"; 2]);
    }

    cluster.silt("branch create shop/fork").await;
    cluster.silt("tenant create other").await;
    let identifier = answers(&url, &[IDENTIFIER]).await;
    assert_eq!(answers(&url, &[IN_A_WORKER, IDENTIFIER]).await, identifier);
    let in_an_expression = "select (pg_control_system()).system_identifier";
    assert_eq!(answers(&url, &[COMPILED, in_an_expression]).await, identifier);
    assert_eq!(answers(&cluster.url("shop/fork").await, &[IDENTIFIER]).await, identifier);
    assert_ne!(answers(&cluster.url("other/main").await, &[IDENTIFIER]).await, identifier);
    let export = cluster.dir().join("export");
    cluster.silt(&format!("tenant export shop/main --to {}", export.display())).await;
    let control = std::fs::read(export.join("global/pg_control")).unwrap();
    assert_eq!([u64::from_le_bytes(*control.first_chunk().unwrap()).to_string()], *identifier);
}
