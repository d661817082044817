//! The user can be a plain role, and Postgres sees where its client is.

use silt_testkit::{Cluster, postgres_program, run};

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
