//! Keeps a draining gateway from stopping under a run that knows no other, while it has no session.

use std::convert::Infallible;
use std::time::Duration;

use silt_api::{Driver, PostgresUrl};
use silt_logical::Server;
use silt_wire::protocol::control::Login;
use tokio::time::sleep;

const LOGIN_INTERVAL_MIN: Duration = Duration::from_secs(5);

pub async fn hold_gateway(url: &str, driver: Driver) -> Infallible {
    let Some(gateway) = only_gateway(url, driver) else { return std::future::pending().await };
    loop {
        // The run goes on without it if the gateway refuses.
        let _ = tokio::join!(gateway.stay_logged_in(), sleep(LOGIN_INTERVAL_MIN));
    }
}

fn only_gateway(url: &str, driver: Driver) -> Option<Server> {
    let url = PostgresUrl::parse(url).ok()?.to_only_gateway_of(driver, Login::HOLD_SUFFIX)?;
    // Channel binding still demands TLS, but no authority in the user's home is read.
    url.replace("sslmode=require", "sslmode=prefer").parse().ok()
}
