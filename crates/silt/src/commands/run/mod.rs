//! `silt run`: one pull-request run.
//!
//! Unless a failure keeps it, the fork goes however this process ends. Normally it is deleted here.
//! If this process is killed, a small watcher that it started deletes it. If the machine dies, the
//! fork's time to live does.

mod environment;
mod failure;
mod hold;
mod interrupts;
mod statements;
mod timing;
mod trust;

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitCode, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use futures::TryFutureExt;
use futures::future::OptionFuture;
use rustix::process::{Pid, Signal, kill_process};
use silt_api::{Client, CreateBranch, Driver, UpdateBranch};
use silt_base::{Context as _, Error, ErrorKind, Result};
use silt_forwarder::{Fork, Forwarder, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

use self::environment::give_only_the_fork;
pub use self::environment::hide_own_secrets;
use self::failure::FailureReport;
use self::timing::RunTiming;
use self::trust::Trust;
use super::arguments::{BranchAt, BranchPath};
use crate::context::Context;
use crate::interruption::StopRequests;
use crate::serve::allow_many_open_files;

/// Long enough that an outage of the controllers does not cost a running command its fork.
const TIME_TO_LIVE: Duration = Duration::from_secs(3600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(300);
/// After this, the watcher leaves the fork to its time to live.
const WATCHER_PATIENCE: Duration = Duration::from_secs(120);
const WATCHER_PAUSE: Duration = Duration::from_secs(2);
/// A shell reports death by a signal as this plus the signal's number.
const SIGNAL_EXIT_BASE: i32 = 128;

#[derive(clap::Args)]
#[command(
    after_help = "The command gets the fork's URL in DATABASE_URL, the same in PGHOST, PGPORT, PGUSER,\n\
                        PGPASSWORD and PGDATABASE, and its name in SILT_BRANCH. It gets no token.\n\
                        That URL is on loopback. Containers and other machines use DATABASE_URL_DIRECT.\n\
                        With TLS, PGSSLROOTCERT and NODE_EXTRA_CA_CERTS name the authorities to trust.\n\
                        Example: silt run shop/main -- sh -c './migrate && pytest'"
)]
pub struct Run {
    #[command(flatten)]
    parent: BranchAt,
    /// Who will read DATABASE_URL
    #[arg(long, value_enum, default_value_t)]
    driver: Driver,
    /// Give the gateways' URL in place of one on loopback; a statement then takes two round trips
    #[arg(long)]
    direct: bool,
    /// At the end, print to standard error where the run waited
    #[arg(long)]
    timing: bool,
    /// If the command fails, keep the fork for this long [default: 1h]
    #[arg(long, value_name = "DURATION", num_args = 0..=1, require_equals = true,
        default_missing_value = "1h", value_parser = failure::parse_time_to_live)]
    keep_on_failure: Option<Duration>,
    /// The program and its arguments; its exit code becomes that of `silt run`
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

impl Run {
    pub async fn run(self, context: &Context) -> Result<ExitCode> {
        let (client, options) = (context.client()?, context.client_options()?);
        let BranchAt { path: parent, at } = self.parent;
        let request = CreateBranch { at, ..fork_for_a_run(parent.branch) };
        let fork = BranchPath { tenant: parent.tenant, branch: request.name.clone() };
        let route = if self.direct { Route::Direct } else { Route::Forwarded };
        let mut watcher = delete_when_this_process_ends(&fork)?;
        hide_own_secrets()?;
        let began = Instant::now();
        let (created, trust) = tokio::join!(
            Fork::begin(&client, &fork.tenant, &request, route),
            Trust::fetch(&client, &options, &fork.tenant)
        );
        let forked = Instant::now();
        // Without an answer, the fork may still be on its way.
        if !created.as_ref().is_err_and(Error::is_retryable) {
            let _ = watcher.stdin.as_mut().expect("it is piped").write_all(b"\n").await;
        }
        let Fork { branch, direct_url: url, forwarder, confirmation } = created?;
        super::empty_tables::warn(&branch);
        let confirmed = tokio::spawn(confirmation.inspect_err(|error| tell!("error: {error}")));
        // By now the watcher has usually hidden its own copy of the token.
        let _ = watcher.stdout.take().expect("it is piped").read_u8().await;

        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        let trust = trust?;
        let _files = give_only_the_fork(
            command.as_std_mut(),
            &url,
            forwarder.as_ref(),
            self.driver,
            trust.clone(),
        )?;
        command.env("SILT_BRANCH", fork.to_string());
        interrupts::note_senders()?;
        let mut stop_requests = StopRequests::listen()?;
        let status = tokio::select! {
            biased;
            status = supervise(command, &client, &fork, &mut stop_requests) => status,
            never = hold::hold_gateway(&url, self.driver) => match never {},
        };
        let command = forked.elapsed();

        let has_failed = status.as_ref().is_ok_and(|status| !status.success());
        let keep_for = self.keep_on_failure.filter(|_| has_failed);
        if keep_for.is_some() {
            watcher.kill().await?;
        }
        let mut is_confirmed = false;
        let finish = async {
            is_confirmed = matches!(confirmed.await, Ok(Ok(())));
            let compute = self.timing.then(|| client.compute(&fork.tenant, &fork.branch));
            let compute = OptionFuture::from(compute).await;
            if has_failed {
                let slowest = statements::slowest(&url, trust);
                FailureReport::gather(&client, &fork, keep_for, slowest).await.show(context.output);
            }

            let dropping = Instant::now();
            if keep_for.is_none() {
                match client.delete_branch(&fork.tenant, &fork.branch).await {
                    Err(error) if error.kind() != ErrorKind::NotFound => {
                        tell!("warning: {fork} is left to expire: {error}");
                    }
                    _ => watcher.kill().await?,
                }
            }
            if let Some(compute) = compute {
                let (drop, forwarder) =
                    (dropping.elapsed(), forwarder.as_ref().map(Forwarder::statistics));
                RunTiming { fork: forked - began, command, drop, compute, forwarder }
                    .show(context.output);
            }
            Ok::<_, Error>(())
        };
        // Silent nodes can make that slow. The watcher or the time to live still removes the fork.
        tokio::select! {
            finished = finish => finished?,
            _ = stop_requests.next() => tell!("warning: interrupted, so {fork} goes later"),
        }
        let status = status.context(&self.command[0])?;
        if status.success() && !is_confirmed {
            return Ok(ExitCode::FAILURE);
        }
        let code = status.code().or(status.signal().map(|signal| SIGNAL_EXIT_BASE + signal));
        Ok(code.map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
    }
}

/// The request for a fork with a name of its own, which starts at once and expires unless renewed.
pub fn fork_for_a_run(parent: String) -> CreateBranch {
    let name = format!("run-{:016x}", rand::random::<u64>());
    let ttl_seconds = Some(TIME_TO_LIVE.as_secs());
    CreateBranch { start: true, ttl_seconds, ..CreateBranch::fork(name, parent) }
}

fn delete_when_this_process_ends(fork: &BranchPath) -> Result<Child> {
    let mut watcher = Command::new(std::env::current_exe()?);
    watcher.args(["branch", "delete", "--after-input", "--", &fork.to_string()]);
    watcher.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
    Ok(watcher.spawn()?)
}

/// The watcher's side: says that it is ready, waits for `silt run` to end, and deletes the fork.
///
/// It has input once the request for the fork is answered. Without that, "not found" may only mean
/// "not yet".
pub async fn watch(client: &Client, fork: &BranchPath) -> Result<()> {
    hide_own_secrets()?;
    // `silt run` may have been killed already.
    let _ = std::io::stdout().write_all(b"\n");
    let was_answered = tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await? > 0;
    let deadline = Instant::now() + WATCHER_PATIENCE;
    loop {
        let Err(error) = client.delete_branch(&fork.tenant, &fork.branch).await else {
            return Ok(());
        };
        let may_yet_come = error.kind() == ErrorKind::NotFound && !was_answered;
        if !(may_yet_come || error.is_retryable()) || Instant::now() > deadline {
            return Err(error);
        }
        tokio::time::sleep(WATCHER_PAUSE).await;
    }
}

/// Runs the command to its end, passing on signals and keeping the fork alive.
async fn supervise(
    mut command: Command,
    client: &Client,
    fork: &BranchPath,
    stop_requests: &mut StopRequests,
) -> Result<ExitStatus> {
    let mut child = command.spawn()?;
    // For the forwarder's sessions. The command has inherited the limit that it would have had.
    let _ = allow_many_open_files();
    let renew = async {
        let renewal = UpdateBranch::expire_after(Some(TIME_TO_LIVE.as_secs()));
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if let Err(error) = client.update_branch(&fork.tenant, &fork.branch, &renewal).await {
                tell!("warning: cannot renew {fork}: {error}");
            }
        }
    };
    tokio::pin!(renew);
    loop {
        let received = tokio::select! {
            // The signal that ends the command must not also cut short what follows it.
            biased;
            signal = stop_requests.next() => signal,
            status = child.wait() => return Ok(status?),
            () = &mut renew => continue,
        };
        // Ctrl-C has reached the command too, and a second would cut short its cleaning up.
        if received == Signal::INT && !interrupts::take_sent() {
            continue;
        }
        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            kill_process(pid, received).map_err(Error::internal)?;
        }
    }
}
