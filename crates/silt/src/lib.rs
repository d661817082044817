//! The `silt` program: every role of a cluster, and the command line that drives one.

mod commands;
mod context;
mod interruption;
mod local;
mod output;
mod private_directory;
mod progress;
mod serve;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use mimalloc::MiMalloc;
use silt_base::Result;

use commands::Command;
use context::Context;
use output::Output;

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("BUILT_FROM"), ")");
/// Without optimization, polling a large future takes several times the stack.
const UNOPTIMIZED_STACK_BYTES: usize = 16 << 20;
const EXAMPLES: &str = "\
Examples:
  silt up --detach                          start a cluster on this machine
  silt tenant create shop                   make a database, with the branch shop/main
  silt branch create shop/pr-7 --from main  fork it
  psql \"$(silt url shop/pr-7)\"              connect to the fork
  silt run shop/main -- pytest              run tests on a fork of their own

A command finds its cluster from SILT_URL and SILT_TOKEN (and SILT_CA_FILE for TLS), or else uses
the one that `silt up` runs in SILT_DIR (default .silt).";

/// Stateless Postgres with instant branches
#[derive(Parser)]
#[command(name = "silt", version = VERSION, after_help = EXAMPLES)]
struct Arguments {
    /// Print JSON for programs instead of text for people
    #[arg(long, global = true)]
    json: bool,
    /// Also show changes that are not confirmed, as while object storage is down or full
    #[arg(long, global = true)]
    unconfirmed: bool,
    #[command(subcommand)]
    command: Command,
}

/// Runs what the arguments of this process ask for.
pub fn main() -> ExitCode {
    silt_sandbox::run_launcher_if_asked();
    let arguments = match serve::with_defaults_from_file(Arguments::command()) {
        Ok(command) => Arguments::from_arg_matches(&command.get_matches()),
        Err(error) => return Output::Text.failure(error),
    };
    let Arguments { json, unconfirmed, command } = arguments.unwrap_or_else(|error| error.exit());
    let output = if json { Output::Json } else { Output::Text };
    run(command, output, unconfirmed).unwrap_or_else(|error| output.failure(error))
}

fn run(command: Command, output: Output, shows_unconfirmed: bool) -> Result<ExitCode> {
    silt_postgres::provide_library(silt_compute::LIBRARY);
    // Starting a thread for each core would take longer than most commands.
    let mut runtime = if command.needs_many_threads() {
        tokio::runtime::Builder::new_multi_thread()
    } else {
        tokio::runtime::Builder::new_current_thread()
    };
    if command.is_page_server() {
        runtime.max_blocking_threads(serve::PAGE_SERVER_FILE_THREADS_MAX);
    }
    if cfg!(debug_assertions) {
        runtime.thread_stack_size(UNOPTIMIZED_STACK_BYTES);
    }
    let runtime = runtime.enable_all().build()?;
    let outcome =
        runtime.block_on(command.run(&Context::from_environment(output, shows_unconfirmed)?));
    runtime.shutdown_background();
    outcome
}
