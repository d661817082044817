//! The cluster's Prometheus counters, from which benchmarks report requests and bytes.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use silt_base::{Context, Error, Result};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
/// The one name that is in every node's certificate.
const CERTIFIED_NAME: &str = "node.silt";

/// The servers of `/metrics`: Silt's nodes, the test S3 server, and Prometheus's node exporters.
#[derive(Clone)]
pub struct Monitors {
    targets: Arc<[Target]>,
    token: Arc<str>,
}

struct Target {
    /// As it was given.
    name: String,
    http: reqwest::Client,
    url: reqwest::Url,
}

impl Target {
    fn new(name: String, roots: &[reqwest::Certificate]) -> Result<Self> {
        let mut url: reqwest::Url = format!("{name}/metrics").parse().map_err(Error::invalid)?;
        let mut http = reqwest::Client::builder().no_proxy().tls_certs_only(roots.to_vec());
        if url.scheme() == "https" {
            http =
                http.resolve_to_addrs(CERTIFIED_NAME, &url.socket_addrs(|| None).context(&name)?);
            url.set_host(Some(CERTIFIED_NAME)).map_err(Error::invalid)?;
        }
        // Shorter than nodes keep an idle connection, so that none closes under a request.
        let http = http.timeout(SCRAPE_TIMEOUT).pool_idle_timeout(SCRAPE_TIMEOUT).build();
        Ok(Self { name, http: http.map_err(Error::invalid)?, url })
    }
}

/// Metrics by name, each summed over its labels and over all nodes. Those that say what was waited
/// `on` are also summed by that, as in `silt_operation_waits_total:quorum`.
#[derive(Clone, Debug, Default)]
pub struct Counters(HashMap<String, f64>);

impl Monitors {
    /// `urls` lack the `/metrics`. `authority` has signed the certificates of those that use TLS.
    pub fn new(urls: Vec<String>, token: &str, authority: Option<&Path>) -> Result<Self> {
        let pem = authority.map(std::fs::read).transpose()?.unwrap_or_default();
        let roots = reqwest::Certificate::from_pem_bundle(&pem).map_err(Error::invalid)?;
        let targets = urls.into_iter().map(|url| Target::new(url, &roots));
        Ok(Self { targets: targets.collect::<Result<_>>()?, token: token.into() })
    }

    /// Fails unless every one answers, since a sum over some would mislead.
    pub async fn read(&self) -> Result<Counters> {
        let pages = self.pages().await?.into_iter().map(|(_, page)| page);
        Ok(Counters::parse(&Vec::from_iter(pages).join("\n")))
    }

    /// The metrics of each, with the host that serves them.
    pub async fn pages(&self) -> Result<Vec<(&str, String)>> {
        let pages = try_join_all(self.targets.iter().map(|target| self.scrape(target))).await?;
        Ok(self.targets.iter().map(|it| it.url.host_str().unwrap_or_default()).zip(pages).collect())
    }

    /// The time of one small request to each of the `nodes` and to `s3`, on a connection that is
    /// open. One that does not answer is left out.
    pub async fn round_trips(&self) -> Vec<(&'static str, Duration)> {
        let ask = async |target: &Target| {
            let (request, began) =
                (target.http.get(target.url.join("health").ok()?), Instant::now());
            let answer = request.send().await.ok()?.text().await.ok()?;
            Some((if answer == "s3" { "s3" } else { "nodes" }, began.elapsed()))
        };
        let mut times = Vec::new();
        for target in self.targets.iter() {
            if ask(target).await.is_some() {
                times.extend(ask(target).await);
            }
        }
        times
    }

    async fn scrape(&self, target: &Target) -> Result<String> {
        let request = target.http.get(target.url.clone()).bearer_auth(&self.token);
        let page = async { request.send().await?.error_for_status()?.text().await };
        page.await
            .map_err(Error::unavailable)
            .context(format_args!("read the metrics of {}", target.name))
    }
}

impl Counters {
    fn parse(text: &str) -> Self {
        // Of the node exporter's series, these are not work and not the network.
        const IGNORED: [&str; 4] = ["=\"idle\"", "=\"iowait\"", "=\"steal\"", "device=\"lo\""];
        let mut sums = HashMap::new();
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let Some((series, value)) = line.rsplit_once(' ') else { continue };
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            if let Ok(value) = value.parse::<f64>()
                && !IGNORED.iter().any(|label| labels.contains(label))
            {
                *sums.entry(name.to_owned()).or_default() += value;
                if let Some(on) = labels.split(",on=\"").nth(1).and_then(|it| it.split('"').next())
                {
                    *sums.entry(format!("{name}:{on}")).or_default() += value;
                }
            }
        }
        Self(sums)
    }

    /// `None` if no node has that metric.
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }

    /// Each counter plus `factor` times its value in `other`.
    #[must_use]
    pub fn plus(mut self, factor: f64, other: &Self) -> Self {
        for (name, value) in &other.0 {
            *self.0.entry(name.clone()).or_default() += factor * value;
        }
        self
    }
}

/// What the cluster counted during one step of a job.
pub struct Counts {
    pub step: &'static str,
    /// The requests that the client sent and waited for.
    pub requests: usize,
    pub counters: Counters,
}

/// Splits the cluster's counters by the steps of a job that has the cluster to itself.
pub struct StepCounts {
    /// With the counters at the end of the last step.
    watched: Option<(Monitors, Counters)>,
    pub steps: Vec<Counts>,
}

impl StepCounts {
    /// Counts nothing, and takes no time.
    pub fn off() -> Self {
        Self { watched: None, steps: Vec::new() }
    }

    pub async fn begin(monitors: &Monitors) -> Result<Self> {
        Ok(Self { watched: Some((monitors.clone(), monitors.read().await?)), steps: Vec::new() })
    }

    pub fn is_on(&self) -> bool {
        self.watched.is_some()
    }

    /// Leaves what was counted since the last step out of the next.
    pub async fn skip(&mut self) -> Result<()> {
        if let Some((monitors, last)) = &mut self.watched {
            *last = monitors.read().await?;
        }
        Ok(())
    }

    pub async fn end_step(&mut self, step: &'static str, requests: usize) -> Result<()> {
        if let Some((monitors, last)) = &mut self.watched {
            let before = std::mem::replace(last, monitors.read().await?);
            self.steps.push(Counts { step, requests, counters: last.clone().plus(-1.0, &before) });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_are_summed_over_nodes_and_labels_but_idleness_is_not() {
        let counters = Counters::parse(
            "# HELP reads 7\nreads 2\ncpu{mode=\"user\"} 1.5\ncpu{mode=\"idle\"} 9\nreads 3e1\n# EOF",
        );
        assert_eq!((counters.get("reads"), counters.get("cpu")), (Some(32.0), Some(1.5)));
        assert_eq!(counters.get("writes"), None);
    }

    #[test]
    fn waits_are_also_summed_by_what_they_were_for() {
        let counters = Counters::parse(
            "w{operation=\"a\",on=\"node\"} 1\nw{operation=\"b\",on=\"node\"} 2\nw{operation=\"b\",on=\"host\"} 4",
        );
        assert_eq!((counters.get("w:node"), counters.get("w")), (Some(3.0), Some(7.0)));
    }
}
