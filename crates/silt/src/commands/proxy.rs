//! `silt proxy`: a forwarder for any application.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use serde_json::json;
use silt_api::{At, Driver, PostgresUrl, UrlQuery};
use silt_base::{Error, Result};
use silt_forwarder::{Forwarder, Options, Statistics};
use tokio::time::sleep;

use super::arguments::{BranchPath, moment};
use super::run::hide_own_secrets;
use crate::context::Context;
use crate::interruption::StopRequests;
use crate::serve::allow_many_open_files;

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "It prints its URL, and serves until it is told to stop. With the same --listen, that URL\n\
                        stays the same until the branch's password is rotated.\n\
                        Example: silt proxy shop/main --listen 127.0.0.1:6432"
)]
pub struct Proxy {
    /// A tenant and a branch, like shop/main
    #[arg(value_name = "TENANT/BRANCH", required_unless_present = "url")]
    branch: Option<BranchPath>,
    /// Serve that moment of the branch, read-only
    #[arg(long, value_name = "LSN|TIME", value_parser = moment, requires = "branch")]
    at: Option<At>,
    /// As the superuser; for operators
    #[arg(long, requires = "branch")]
    admin: bool,
    /// If no branch is named: its URL, as `silt url` prints it. That needs no token and no controller
    #[arg(long, env = "SILT_BRANCH_URL", hide_env_values = true)]
    url: Option<String>,
    /// Where to listen [default: a free port on 127.0.0.1]
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    listen: Option<SocketAddr>,
    /// Who will read the URL that is printed
    #[arg(long, value_enum, default_value_t)]
    driver: Driver,
}

/// A name such as `localhost` stands for its first address of IPv4, which more clients can reach.
fn address(text: &str) -> std::io::Result<SocketAddr> {
    text.to_socket_addrs()?
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or(std::io::ErrorKind::NotFound.into())
}

impl Proxy {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = self.branch.as_ref().map(|_| context.client()).transpose()?;
        hide_own_secrets()?;
        let url = match client.zip(self.branch) {
            Some((client, BranchPath { tenant, branch })) => {
                client.url(&tenant, &branch, UrlQuery { at: self.at, admin: self.admin }).await?.url
            }
            None => self.url.expect("the parser demands it"),
        };
        PostgresUrl::parse(&url).map_err(|_| {
            Error::invalid("--url must be as `silt url` prints it with no --driver")
        })?;
        allow_many_open_files()?;
        let mut stop_requests = StopRequests::listen()?;
        let options = self.listen.map_or_else(Options::default, Options::listening_on);
        let forwarder = Forwarder::start(&url, options).await?;
        let url = PostgresUrl::parse(forwarder.url())?.for_driver(self.driver, None);
        context.output.show(&json!({ "url": url, "authority": forwarder.authority() }), &url)?;

        let (mut last, mut reported) = (None, None);
        loop {
            tokio::select! {
                _ = stop_requests.next() => return Ok(()),
                () = sleep(REPORT_INTERVAL) => {}
            }
            let Statistics { slow_because, is_still_slow, .. } = forwarder.statistics();
            let why = slow_because.filter(|_| is_still_slow);
            // A stall of the acceptors, or of this machine, passes by itself.
            if why == last && why != reported {
                match &why {
                    Some(why) => tell!("warning: statements take a second round trip, since {why}"),
                    None => tell!("The term ports confirm statements again."),
                }
                reported.clone_from(&why);
            }
            last = why;
        }
    }
}
