//! Runs the test server by itself, for a cluster on several machines.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use silt_test_s3::Buckets;
use tokio::net::TcpListener;

/// Serves a directory as S3, for tests only, and prints the variables that its clients need
#[derive(Parser)]
struct Arguments {
    /// Holds a folder for each bucket; buckets need not be created
    directory: PathBuf,
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Delays every request, as distance would
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    latency: Duration,
    /// Keep the objects on these other test servers instead, if one disk is too small
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    spread_over: Vec<String>,
}

#[tokio::main]
async fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let listener = TcpListener::bind(arguments.listen).await?;
    let url = format!("http://{}", listener.local_addr()?);
    for (name, value) in silt_test_s3::client_settings(&url) {
        println!("{name}={value}");
    }
    let buckets = match &arguments.spread_over[..] {
        [] => Buckets::open(&arguments.directory)?,
        urls => Buckets::spread_over(urls)?,
    };
    match silt_test_s3::serve_buckets(listener, buckets, arguments.latency).await? {}
}
