//! The command line, one file for each group of commands.

/// Like `eprintln!`, but a reader that has gone costs no command its exit code.
macro_rules! tell {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($text)*);
    }};
}

mod arguments;
mod audit;
mod bench;
mod branch;
mod catalog;
mod cluster;
mod compute;
mod connect;
mod deleted;
mod diff;
mod doctor;
mod empty_tables;
mod export;
mod import;
mod logs;
mod masking;
mod node;
mod proxy;
mod rescue;
mod run;
mod sanitize;
mod security;
mod storage;
mod tenant;
mod upgrade;
mod warm;

use std::process::ExitCode;

use clap::CommandFactory;
use silt_base::Result;

use crate::context::Context;
use crate::output::Output;
use crate::serve::Serve;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a whole cluster on this machine
    Up(cluster::Up),
    /// Stop the local cluster, keeping its data
    Down,
    /// Show every node
    Status,
    /// Check that this machine can run a cluster, by trying one; or its way to a branch
    Doctor(doctor::Doctor),
    /// Start, stop, drain or remove one node
    #[command(subcommand)]
    Node(node::Command),
    /// Follow and finish an upgrade that goes node by node
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Manage tenants: each is a database with all its branches
    #[command(subcommand)]
    Tenant(tenant::Command),
    /// Draft the rules by which an import hides personal data
    #[command(subcommand)]
    Masking(masking::Command),
    /// Fork, list, rewind and delete branches
    #[command(subcommand)]
    Branch(branch::Command),
    /// Print a branch's Postgres URL
    Url(connect::Url),
    /// Open psql on a branch
    Psql(connect::Psql),
    /// Serve a branch on this machine, with a plain URL and one round trip for each statement
    Proxy(proxy::Proxy),
    /// Print a branch's last saved position
    Lsn(connect::Position),
    /// Compare the schemas of two branches or moments
    Diff(diff::Diff),
    /// Run a command against a fork of its own, then delete the fork
    Run(run::Run),
    /// Print a branch's Postgres log
    Logs(logs::Logs),
    /// Show, start or stop a branch's Postgres server
    #[command(subcommand)]
    Compute(compute::Command),
    /// Look at stored pages
    #[command(subcommand)]
    Page(storage::Page),
    /// Check that the stored pages of every branch are there and intact
    Scrub(storage::Scrub),
    /// List the branches that have lost two acceptors, or go on without those
    Rescue(rescue::Rescue),
    /// List the snapshots of the catalog, restore one, or release deletions afterwards
    #[command(subcommand)]
    Catalog(catalog::Command),
    /// Measure the cluster, checking every answer
    #[command(subcommand)]
    Bench(silt_bench::Benchmark),
    /// Make, list and revoke tokens for the API
    #[command(subcommand)]
    Token(security::Token),
    /// Show who changed what, and when
    Audit(audit::Audit),
    /// Set up TLS and authentication for a cluster
    #[command(subcommand)]
    Secrets(security::Secrets),
    /// Run one node of a cluster
    #[command(subcommand)]
    Serve(Box<Serve>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    pub fn needs_many_threads(&self) -> bool {
        matches!(self, Self::Serve(_) | Self::Bench(_) | Self::Tenant(tenant::Command::Import(_)))
    }

    pub fn is_page_server(&self) -> bool {
        matches!(self, Self::Serve(role) if matches!(**role, Serve::PageServer(_)))
    }

    pub async fn run(self, context: &Context) -> Result<ExitCode> {
        match self {
            Self::Up(up) => up.run(context).await?,
            Self::Down => cluster::down(context).await?,
            Self::Status => cluster::status(context).await?,
            Self::Doctor(doctor) => doctor.run(context).await?,
            Self::Diff(diff) => return diff.run(context).await,
            Self::Node(command) => command.run(context).await?,
            Self::Upgrade(command) => command.run(context).await?,
            Self::Tenant(command) => command.run(context).await?,
            Self::Masking(command) => command.run(context).await?,
            Self::Branch(command) => command.run(context).await?,
            Self::Url(url) => url.run(context).await?,
            Self::Psql(psql) => psql.run(context).await?,
            Self::Proxy(proxy) => proxy.run(context).await?,
            Self::Lsn(position) => position.run(context).await?,
            Self::Run(run) => return run.run(context).await,
            Self::Logs(logs) => logs.run(context).await?,
            Self::Compute(command) => command.run(context).await?,
            Self::Page(command) => command.run(context).await?,
            Self::Scrub(scrub) => scrub.run(context).await?,
            Self::Rescue(rescue) => rescue.run(context).await?,
            Self::Catalog(command) => command.run(context).await?,
            Self::Bench(benchmark) => bench::run(benchmark, context).await?,
            Self::Token(command) => command.run(context).await?,
            Self::Audit(audit) => audit.run(context).await?,
            Self::Secrets(command) => command.run(context)?,
            Self::Serve(role) => role.run().await?,
            Self::Completions { shell } => print_completions(shell)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Arguments::command(), "silt", &mut script);
    Output::Text.done(String::from_utf8_lossy(&script).trim_end())
}
