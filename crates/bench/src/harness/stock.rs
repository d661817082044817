//! An ordinary Postgres on a local disk, to measure Silt against.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use silt_base::{Context, Error, Result};
use tempfile::TempDir;

use super::Session;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const START_POLL: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, clap::Args)]
pub struct StockOptions {
    /// The directory of the stock Postgres programs to compare with.
    #[arg(long, env = "SILT_POSTGRES_BIN", default_value = "/usr/lib/postgresql/15/bin")]
    pub postgres_bin: PathBuf,

    /// Where stock Postgres keeps its data. Choose the same kind of disk as the cluster's.
    #[arg(long, env = "SILT_STOCK_DIR", default_value = "/var/tmp")]
    pub stock_dir: PathBuf,
}

/// A server with Postgres's default durability. Dropping it stops it and removes its data.
pub struct StockPostgres {
    programs: PathBuf,
    directory: TempDir,
    /// Postgres refuses to run as root.
    user: Option<User>,
    port: u16,
    password: String,
    settings: Vec<String>,
    server: Option<Child>,
}

impl StockPostgres {
    /// Creates a cluster and starts it, with `settings` such as `shared_buffers=1GB`.
    pub async fn create(options: &StockOptions, settings: &[&str]) -> Result<Self> {
        let directory =
            tempfile::Builder::new().prefix("silt-stock-").tempdir_in(&options.stock_dir);
        let mut stock = Self {
            programs: options.postgres_bin.clone(),
            directory: directory.context("make a directory for stock Postgres")?,
            user: unprivileged_user()?,
            port: TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port(),
            password: format!("{:032x}", rand::random::<u128>()),
            settings: settings.iter().map(ToString::to_string).collect(),
            server: None,
        };
        stock.initialize().await?;
        stock.start().await?;
        Ok(stock)
    }

    /// A superuser's URL for `database`.
    pub fn url(&self, database: &str) -> String {
        format!("postgres://postgres:{}@127.0.0.1:{}/{database}", self.password, self.port)
    }

    pub async fn connect(&self, database: &str) -> Result<Session> {
        Session::connect(&self.url(database)).await
    }

    /// Starts a stopped server, and returns once it accepts connections.
    pub async fn start(&mut self) -> Result<()> {
        let log = self.directory.path().join("log");
        let mut command = self.command("postgres");
        command.args(["-D", "data", "-h", "127.0.0.1", "-k", "", "-p", &self.port.to_string()]);
        command.args(self.settings.iter().flat_map(|setting| ["-c", setting]));
        self.server = Some(command.stdout(Stdio::null()).stderr(File::create(&log)?).spawn()?);

        let started = Instant::now();
        while let Err(error) = self.connect("postgres").await {
            let exited =
                self.server.as_mut().is_none_or(|server| !matches!(server.try_wait(), Ok(None)));
            if exited || started.elapsed() > START_TIMEOUT {
                let log = std::fs::read_to_string(&log)?;
                return Err(error.context(format_args!("start stock Postgres, which said {log}")));
            }
            tokio::time::sleep(START_POLL).await;
        }
        Ok(())
    }

    /// Shuts the server down cleanly, keeping its data.
    pub fn stop(&mut self) {
        self.end(Signal::SIGINT);
    }

    /// One of Postgres's programs, to be run as the server's user in its directory.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(self.directory.path()).env_clear().stdin(Stdio::null());
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    async fn initialize(&self) -> Result<()> {
        let password_file = self.directory.path().join("password");
        std::fs::write(&password_file, &self.password)?;
        if let Some(user) = &self.user {
            for path in [self.directory.path(), &password_file] {
                std::os::unix::fs::chown(path, Some(user.uid.as_raw()), Some(user.gid.as_raw()))?;
            }
        }
        let mut command = self.command("initdb");
        command.args(["-D", "data", "-U", "postgres", "--pwfile=password", "--auth=md5"]);
        command.args(["--no-sync", "--encoding=UTF8", "--locale=C.UTF-8"]);
        let output = tokio::process::Command::from(command).output().await;
        let output = output.context(format_args!("run initdb from {}", self.programs.display()))?;
        if !output.status.success() {
            return Err(Error::internal(String::from_utf8_lossy(&output.stderr)).context("initdb"));
        }
        Ok(())
    }

    fn end(&mut self, signal: Signal) {
        let Some(mut server) = self.server.take() else { return };
        if matches!(server.try_wait(), Ok(None)) {
            kill(Pid::from_raw(server.id().cast_signed()), signal).ok();
            server.wait().ok();
        }
    }
}

impl Drop for StockPostgres {
    fn drop(&mut self) {
        self.end(Signal::SIGQUIT);
    }
}

fn unprivileged_user() -> Result<Option<User>> {
    if !Uid::effective().is_root() {
        return Ok(None);
    }
    let known = |name| User::from_name(name).ok().flatten();
    let user = known("postgres").or_else(|| known("nobody"));
    user.map(Some).ok_or_else(|| Error::internal("found no user to run Postgres as"))
}
