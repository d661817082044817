//! What every command starts from: a cluster to talk to, and a way to print.

use std::env;
use std::path::PathBuf;

use silt_api::{Client, ClientOptions};
use silt_base::Result;

use crate::local::LocalCluster;
use crate::output::Output;

pub struct Context {
    pub output: Output,
    /// Where the local cluster lives, whether or not there is one.
    pub local_dir: PathBuf,
    remote_url: Option<String>,
    shows_unconfirmed: bool,
}

impl Context {
    pub fn from_environment(output: Output, shows_unconfirmed: bool) -> Result<Self> {
        let local_dir = std::path::absolute(variable("SILT_DIR").as_deref().unwrap_or(".silt"))?;
        Ok(Self { output, local_dir, remote_url: variable("SILT_URL"), shows_unconfirmed })
    }

    pub fn is_remote(&self) -> bool {
        self.remote_url.is_some()
    }

    pub fn local(&self) -> Result<LocalCluster> {
        LocalCluster::open(&self.local_dir)
    }

    pub fn client(&self) -> Result<Client> {
        let client = Client::new(self.client_options()?)?;
        Ok(if self.shows_unconfirmed { client.showing_unconfirmed() } else { client })
    }

    pub fn client_options(&self) -> Result<ClientOptions> {
        let mut options = match &self.remote_url {
            Some(url) => ClientOptions::new(url),
            None => self.local()?.client_options()?,
        };
        options.token = variable("SILT_TOKEN").or(options.token);
        options.ca_file = ca_file().or(options.ca_file);
        Ok(options)
    }
}

/// The authorities that the user trusts for controllers and gateways.
pub fn ca_file() -> Option<PathBuf> {
    variable("SILT_CA_FILE").map(PathBuf::from)
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}
