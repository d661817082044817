//! Tells a slow network from a slow process.

use std::os::fd::AsFd;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::transport::tcp_info;

/// A run makes some twenty round trips in series, so from here on it loses over a second.
pub const DISTANT_FROM: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether the network is to blame for a call to `address` that `took` so long.
///
/// A busy node answers late too. So this opens a connection, and asks the kernel how long its
/// handshake took, which waits for no process at either end.
pub async fn is_distant(address: &str, took: Duration) -> bool {
    took >= DISTANT_FROM && round_trip_to(address).await.is_some_and(|it| it >= DISTANT_FROM)
}

async fn round_trip_to(address: &str) -> Option<Duration> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok()?;
    Some(Duration::from_micros(tcp_info(socket.as_fd()).ok()?.tcpi_rtt.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_process_that_answers_nothing_is_not_distant() {
        let never_accepts = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = never_accepts.local_addr().unwrap().to_string();
        assert!(round_trip_to(&address).await.is_some_and(|it| !it.is_zero()));
        assert!(!is_distant(&address, Duration::from_secs(2)).await);
    }
}
