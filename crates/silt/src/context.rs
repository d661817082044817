//! What every command starts from: a cluster to talk to, and a way to print.

use std::env;
use std::path::PathBuf;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use silt_api::{Client, ClientOptions};
use silt_base::Result;
use silt_wire::security::ClusterSecrets;

use crate::local::LocalCluster;
use crate::output::Output;

#[derive(Clone)]
pub struct Context {
    pub output: Output,
    /// Where the local cluster lives, whether or not there is one.
    pub local_dir: PathBuf,
    remote_url: Option<String>,
}

impl Context {
    pub fn from_environment(output: Output) -> Result<Self> {
        let local_dir = std::path::absolute(variable("SILT_DIR").as_deref().unwrap_or(".silt"))?;
        Ok(Self { output, local_dir, remote_url: variable("SILT_URL") })
    }

    pub fn is_remote(&self) -> bool {
        self.remote_url.is_some()
    }

    pub fn local(&self) -> Result<LocalCluster> {
        LocalCluster::open(&self.local_dir)
    }

    pub fn client(&self) -> Result<Client> {
        Client::new(self.client_options()?)
    }

    pub fn client_options(&self) -> Result<ClientOptions> {
        let mut options = match &self.remote_url {
            Some(url) => ClientOptions::new(url),
            None => self.local()?.client_options()?,
        };
        options.token = variable("SILT_TOKEN").or(options.token);
        if options.server_name.is_none() {
            options.ca_file = variable("SILT_CA_FILE").map(PathBuf::from).or(options.ca_file);
        }
        Ok(options)
    }

    /// Adds to a branch's URL the file of the gateway's authority, if this machine has one.
    /// node-postgres takes `sslmode=require` to mean `verify-full`, and needs it.
    pub fn with_authority(&self, url: &str) -> String {
        const REQUIRE: &str = "sslmode=require";
        const ESCAPED: &AsciiSet =
            &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');
        let own = || {
            let local =
                self.local().ok().filter(|it| !self.is_remote() && !it.has_public_certificate());
            Some(local?.secrets_dir().join(ClusterSecrets::AUTHORITY_FILE))
        };
        let given = || std::path::absolute(variable("SILT_CA_FILE")?).ok();
        match url.contains(REQUIRE).then(|| given().or_else(own)).flatten() {
            Some(file) => {
                let file = percent_encode(file.as_os_str().as_encoded_bytes(), ESCAPED);
                url.replacen(REQUIRE, &format!("{REQUIRE}&sslrootcert={file}"), 1)
            }
            None => url.into(),
        }
    }
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}
