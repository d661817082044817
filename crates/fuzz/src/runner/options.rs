//! Changes branches' sizes and the tenant's settings, and checks them after every restart.

use std::collections::BTreeMap;

use silt_base::{Error, Result};

use super::{Runner, named};
use crate::schema::{CONTROL_DATABASE, TENANT};

/// Each size, with its `max_connections`.
const SIZES: [(&str, u32); 3] = [("small", 100), ("medium", 300), ("large", 1000)];
/// It changes no answer.
const SETTING: &str = "log_min_duration_sample";

/// What has been set so far.
#[derive(Default)]
pub struct Options {
    /// Indexes [`SIZES`]. A branch that is not here is small.
    sizes: BTreeMap<String, usize>,
    setting: Option<u64>,
}

impl Options {
    pub fn forget(&mut self, branch: &str) {
        self.sizes.remove(branch);
    }
}

impl Runner<'_> {
    pub(super) async fn resize(&mut self, branch: &str) -> Result<()> {
        self.silt(&format!("tenant update {TENANT} --setting {SETTING}={}", self.steps)).await?;
        self.options.setting = Some(self.steps);
        let size = self.options.sizes.entry(branch.into()).or_default();
        *size = (*size + 1) % SIZES.len();
        let command = format!("branch update --size {}", SIZES[*size].0);
        self.stop(branch, &command, false).await
    }

    pub(super) async fn check_options(&self, branch: &str) -> Result<()> {
        let (_, connections) = SIZES[self.options.sizes.get(branch).copied().unwrap_or(0)];
        let setting = self.options.setting.map_or("-1".into(), |it| it.to_string());
        let session = named(&self.branches, branch)?.connect_to_silt(CONTROL_DATABASE).await?;
        let query = format!(
            "select current_setting('max_connections') || ' ' || setting \
             from pg_settings where name = '{SETTING}'"
        );
        let (found, wanted) = (session.value(&query).await?, format!("{connections} {setting}"));
        match found == wanted {
            true => Ok(()),
            false => Err(Error::internal(format_args!(
                "{branch} has {found} as its max_connections and {SETTING}, and not {wanted}"
            ))),
        }
    }
}
