//! An ordinary Postgres on a local disk, to measure Silt against.

use std::fs::{DirBuilder, File};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use silt_base::{Context, Error, Result};
use silt_postgres::Account;
use silt_wire::protocol::control::Login;
use tempfile::TempDir;

use super::Session;

const START_TIMEOUT: Duration = Duration::from_secs(120);
const START_POLL: Duration = Duration::from_millis(1);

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
    superuser: &'static str,
    password: String,
    settings: Vec<String>,
    server: Option<Child>,
}

impl StockPostgres {
    /// Creates a cluster and starts it, with `settings` such as `shared_buffers=1GB`.
    pub async fn create(options: &StockOptions, settings: &[&str]) -> Result<Self> {
        let mut stock = Self::without_data(options, settings)?;
        stock.initialize().await?;
        stock.start().await?;
        Ok(stock)
    }

    /// Copies this running server, and starts the copy as its streaming standby.
    pub async fn standby(&self, options: &StockOptions) -> Result<Self> {
        let mut standby = Self::without_data(options, &[])?;
        standby.password.clone_from(&self.password);
        let mut copy = standby.command("pg_basebackup");
        copy.args(["-D", "data", "-R", "-c", "fast", "-d", &self.url("postgres")]);
        output_of(copy).await?;
        standby.start().await?;
        Ok(standby)
    }

    /// A stopped server on the data directory that Silt exported as `archive`.
    pub fn from_export(options: &StockOptions, settings: &[&str], archive: &[u8]) -> Result<Self> {
        let mut stock = Self::without_data(options, settings)?;
        stock.superuser = Login::ADMIN_ROLE;
        DirBuilder::new().mode(0o700).create(stock.data_directory())?;
        tar::Archive::new(archive).unpack(stock.data_directory())?;
        stock.take_files()?;
        Ok(stock)
    }

    fn without_data(options: &StockOptions, settings: &[&str]) -> Result<Self> {
        let directory =
            tempfile::Builder::new().prefix("silt-stock-").tempdir_in(&options.stock_dir);
        let stock = Self {
            programs: options.postgres_bin.clone(),
            directory: directory.context("make a directory for stock Postgres")?,
            user: unprivileged_user()?,
            port: TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port(),
            superuser: "postgres",
            password: format!("{:032x}", rand::random::<u128>()),
            settings: settings.iter().map(ToString::to_string).collect(),
            server: None,
        };
        stock.take_files()?;
        Ok(stock)
    }

    pub fn data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Gives the server's user the files that this process has put in its directory.
    pub fn take_files(&self) -> Result<()> {
        let Some(user) = &self.user else { return Ok(()) };
        Account { uid: user.uid.as_raw(), gid: user.gid.as_raw() }.take(self.directory.path())
    }

    /// What the server has logged since its last start.
    pub fn log(&self) -> Result<String> {
        Ok(std::fs::read_to_string(self.directory.path().join("log"))?)
    }

    /// A superuser's URL for `database`.
    pub fn url(&self, database: &str) -> String {
        let Self { superuser, password, port, .. } = self;
        format!("postgres://{superuser}:{password}@127.0.0.1:{port}/{database}")
    }

    pub async fn connect(&self, database: &str) -> Result<Session> {
        Session::connect(&self.url(database)).await
    }

    /// Starts a stopped server, and returns the first session that it accepts.
    pub async fn start(&mut self) -> Result<Session> {
        let log = self.directory.path().join("log");
        let mut command = self.command("postgres");
        command.args(["-D", "data", "-h", "127.0.0.1", "-k", "", "-p", &self.port.to_string()]);
        command.args(self.settings.iter().flat_map(|setting| ["-c", setting]));
        self.server = Some(command.stdout(Stdio::null()).stderr(File::create(&log)?).spawn()?);

        let started = Instant::now();
        loop {
            let error = match self.connect("postgres").await {
                Ok(session) => return Ok(session),
                Err(error) => error,
            };
            let exited =
                self.server.as_mut().is_none_or(|server| !matches!(server.try_wait(), Ok(None)));
            if exited || started.elapsed() > START_TIMEOUT {
                let log = self.log()?;
                return Err(error.context(format_args!("start stock Postgres, which said {log}")));
            }
            tokio::time::sleep(START_POLL).await;
        }
    }

    /// Shuts the server down cleanly, keeping its data.
    pub fn stop(&mut self) {
        self.end(Signal::SIGINT);
    }

    /// Ends the server at once, so that its next start has to recover.
    pub fn crash(&mut self) {
        self.end(Signal::SIGQUIT);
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
        self.take_files()?;
        let mut command = self.command("initdb");
        command.args(["-D", "data", "-U", "postgres", "--pwfile=password", "--auth=md5"]);
        command.args(["--no-sync", "--encoding=UTF8", "--locale=C.UTF-8"]);
        output_of(command).await.map(drop)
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
        self.crash();
    }
}

/// Runs a program that must succeed, and returns what it printed.
pub async fn output_of(command: Command) -> Result<String> {
    let program = PathBuf::from(command.get_program());
    let output = tokio::process::Command::from(command).kill_on_drop(true).output().await;
    let output = output.context(format_args!("run {}", program.display()))?;
    if !output.status.success() {
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(Error::internal(complaint).context(program.display()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

fn unprivileged_user() -> Result<Option<User>> {
    if !Uid::effective().is_root() {
        return Ok(None);
    }
    let known = |name| User::from_name(name).ok().flatten();
    let user = known("postgres").or_else(|| known("nobody"));
    user.map(Some).ok_or_else(|| Error::internal("found no user to run Postgres as"))
}
