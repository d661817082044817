//! Tenants' usage.

use reqwest::Method;
use silt_base::Result;

use super::{Client, LONG_ATTEMPT_TIMEOUT};
use crate::types::{Done, Usage, UsageQuery};

impl Client {
    pub async fn usage(&self, tenant: &str, hours: &UsageQuery) -> Result<Usage> {
        self.call(Method::GET, &["tenants", tenant, "usage"], |request| request.query(hours)).await
    }

    /// Brings the usage of all tenants up to date.
    pub async fn collect_usage(&self) -> Result<()> {
        let patiently = |request: reqwest::RequestBuilder| request.timeout(LONG_ATTEMPT_TIMEOUT);
        self.call(Method::POST, &["usage", "collect"], patiently).await.map(|Done {}| ())
    }
}
