//! TLS on the ports that users reach, with the cluster's certificate or with an operator's own.

mod identity;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use silt_base::{Context, Error, Result};
use tokio::sync::watch;

pub use self::identity::{Identity, channel_binding_of};
use crate::Node;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct PublicTlsOptions {
    /// A PEM file with the certificate that users see, then its chain; reread when it changes [default: the cluster's own]
    #[arg(long, env = "SILT_PUBLIC_CERTIFICATE")]
    pub public_certificate: Option<PathBuf>,
    /// A PEM file with the key of --public-certificate
    #[arg(long, env = "SILT_PUBLIC_KEY_FILE")]
    pub public_key_file: Option<PathBuf>,
}

/// What a port presents to the next client. Clones share it.
#[derive(Clone)]
pub struct PublicTls(Option<watch::Receiver<Arc<Identity>>>);

impl PublicTls {
    /// Presents the certificate in the node's secrets, or none if the node runs in plain text.
    pub fn of_cluster(node: &Node) -> Result<Self> {
        let identity = node.tls().map(|_| node.secrets().identity()).transpose()?;
        Ok(Self(identity.map(|identity| watch::channel(Arc::new(identity)).1)))
    }

    /// Presents the operator's certificate if there is one, and follows its renewals.
    pub fn start(node: &Node, options: &PublicTlsOptions) -> Result<Self> {
        let files = match (options.public_certificate.clone(), options.public_key_file.clone()) {
            (None, None) => return Self::of_cluster(node),
            (Some(certificate), Some(key)) => Files { certificate, key },
            _ => {
                return Err(Error::invalid(
                    "--public-certificate and --public-key-file go together",
                ));
            }
        };
        if node.tls().is_none() {
            return Err(Error::invalid("--public-certificate needs a cluster with TLS"));
        }
        let identity = files.load()?;
        // A controller that refused to start over this would also stop waking branches.
        if let Err(error) = identity.check_dates(SystemTime::now()) {
            tracing::error!(%error, "clients that verify the public certificate will refuse it");
        }
        let (sender, receiver) = watch::channel(Arc::new(identity));
        tokio::spawn(node.stopping().clone().run_until_cancelled_owned(files.follow(sender)));
        Ok(Self(Some(receiver)))
    }

    /// `None` in plain text. A connection keeps the one that it began with, since its login is bound
    /// to that certificate.
    pub fn current(&self) -> Option<Arc<Identity>> {
        self.0.as_ref().map(|receiver| receiver.borrow().clone())
    }
}

#[derive(Clone)]
struct Files {
    certificate: PathBuf,
    key: PathBuf,
}

impl Files {
    fn load(&self) -> Result<Identity> {
        let read = |path: &PathBuf| std::fs::read(path).context(path.display());
        let (certificate, key) = (self.certificate.display(), self.key.display());
        Identity::from_pem(&read(&self.certificate)?, &read(&self.key)?)
            .context(format_args!("use {certificate} with {key}"))
    }

    /// Two files cannot be replaced at once, so a pair that is unfit only leaves the last in use.
    async fn follow(self, current: watch::Sender<Arc<Identity>>) {
        let mut last_failure = None;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let files = self.clone();
            let Ok(loaded) = tokio::task::spawn_blocking(move || files.load()).await else {
                return;
            };
            let outcome = loaded.and_then(|identity| {
                identity.check_dates(SystemTime::now())?;
                if !identity.has_chain_of(&current.borrow()) {
                    current.send_replace(Arc::new(identity));
                    tracing::info!("now presenting the renewed public certificate");
                }
                Ok(())
            });
            let failure = outcome.err();
            if let Some(error) = failure.as_ref().filter(|_| failure != last_failure) {
                tracing::warn!(%error, "keeping the public certificate that is in use");
            }
            last_failure = failure;
        }
    }
}
