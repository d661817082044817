//! Chooses the controller for a request, and notices one that is cut off or hung.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::select_ok;
use reqwest::Url;
use silt_base::{Error, Result, checksum};
use tokio::time::{sleep, timeout};

/// A controller that let a request down which another then answered is asked last for this long.
const AVOID_FOR: Duration = Duration::from_secs(60);
/// A request that takes longer has the controllers asked whether they are fit, and then again at
/// intervals. The request itself is not sent twice, since it may rightly take hours.
const FIRST_PROBE_AFTER: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How much longer than another a controller may take to say that it is fit.
const PROBE_GRACE: Duration = Duration::from_millis(300);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Controllers {
    /// Never empty.
    urls: Vec<Url>,
    avoided_until: Mutex<Vec<Option<Instant>>>,
}

impl Controllers {
    pub fn new(urls: Vec<Url>) -> Result<Self> {
        if urls.is_empty() {
            return Err(Error::invalid("give the URL of at least one controller"));
        }
        Ok(Self { avoided_until: Mutex::new(vec![None; urls.len()]), urls })
    }

    pub fn url(&self, index: usize, path: &[&str]) -> Url {
        let mut url = self.urls[index].clone();
        url.path_segments_mut().expect("an HTTP URL").pop_if_empty().extend(path);
        url
    }

    /// The order in which to ask them. Each tenant has its own first one, which spreads the work
    /// and keeps a tenant's requests where its ancestry is cached. So has each piece of an import.
    pub fn order(&self, subject: Option<&str>) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.urls.len());
        let lot = subject.map_or(0, |name| checksum(name.as_bytes()));
        order.rotate_left(lot as usize % self.urls.len());
        let (avoided_until, now) = (self.avoided_until.lock().expect("no panic"), Instant::now());
        order.sort_by_key(|&index| avoided_until[index].is_some_and(|until| until > now));
        order
    }

    pub fn note_answer(&self, from: usize, after_asking: &[usize]) {
        let mut avoided_until = self.avoided_until.lock().expect("no panic");
        avoided_until[from] = None;
        for &index in after_asking {
            avoided_until[index] = Some(Instant::now() + AVOID_FOR);
        }
    }

    /// Returns once one of `others` says that it is fit, and the controller at `index` does not.
    pub async fn until_outdone(
        &self,
        http: &reqwest::Client,
        index: usize,
        others: &[usize],
    ) -> Error {
        if others.is_empty() {
            return std::future::pending().await;
        }
        let probe = |index| {
            let request = http.get(self.url(index, &["health"])).timeout(PROBE_TIMEOUT);
            async { request.send().await?.error_for_status() }.boxed()
        };
        sleep(FIRST_PROBE_AFTER).await;
        loop {
            let mut own = probe(index).map(|answer| answer.is_ok()).shared();
            let is_outdone = tokio::select! {
                true = own.clone() => false,
                other = select_ok(others.iter().map(|&other| probe(other))) => {
                    other.is_ok() && timeout(PROBE_GRACE, &mut own).await != Ok(true)
                }
            };
            if is_outdone {
                let address = self.urls[index].authority();
                return Error::unavailable(format_args!(
                    "the controller at {address} is silent or unfit"
                ));
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
