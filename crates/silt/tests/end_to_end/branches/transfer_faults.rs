//! Imports and exports that meet a failing controller, or a restore.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use silt_api::{At, Client, ClientOptions, RestoreBranch};
use silt_testkit::{Cluster, run};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Returns a URL that leads to the controller. The first bytes of a request whose path has `word`
/// wait for `hook`, and the connection is cut unless that returns true.
pub async fn relay<F: Future<Output = bool> + Send>(
    cluster: &Cluster,
    word: &'static str,
    hook: impl Fn() -> F + Clone + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let controller = cluster.api_url().await.replace("http://", "");
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(controller) = TcpStream::connect(&controller).await else { continue };
            let (mut replies, mut onward) = controller.into_split();
            let ((mut requests, mut back), hook) = (client.into_split(), hook.clone());
            tokio::spawn(async move { tokio::io::copy(&mut replies, &mut back).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 4096];
                while let Ok(length @ 1..) = requests.read(&mut buffer).await {
                    let is_meant = String::from_utf8_lossy(&buffer[..length]).contains(word);
                    if is_meant && !hook().await
                        || onward.write_all(&buffer[..length]).await.is_err()
                    {
                        return;
                    }
                }
            });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_shows_the_head_of_one_history_even_if_a_restore_comes_meanwhile() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await.execute("create table notes (note text)").await;
    let (api, early) = (cluster.api().await, cluster.lsn("shop/main").await);
    cluster.connect("shop/main").await.execute("insert into notes values ('left')").await;
    let restore = move || {
        let api = api.clone();
        async move {
            let wanted = RestoreBranch { at: At::Position(early), keep_as: None };
            api.restore_branch("shop", "main", &wanted).await.is_ok()
        }
    };
    let urls = relay(&cluster, "/export", restore).await;
    let token = Some(cluster.secret("operator.token"));
    let client = Client::new(ClientOptions { token, ..ClientOptions::new(&urls) }).unwrap();
    assert_eq!(client.export("shop", "main", None).await.unwrap().0, early);
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_pass_over_a_url_that_is_not_silts_and_a_controller_that_fails() {
    let cluster = Cluster::start_embedded().await;
    cluster.create_tenant("shop").await.execute("create table notes as select 'kept'").await;
    let stranger = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut urls = vec![format!("http://{}", stranger.local_addr().unwrap())];
    tokio::spawn(axum::serve(stranger, axum::Router::new()).into_future());
    // Whichever controller is asked first cuts the transfer off.
    let transfers = Arc::new(AtomicU64::new(0));
    let directory = cluster.dir().join("exported").display().to_string();
    for (word, line) in [
        ("/export", format!("tenant export shop/main --to {directory}")),
        ("/pieces/0 ", format!("tenant import copy --from {directory}")),
    ] {
        transfers.store(0, SeqCst);
        urls.truncate(1);
        for transfers in [transfers.clone(), transfers.clone()] {
            let is_second = move || std::future::ready(transfers.fetch_add(1, SeqCst) > 0);
            urls.push(relay(&cluster, word, is_second).await);
        }
        let mut command = cluster.command(&line);
        command.env("SILT_URL", urls.join(",")).env("SILT_TOKEN", cluster.secret("operator.token"));
        run(&mut command).await.success();
        assert_eq!(transfers.load(SeqCst), 2);
    }
    assert_eq!(cluster.connect("copy/main").await.rows("table notes").await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_goes_on_when_its_page_server_is_replaced() {
    let cluster = Cluster::builder().embedded().arguments("--pageservers 1").start().await;
    let beyond_buffers =
        "create table notes as select repeat('x', 900) from generate_series(1, 30000)";
    cluster.create_tenant("shop").await.execute(beyond_buffers).await;
    let api = cluster.api().await;
    let (_, mut download) = api.export("shop", "main", None).await.unwrap();
    cluster.silt("up --detach --pageservers 2").await;
    cluster.silt("node drain pageserver-1").await;
    cluster.kill_node("pageserver-1").await;
    let mut left = download.length();
    while let Some(bytes) = download.next().await.unwrap() {
        left -= bytes.len() as u64;
    }
    assert_eq!(left, 0);
}
