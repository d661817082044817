//! Imports and exports, which stream.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use reqwest::{Body, Method, RequestBuilder, Response};
use silt_base::{Error, ImageId, Key, KeyRange, Lsn, Result};

use super::{Client, LONG_ATTEMPT_TIMEOUT, read_reply, send, unreachable};
use crate::{
    At, AtQuery, Done, EXPORTED_LSN, FinishImport, ImageFrame, ImportPart, ImportTenant,
    PendingImport, Tenant,
};

/// Longer than a controller waits for page servers.
const SILENCE_MAX: Duration = Duration::from_secs(150);

/// A tar archive on its way from a controller.
pub struct Download(Response);

impl Download {
    pub fn length(&self) -> u64 {
        self.0.content_length().unwrap_or_default()
    }

    /// The next bytes, or `None` once all have come.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let chunk = match tokio::time::timeout(SILENCE_MAX, self.0.chunk()).await {
            Ok(chunk) => chunk.map_err(unreachable),
            Err(_) => Err(Error::unavailable("the controller is silent")),
        };
        chunk.map_err(|error| error.context("the export broke off"))
    }
}

impl Client {
    /// Fails unless a tenant called `name` could be made now.
    pub async fn check_name_is_free(&self, name: &str) -> Result<()> {
        crate::check_tenant_name(name)?;
        match self.tenant(name).await {
            Ok(_) => Err(Error::conflict(format_args!("there is already a tenant {name}"))),
            Err(error) if error.kind() == silt_base::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub async fn begin_import(&self, wanted: &ImportTenant) -> Result<PendingImport> {
        self.call(Method::POST, &["imports"], |request| request.json(wanted)).await
    }

    /// Fails as superseded if the import has ended.
    pub async fn resume_import(&self, id: ImageId) -> Result<PendingImport> {
        self.call(Method::POST, &["imports", &id.to_string(), "resume"], |request| request).await
    }

    pub async fn cancel_import(&self, id: ImageId) -> Result<()> {
        let path = ["imports", &id.to_string()];
        self.call(Method::DELETE, &path, |request| request).await.map(|Done {}| ())
    }

    pub async fn finish_import(&self, id: ImageId, wanted: &FinishImport) -> Result<Tenant> {
        let fill = |request: RequestBuilder| request.json(wanted).timeout(LONG_ATTEMPT_TIMEOUT);
        self.call(Method::POST, &["imports", &id.to_string(), "finish"], fill).await
    }

    /// `body` gives the part's [`ImageFrame`]s from the start, for each controller that is
    /// tried.
    pub async fn import_part<S: Stream<Item = Result<Vec<u8>>> + Send + 'static>(
        &self,
        id: ImageId,
        part: ImportPart,
        mut body: impl FnMut() -> S,
    ) -> Result<()> {
        let attempt = |request: RequestBuilder| {
            let unreadable = Arc::new(OnceLock::new());
            let noted = Arc::clone(&unreadable);
            let body = body().inspect_err(move |error| drop(noted.set(error.clone())));
            async move {
                let reply = read_reply(request.body(Body::wrap_stream(body))).await;
                // No other controller can help with an image that cannot be read.
                unreadable.get().map_or(reply.map(Ok), |error| Ok(Err(error.clone())))
            }
        };
        let (kind, number) = match part {
            ImportPart::Piece(number) => ("pieces", number),
            ImportPart::Stashed(number) => ("stash", number),
        };
        let path = ["imports", &id.to_string(), kind, &number.to_string()];
        self.ask_controllers(Method::POST, &path, attempt).await?.map(|Done {}| ())
    }

    /// The entries that a stashed batch has in `ranges`, which ascend.
    pub async fn read_stash(
        &self,
        id: ImageId,
        batch: u32,
        ranges: &[KeyRange],
    ) -> Result<Vec<(Key, Bytes)>> {
        let wanted =
            ranges.iter().map(|keys| ImageFrame::Stashed(batch, *keys.start(), *keys.end()));
        let wanted = Bytes::from(ImageFrame::body_of(wanted));
        let attempt = |request: RequestBuilder| {
            let reply = send(request.body(wanted.clone()).timeout(SILENCE_MAX));
            async move { reply.await?.bytes().await.map_err(unreachable) }
        };
        let path = ["imports", &id.to_string(), "read-stash"];
        let mut body = self.ask_controllers(Method::POST, &path, attempt).await?.into();
        let mut entries = Vec::new();
        loop {
            match ImageFrame::decode(&mut body)? {
                Some(ImageFrame::Entry(key, value)) => entries.push((key, value)),
                Some(ImageFrame::End) => return Ok(entries),
                _ => return Err(Error::internal("the controller's reply is odd")),
            }
        }
    }

    /// A branch's data directory at its head or at `at`, and the LSN that it shows. One request
    /// gets both, so no restore can come between them.
    pub async fn export(
        &self,
        tenant: &str,
        branch: &str,
        at: Option<At>,
    ) -> Result<(Lsn, Download)> {
        let attempt = |request: RequestBuilder| async move {
            let reply = send(request.query(&AtQuery { at })).await?;
            let header = reply.headers().get(EXPORTED_LSN);
            let lsn = header.and_then(|lsn| lsn.to_str().ok()?.parse().ok());
            Ok((lsn.ok_or_else(|| Error::internal("the export names no LSN"))?, Download(reply)))
        };
        let path = ["tenants", tenant, "branches", branch, "export"];
        self.ask_controllers(Method::GET, &path, attempt).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_export_ends_when_its_controller_falls_silent() {
        let body = Body::wrap_stream(futures::stream::pending::<Result<Bytes>>());
        let mut download = Download(http::Response::new(body).into());
        let outcome = tokio::time::timeout(Duration::from_secs(600), download.next()).await;
        assert!(outcome.unwrap().unwrap_err().to_string().contains("silent"));
    }
}
