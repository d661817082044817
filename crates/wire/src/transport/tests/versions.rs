//! The choice of a version.

use std::time::Duration;

use silt_base::{ErrorKind, Result};
use tokio::net::TcpStream;

use super::*;
use crate::transport::{Outgoing, read_message, write_message};

/// It tells each client which version it has been given itself.
async fn server(versions: Versions) -> Server {
    let tell = async |mut incoming: Incoming| {
        write_message(&mut incoming.stream, &incoming.version).await.unwrap();
    };
    Server::start(versions, tell).await
}

/// What the client and the server each take the version to be.
async fn views(dialer: &Dialer, server: &Server) -> Result<[u32; 2]> {
    let Outgoing { version, mut stream } = dialer.dial(server.name, ANY_PROTOCOL).await?;
    Ok([version.0, read_message(&mut stream).await?])
}

#[tokio::test]
async fn both_ends_get_the_newest_version_that_both_speak() {
    let server = server(range(11, 13)).await;
    for (client, agreed) in [
        (range(10, 11), 11),
        (range(10, 12), 12),
        (range(12, 12), 12),
        (range(13, 15), 13),
        (range(10, 15), 13),
    ] {
        assert_eq!(views(&server.dialer(client), &server).await, Ok([agreed; 2]), "{client}");
    }
}

#[tokio::test]
async fn a_spare_connection_keeps_its_version() {
    let server = server(range(10, 12)).await;
    let dialer = server.dialer(range(11, 14));
    views(&dialer.with_spares(), &server).await.unwrap();
    while dialer.spare_count() == 0 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(views(&dialer.with_spares(), &server).await, Ok([12; 2]));
}

#[tokio::test]
async fn disjoint_ranges_are_refused_with_both_and_the_remedy() {
    let server = server(range(12, 13)).await;
    for (client, advice) in [
        (range(10, 11), "the client versions 10 to 11; upgrade the client"),
        (range(14, 14), "the client version 14; upgrade the server"),
    ] {
        let refusal = views(&server.dialer(client), &server).await.unwrap_err();
        // Any other kind would pass for the answer to the request that was to follow.
        assert_eq!(refusal.kind(), ErrorKind::Unavailable);
        let expected = format!("the server speaks versions 12 to 13, and {advice}");
        assert!(refusal.to_string().ends_with(&expected), "{refusal}");
    }
}

#[tokio::test]
async fn programs_from_before_ranges_are_told_why_they_are_refused() {
    let server = server(Versions::SUPPORTED).await;
    let token = server.secrets.of(Role::Gateway).token().clone();
    for version in [3_u32, 9] {
        let mut socket = TcpStream::connect(&server.address).await.unwrap();
        let greeting = (version, ANY_PROTOCOL, Some(server.name), &token, false);
        write_message(&mut socket, &greeting).await.unwrap();
        let refusal = read_message::<Result<()>>(&mut socket).await.unwrap().unwrap_err();
        let advice = format!("the client version {version}; upgrade the client");
        assert!(refusal.to_string().ends_with(&advice), "{refusal}");
    }
}
