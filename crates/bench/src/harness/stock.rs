//! An ordinary Postgres on a local disk, to measure Silt against.

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use silt_base::{Context, Error, PostgresVersion, Result};
use silt_postgres::{Binaries, Stock};
use silt_wire::protocol::control::Login;

use super::Session;

const START_POLL: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, clap::Args)]
pub struct StockOptions {
    /// The directories of the stock Postgres programs to compare with [default: the usual ones]
    #[arg(long, env = "SILT_POSTGRES_BIN")]
    postgres_bin: Option<std::ffi::OsString>,

    /// The version that the cluster gives new tenants [default: the first that is installed]
    #[arg(long, env = "SILT_DEFAULT_POSTGRES", value_name = "VERSION")]
    default_postgres: Option<PostgresVersion>,

    /// Where stock Postgres keeps its data; choose the same kind of disk as the cluster's
    #[arg(long, env = "SILT_STOCK_DIR", default_value = "/var/tmp")]
    pub stock_dir: PathBuf,
}

impl StockOptions {
    pub fn binaries(&self) -> Result<Binaries> {
        let all = self
            .postgres_bin
            .as_deref()
            .map_or_else(Binaries::installed, Binaries::in_directories)?;
        let version = self.default_postgres.unwrap_or(all[0].version());
        Binaries::among(all, version)
    }
}

/// A server with Postgres's default durability, reached over TCP and with a password as Silt is.
pub struct StockPostgres {
    pub server: Stock,
    port: u16,
    superuser: &'static str,
    password: String,
    settings: Vec<String>,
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
        let mut copy = standby.server.command("pg_basebackup");
        copy.args(["-D", "data", "-R", "-c", "fast", "-d", &self.url("postgres")]);
        output_of(copy).await?;
        standby.start().await?;
        Ok(standby)
    }

    /// Shuts the server down, and leaves it one WAL segment, so that copies of it are small.
    pub async fn stop_as_template(&mut self) -> Result<()> {
        self.stop()?;
        let mut reset = self.server.command("pg_resetwal");
        reset.arg("data");
        output_of(reset).await.map(drop)
    }

    /// Copies this stopped server. The copy's files are in the kernel's cache, and its WAL is
    /// flushed, so that its first commit does not pay for that.
    pub async fn copy(&self, options: &StockOptions) -> Result<Self> {
        let mut copy = Self::without_data(options, &[])?;
        copy.password.clone_from(&self.password);
        let mut command = Command::new("cp");
        command.arg("-aT").arg(self.server.data()).arg(copy.server.data());
        output_of(command).await?;
        for entry in std::fs::read_dir(copy.server.data().join("pg_wal"))? {
            tokio::fs::File::open(entry?.path()).await?.sync_all().await?;
        }
        Ok(copy)
    }

    /// A stopped server on the data directory that Silt exported as `archive`.
    pub fn from_export(options: &StockOptions, settings: &[&str], archive: &[u8]) -> Result<Self> {
        let mut stock = Self::without_data(options, settings)?;
        stock.superuser = Login::ADMIN_ROLE;
        tar::Archive::new(archive).unpack(stock.server.data())?;
        stock.server.take_files()?;
        Ok(stock)
    }

    fn without_data(options: &StockOptions, settings: &[&str]) -> Result<Self> {
        let binaries = options.binaries()?;
        let over_tcp = ["listen_addresses=127.0.0.1", "unix_socket_directories="];
        Ok(Self {
            server: Stock::new_in(&options.stock_dir, binaries)?,
            port: free_port()?,
            superuser: "postgres",
            password: format!("{:032x}", rand::random::<u128>()),
            settings: over_tcp.iter().chain(settings).map(ToString::to_string).collect(),
        })
    }

    /// A superuser's URL for `database`.
    pub fn url(&self, database: &str) -> String {
        let Self { superuser, password, port, .. } = self;
        format!("postgres://{superuser}:{password}@127.0.0.1:{port}/{database}")
    }

    pub async fn connect(&self, database: &str) -> Result<Session> {
        Session::connect(&self.url(database)).await
    }

    /// Has later connections authenticate as a gateway's do, in place of the cheaper MD5.
    pub async fn use_scram(&self) -> Result<()> {
        let Self { superuser, password, .. } = self;
        let change = format!(
            "set password_encryption = 'scram-sha-256'; alter role {superuser} password '{password}'"
        );
        self.connect("postgres").await?.text(&change).await.map(drop)
    }

    /// Starts a stopped server, and returns the first session that it accepts.
    pub async fn start(&mut self) -> Result<Session> {
        let launched = self.launch()?;
        loop {
            match self.connect("postgres").await {
                Ok(session) => return Ok(session),
                Err(refusal) => self.server.check_starting(launched).context(refusal)?,
            }
            tokio::time::sleep(START_POLL).await;
        }
    }

    /// Like [`Self::start`], but on a new port, and with no connection before the server is ready:
    /// each refusal would cost it a process.
    pub async fn start_without_probing(&mut self) -> Result<Session> {
        self.port = free_port()?;
        let (launched, lock_file) = (self.launch()?, self.server.data().join("postmaster.pid"));
        let is_ready = |lock: String| lock.lines().any(|line| line.trim() == "ready");
        while !std::fs::read_to_string(&lock_file).is_ok_and(is_ready) {
            self.server.check_starting(launched)?;
            tokio::time::sleep(START_POLL).await;
        }
        self.connect("postgres").await
    }

    fn launch(&mut self) -> Result<Instant> {
        self.server.launch(&[&self.settings[..], &[format!("port={}", self.port)]].concat())?;
        Ok(Instant::now())
    }

    /// Shuts the server down cleanly, without holding up other tasks meanwhile.
    pub fn stop(&mut self) -> Result<()> {
        tokio::task::block_in_place(|| self.server.stop())
    }

    async fn initialize(&self) -> Result<()> {
        std::fs::write(self.server.root().join("password"), &self.password)?;
        self.server.take_files()?;
        let mut command = self.server.command("initdb");
        command.args(self.server.binaries().without_checksums());
        command.args(["-U", "postgres", "--pwfile=password", "--auth=md5"]);
        command.args(["--no-sync", "--encoding=UTF8", "--locale=C.UTF-8"]);
        output_of(command).await.map(drop)
    }
}

fn free_port() -> Result<u16> {
    Ok(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port())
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
