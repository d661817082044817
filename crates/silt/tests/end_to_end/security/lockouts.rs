//! Nobody can lock the others out.

use futures::future::join_all;
use silt_testkit::{Cluster, Session, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

async fn api_connection(url: &str, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

#[tokio::test]
async fn a_fork_that_takes_every_session_it_can_leaves_room_for_all_others() {
    let cluster = Cluster::builder().setting("SILT_SESSIONS_MAX", 20).start().await;
    for line in [
        "tenant create evil",
        "tenant create shop",
        "branch create evil/pr",
        "branch create evil/next",
    ] {
        cluster.silt(line).await;
    }
    let url = cluster.url("evil/pr").await;
    let held = join_all((0..20).map(|_| Session::try_connect(&url))).await;
    let refusal = held.iter().find_map(|session| session.as_ref().err()).unwrap();
    assert!(refusal.contains("evil has too many sessions"), "{refusal}");
    for branch in ["evil/main", "evil/next", "shop/main", "evil/pr --admin"] {
        cluster.connect(branch).await.execute("SELECT").await;
    }
}

/// With TLS the gateway keeps a copy of the client's socket.
#[tokio::test]
async fn a_session_that_postgres_has_ended_frees_its_place_though_the_client_stays() {
    let cluster = Cluster::builder().arguments("--tls").start().await;
    cluster.silt("tenant create shop").await;
    // An idle psql does not read its connection.
    let mut psql = cluster.command("psql shop/main");
    let _psql = psql.stdin(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let sessions = async || cluster.try_figure("gateway-1", "load").await;
    until("it has a session", async || sessions().await == Some(1)).await;
    cluster.silt("compute stop shop/main").await;
    until("the session is forgotten", async || sessions().await == Some(0)).await;
}

#[tokio::test]
async fn requests_whose_bodies_never_come_stop_only_their_own_token() {
    let cluster = Cluster::builder().embedded().setting("SILT_REQUESTS_MAX", 32).start().await;
    let (api, mut held) = (cluster.api().await.retrying_for(Default::default()), Vec::new());
    cluster.silt("tenant create shop").await;
    let own = cluster.silt("token create --tenant shop").await;
    let mut tokens = Vec::new();
    for tenant in ["a", "b", "c", "d"] {
        cluster.silt(&format!("tenant create {tenant}")).await;
        tokens.push((tenant, cluster.silt(&format!("token create --tenant {tenant}")).await));
    }
    let url = cluster.api_url().await;
    for (tenant, token) in &tokens {
        let head = format!(
            "POST /v1/tenants/{tenant}/branches HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: 9\r\n\r\n"
        );
        let greedy = api.with_token(Some(token));
        let refusal = loop {
            held.push(api_connection(&url, &head).await);
            if let Err(refusal) = greedy.tenant(tenant).await {
                break refusal;
            }
        };
        assert!(refusal.to_string().contains("too many requests"), "{refusal}");
    }
    api.tokens().await.unwrap();
    api.with_token(Some(&own)).tenant("shop").await.unwrap();
    cluster.connect("shop/main").await;
}

#[tokio::test]
async fn a_revoked_token_keeps_no_connection_and_finishes_no_request() {
    let cluster = Cluster::start_embedded().await;
    cluster.silt("tenant create shop").await;
    let token = cluster.json("token create --tenant shop").await;
    let [id, secret] = ["id", "secret"].map(|field| token[field].as_str().unwrap());
    let request =
        format!("GET /v1/tenants/shop HTTP/1.1\r\nAuthorization: Bearer {secret}\r\n\r\n");
    let mut stream = api_connection(&cluster.api_url().await, &request).await;
    stream.read_u8().await.unwrap();
    let head = format!(
        "PATCH /v1/tenants/shop/branches/main HTTP/1.1\r\nAuthorization: Bearer {secret}\r\n\
         Content-Length: 2\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    );
    let mut held = api_connection(&cluster.api_url().await, &head).await;
    // The controller asks for the body once it has admitted the token.
    assert_eq!(held.read_u8().await.unwrap(), b'H');

    cluster.silt(&format!("token revoke {id}")).await;
    // On a starved machine the controller has stopped waiting for it, and refused that.
    let _closed = held.write_all(b"{}").await;
    let mut reply = Vec::new();
    let _reset = held.read_to_end(&mut reply).await;
    let reply = String::from_utf8_lossy(&reply);
    assert!(reply.contains("was revoked") || reply.contains("took too long"), "{reply}");
    stream.write_all(request.repeat(2).as_bytes()).await.unwrap();
    let mut replies = Vec::new();
    let _reset = stream.read_to_end(&mut replies).await;
    assert_eq!(String::from_utf8_lossy(&replies).matches("401 Unauthorized").count(), 1);
    assert!(cluster.log_of("controller-1").contains(&format!("token {id}")));
}

#[tokio::test]
async fn a_failed_login_is_slowed_and_logged_whether_or_not_its_branch_exists() {
    let cluster = Cluster::start().await;
    cluster.silt("tenant create shop").await;
    let url = cluster.url("shop/main").await;
    for login in ["shop.main", "shop.nope", "nope.main"] {
        let began = std::time::Instant::now();
        let wrong = url.replace("shop.main:", &format!("{login}:wrong"));
        let refusal = Session::try_connect(&wrong).await.err().unwrap();
        assert!(refusal.contains("password authentication failed"), "{refusal}");
        assert!(began.elapsed().as_millis() >= 100);
        until("it is logged", async || cluster.log_of("gateway-1").contains(login)).await;
    }
}

#[tokio::test]
async fn the_states_that_restores_of_main_keep_give_way_on_a_full_host() {
    let cluster = Cluster::builder().setting("SILT_COMPUTES_MAX", 3).start().await;
    cluster.silt("tenant create evil").await;
    cluster.silt("tenant create shop").await;
    let mut held = Vec::new();
    for number in 0..3 {
        let at = cluster.lsn("evil/main").await;
        cluster.silt(&format!("branch restore evil/main --at {at} --keep-as k{number}")).await;
        held.push(cluster.connect(&format!("evil/k{number}")).await);
    }
    cluster.connect("shop/main").await.execute("SELECT").await;
}
