//! A branch as one run holds it.

use futures::future::OptionFuture;
use silt_api::Confirmation;
use silt_base::{Context, Error, Result};
use silt_forwarder::{Forwarder, Options, Route, Statistics};
use tokio_util::task::AbortOnDropHandle;

use super::{Branch, Session};

pub struct RunsBranch {
    pub branch: Branch,
    forwarder: Option<Forwarder>,
    /// Of a new fork.
    confirmed: Option<AbortOnDropHandle<Result<()>>>,
}

impl RunsBranch {
    pub(super) fn of_new_fork(
        branch: Branch,
        forwarder: Option<Forwarder>,
        confirmation: Confirmation,
    ) -> Self {
        let confirmed = Some(AbortOnDropHandle::new(tokio::spawn(confirmation)));
        Self { branch, forwarder, confirmed }
    }

    /// A branch that exists, as through a new `silt proxy`.
    pub async fn reopen(branch: Branch, route: Route) -> Result<Self> {
        let start = || Forwarder::start(&branch.url, Options::default());
        let forwarder = OptionFuture::from((route == Route::Forwarded).then(start)).await;
        Ok(Self { forwarder: forwarder.transpose()?, branch, confirmed: None })
    }

    pub async fn connect(&self) -> Result<Session> {
        match &self.forwarder {
            Some(forwarder) => Session::connect_through(forwarder).await.context("connect"),
            None => self.branch.connect().await,
        }
    }

    pub fn statistics(&self) -> Option<Statistics> {
        self.forwarder.as_ref().map(Forwarder::statistics)
    }

    /// Ends the forwarder. It fails if a new fork was not confirmed.
    pub async fn finish(self) -> Result<Branch> {
        if let Some(confirmed) = self.confirmed {
            confirmed.await.map_err(Error::internal)??;
        }
        Ok(self.branch)
    }
}
