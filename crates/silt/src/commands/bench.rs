//! `silt bench NAME`: measures a running cluster.

use silt_base::{Error, Result};
use silt_bench::{Benchmark, Cluster, Credentials, LocalNode};

use crate::context::Context;

pub async fn run(benchmark: Benchmark, context: &Context) -> Result<()> {
    context.client_options()?.ca_file.as_deref().map(silt_bench::trust).transpose()?;
    let cluster = Cluster::new(context.client()?, local_nodes(context)?)
        .with_credentials(credentials(context)?);
    let report = benchmark.run(&cluster).await?;
    context.output.show(&report.to_json(), &report)?;
    match report.problems().len() {
        0 => Ok(()),
        count => Err(Error::internal(format_args!("{count} operations failed or were wrong"))),
    }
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
