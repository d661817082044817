//! Runs the test server by itself, for a cluster on several machines.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Parser;
use tokio::net::TcpListener;

/// Serves a directory as S3, for tests only, and prints the variables that its clients need
#[derive(Parser)]
struct Arguments {
    /// Holds a folder for each bucket; buckets need not be created
    directory: PathBuf,
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    #[command(flatten)]
    latency: silt_test_s3::Latency,
}

#[tokio::main]
async fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let listener = TcpListener::bind(arguments.listen).await?;
    let url = format!("http://{}", listener.local_addr()?);
    for (name, value) in silt_test_s3::client_settings(&url) {
        println!("{name}={value}");
    }
    match silt_test_s3::serve_with_latency(listener, &arguments.directory, arguments.latency)
        .await? {}
}
