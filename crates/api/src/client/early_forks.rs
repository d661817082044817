//! Forks whose URL comes before their confirmation.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response};
use silt_base::{Error, Result};
use tokio::time::timeout;

use super::{ATTEMPT_TIMEOUT, Client, new_key, parse, read_reply, send, unreachable};
use crate::{Branch, Confirmed, CreateBranch, EARLY_ANSWER};

/// After this long without the second line, the request is repeated. That finds a controller
/// that has hung.
const SECOND_LINE_PATIENCE: Duration = Duration::from_secs(1);

/// Succeeds once no older copy of the catalog can undo a fork. Until then, no session of that fork
/// gets an answer.
#[must_use = "a fork may fail to be confirmed"]
pub struct Confirmation(BoxFuture<'static, Result<()>>);

impl Future for Confirmation {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.0.poll_unpin(context)
    }
}

/// A reply's body, read a line at a time.
struct Lines {
    response: Response,
    unread: Vec<u8>,
}

impl Lines {
    async fn next(&mut self) -> Result<Vec<u8>> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return Ok(self.unread.drain(..=end).collect());
            }
            let chunk = self.response.chunk().await.map_err(unreachable)?;
            self.unread.extend(chunk.ok_or_else(|| Error::unavailable("the reply broke off"))?);
        }
    }

    /// Reads on to the end, or else the connection could serve no further request.
    async fn last(mut self) -> Result<Vec<u8>> {
        self.unread.extend(self.response.bytes().await.map_err(unreachable)?);
        Ok(self.unread)
    }
}

impl Client {
    /// Like [`Client::create_branch`], but a fork with `start` is returned as soon as the catalog has
    /// it. Its clients can then log in while it is being confirmed.
    pub async fn begin_fork(
        &self,
        tenant: &str,
        wanted: &CreateBranch,
    ) -> Result<(Branch, Confirmation)> {
        let attempt = |request: RequestBuilder| async move {
            let request = request.timeout(ATTEMPT_TIMEOUT).header(ACCEPT, EARLY_ANSWER);
            let response = send(request.json(wanted)).await?;
            let is_early =
                response.headers().get(CONTENT_TYPE).is_some_and(|it| it == EARLY_ANSWER);
            let mut lines = Lines { response, unread: Vec::new() };
            match is_early {
                true => Ok((parse::<Branch>(&lines.next().await?)?, Some(lines))),
                false => Ok((parse(&lines.last().await?)?, None)),
            }
        };
        let (key, path) = (new_key(), ["tenants", tenant, "branches"]);
        let (branch, rest) = self.ask_with_key(Method::POST, &path, Some(&key), attempt).await?;
        let (client, tenant, wanted) = (self.clone(), tenant.to_owned(), wanted.clone());
        let id = branch.id.clone();
        let confirm = async move {
            let Some(rest) = rest else { return Ok(()) };
            if let Ok(Ok(line)) = timeout(SECOND_LINE_PATIENCE, rest.last()).await
                && let Ok(Confirmed { confirmed: true, .. }) = parse(&line)
            {
                return Ok(());
            }
            let path = ["tenants", &tenant, "branches"];
            let repeat = |request: RequestBuilder| {
                read_reply::<Branch>(request.timeout(ATTEMPT_TIMEOUT).json(&wanted))
            };
            let failure = match client.ask_with_key(Method::POST, &path, Some(&key), repeat).await {
                Ok(repeated) if repeated.id == id => return Ok(()),
                // So the repeat has made another of that name.
                Ok(_) => Error::superseded("the catalog was restored from a copy that lacks it"),
                Err(error) => error,
            };
            Err(failure.context(format_args!("{tenant}/{} is not confirmed", wanted.name)))
        };
        Ok((branch, Confirmation(confirm.boxed())))
    }
}
