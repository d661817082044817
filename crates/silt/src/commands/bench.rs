//! `silt bench NAME`: measures a running cluster.

use silt_base::{Context as _, Error, Result};
use silt_bench::{Benchmark, Cluster, Credentials, LocalNode, Monitors};
use silt_wire::security::ClusterSecrets;

use crate::context::Context;

pub async fn run(benchmark: Benchmark, context: &Context) -> Result<()> {
    let options = context.client_options()?;
    if options.urls.iter().any(|url| url.starts_with("https:")) {
        silt_bench::trust(options.ca_file.as_deref())?;
    }
    let cluster = Cluster::new(context.client()?, local_nodes(context)?)
        .with_credentials(credentials(context)?)
        .with_monitors(monitors(context)?);
    let report = benchmark.run(&cluster).await?;
    context.output.show(&report.to_json(), &report)?;
    match report.problems().len() {
        0 => Ok(()),
        count => Err(Error::internal(format_args!("the benchmark has {count} problems"))),
    }
}

/// The running local nodes, and the URLs in `SILT_MONITOR_URLS`, which are separated by commas.
fn monitors(context: &Context) -> Result<Option<Monitors>> {
    let listed = std::env::var("SILT_MONITOR_URLS").unwrap_or_default();
    let mut urls = Vec::from_iter(listed.split_terminator(',').map(str::to_owned));
    if !context.is_remote() {
        let cluster = context.local()?;
        let running = cluster.nodes().iter().filter(|node| cluster.process_of(node).is_some());
        urls.extend(running.map(|node| cluster.url_of(node.monitor_port)));
    }
    let Some(secrets) = credentials(context)?.filter(|_| !urls.is_empty()) else { return Ok(None) };
    let token_file = secrets.directory.join(ClusterSecrets::MONITOR_TOKEN_FILE);
    let token = std::fs::read_to_string(&token_file).context(token_file.display())?;
    // Monitoring ports keep the cluster's certificate, whatever users are shown.
    let authority = secrets.directory.join(ClusterSecrets::AUTHORITY_FILE);
    Monitors::new(urls, token.trim(), secrets.uses_tls.then_some(&authority)).map(Some)
}

fn credentials(context: &Context) -> Result<Option<Credentials>> {
    if context.is_remote() {
        let directory = std::env::var_os("SILT_SECRETS");
        return Ok(directory.map(|path| Credentials { directory: path.into(), uses_tls: true }));
    }
    let cluster = context.local()?;
    Ok(Some(Credentials { directory: cluster.secrets_dir(), uses_tls: cluster.uses_tls() }))
}

fn local_nodes(context: &Context) -> Result<Vec<LocalNode>> {
    if context.is_remote() {
        return Ok(Vec::new());
    }
    let cluster = context.local()?;
    let running = cluster.nodes().iter().filter_map(|node| {
        let process = cluster.process_of(node)?.pid.as_raw_pid().cast_unsigned();
        Some(LocalNode::new(node.name, node.role.as_str(), cluster.dir_of(node), process))
    });
    Ok(running.collect())
}
