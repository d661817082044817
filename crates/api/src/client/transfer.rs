//! Imports and exports.

use std::time::Duration;

use bytes::Bytes;
use reqwest::{Method, RequestBuilder, Response};
use silt_base::{Error, ImageId, Key, Lsn, PartId, Result};

use super::{Client, LONG_ATTEMPT_TIMEOUT, send, unreachable};
use crate::{
    At, AtQuery, BeginImport, Done, EXPORTED_LSN, ImageFrame, Import, ImportTenant, Tenant,
};

/// Enough for a few parts side by side on a line of 2 Mbit/s.
const PART_TIMEOUT: Duration = Duration::from_secs(300);

/// A tar archive on its way from a controller.
pub struct Download(Response);

impl Download {
    pub fn length(&self) -> u64 {
        self.0.content_length().unwrap_or_default()
    }

    /// The next bytes, or `None` once all have come.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        self.0.chunk().await.map_err(|error| unreachable(error).context("the export broke off"))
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

    /// Begins an import, or finds the unfinished one of that name.
    pub async fn begin_import(&self, wanted: &BeginImport) -> Result<Import> {
        self.call(Method::POST, &["imports"], |it| it.json(wanted).timeout(PART_TIMEOUT)).await
    }

    /// `body` is from [`ImageFrame::encode_part`], and `part` is a digest of it.
    pub async fn put_part(&self, import: ImageId, part: PartId, body: Bytes) -> Result<()> {
        let path = ["imports", &import.to_string(), "parts", &part.to_string()];
        let fill = |request: RequestBuilder| request.body(body.clone()).timeout(PART_TIMEOUT);
        self.call(Method::PUT, &path, fill).await.map(|Done {}| ())
    }

    /// The keys and values of a part that has been put.
    pub async fn part(&self, import: ImageId, part: PartId) -> Result<Vec<(Key, Bytes)>> {
        let attempt = |request: RequestBuilder| async move {
            let body = send(request.timeout(PART_TIMEOUT)).await?.bytes().await;
            ImageFrame::decode_part(body.map_err(unreachable)?.into())
        };
        let path = ["imports", &import.to_string(), "parts", &part.to_string()];
        self.ask_controllers(Method::GET, &path, attempt).await
    }

    /// The tenant exists only from here on.
    pub async fn finish_import(&self, import: ImageId, wanted: &ImportTenant) -> Result<Tenant> {
        let path = ["imports", &import.to_string(), "finish"];
        self.call(Method::POST, &path, |it| it.json(wanted).timeout(LONG_ATTEMPT_TIMEOUT)).await
    }

    /// Deletes the parts of an unfinished import.
    pub async fn discard_import(&self, import: ImageId) -> Result<()> {
        let path = ["imports", &import.to_string()];
        self.call(Method::DELETE, &path, |it| it.timeout(PART_TIMEOUT)).await.map(|Done {}| ())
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
