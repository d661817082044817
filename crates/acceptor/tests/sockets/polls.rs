//! A writer's polls, which confirm its term on connections of their own.

use std::time::Duration;

use silt_base::ErrorKind;
use silt_log_client::WriterOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::client::freeze;
use crate::group::Group;

const STUCK: [u8; 64] = [0xAB; 64];

/// Passes on no request of a connection from its first [`STUCK`] on, as if that sync never ended.
async fn stall_at_the_mark(proxy: TcpListener, address: String) {
    while let Ok((client, _)) = proxy.accept().await {
        let (mut requests, mut to_client) = client.into_split();
        let (mut replies, mut to_acceptor) =
            TcpStream::connect(&address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut replies, &mut to_client).await });
        tokio::spawn(async move {
            let (mut bytes, mut is_stuck) = ([0; 4096], false);
            while let length @ 1.. = requests.read(&mut bytes).await? {
                is_stuck |= bytes[..length].windows(32).any(|it| STUCK.starts_with(it));
                if !is_stuck {
                    to_acceptor.write_all(&bytes[..length]).await?;
                }
            }
            std::io::Result::Ok(())
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poll_passes_a_commit_that_is_stuck_and_fails_once_there_is_a_successor() {
    let group = Group::start(256 << 20).await;
    for index in 0..3 {
        let address = group.address(index);
        tokio::spawn(stall_at_the_mark(freeze(&group, index).await, address));
    }
    let timeline = group.timeline();
    let options = WriterOptions { patience: Duration::from_secs(40), ..Default::default() };
    let (writer, start) = timeline.log.elect(options).await.unwrap();
    writer.poll().await.unwrap();

    writer.append(STUCK.to_vec().into()).unwrap();
    for _ in 0..100 {
        writer.poll().await.unwrap();
    }
    assert_eq!(writer.saved(), start);

    timeline.log.depose().await.unwrap();
    assert_eq!(writer.poll().await.unwrap_err().kind(), ErrorKind::Superseded);
}
