//! `silt bench NAME`: measures a running cluster.

use silt_base::{Error, Result};
use silt_bench::{Benchmark, Cluster, LocalNode};

use crate::context::Context;

pub async fn run(benchmark: Benchmark, context: &Context) -> Result<()> {
    context.client_options()?.ca_file.as_deref().map(silt_bench::harness::trust).transpose()?;
    let cluster = Cluster::new(context.client()?, local_nodes(context)?);
    let report = benchmark.run(&cluster).await?;
    context.output.show(&report.to_json(), &report)?;
    match report.problems().len() {
        0 => Ok(()),
        count => Err(Error::internal(format_args!("{count} operations failed or were wrong"))),
    }
}

fn local_nodes(context: &Context) -> Result<Vec<LocalNode>> {
    if context.is_remote() {
        return Ok(Vec::new());
    }
    let cluster = context.local()?;
    let running = cluster.nodes().iter().filter_map(|node| {
        let process = cluster.process_of(node)?.pid.as_raw().cast_unsigned();
        Some(LocalNode::new(node.name, node.role.as_str(), cluster.dir_of(node), process))
    });
    Ok(running.collect())
}
