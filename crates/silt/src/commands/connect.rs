//! `silt url`, `silt psql` and `silt lsn`.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use silt_api::{BranchUrl, Driver, PostgresUrl, UrlQuery};
use silt_base::{Error, Result};
use silt_wire::protocol::control;

use super::arguments::BranchAt;
use crate::context::Context;

/// The variables of libpq that would lead to another server.
const OTHER_SERVERS: [&str; 2] = ["PGHOSTADDR", "PGSERVICE"];

#[derive(clap::Args)]
struct Login {
    #[command(flatten)]
    branch: BranchAt,
    /// As the superuser; for operators
    #[arg(long)]
    admin: bool,
}

impl Login {
    async fn fetch(&self, context: &Context) -> Result<BranchUrl> {
        let BranchAt { path, at } = &self.branch;
        let which = UrlQuery { at: *at, admin: self.admin };
        context.client()?.url(&path.tenant, &path.branch, which).await
    }
}

#[derive(clap::Args)]
#[command(after_help = "With --at the URL is read-only, and always shows that moment.")]
pub struct Url {
    #[command(flatten)]
    login: Login,
    /// Who will read the URL; with TLS, it may then name the file in SILT_CA_FILE
    #[arg(long, value_enum, default_value_t)]
    driver: Driver,
}

impl Url {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut url = self.login.fetch(context).await?;
        let authority = context.client_options()?.ca_file.map(std::path::absolute).transpose()?;
        let authority = authority.as_deref().map(Path::to_string_lossy);
        url.url = PostgresUrl::parse(&url.url)?.for_driver(self.driver, authority.as_deref());
        context.output.show(&url, &url.url)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example: silt psql shop/main -- -c 'select count(*) from orders'")]
pub struct Psql {
    #[command(flatten)]
    login: Login,
    /// Passed on to psql
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<String>,
}

impl Psql {
    pub async fn run(self, context: &Context) -> Result<()> {
        let url = self.login.fetch(context).await?.url;
        let mut psql = postgres_client("psql", &url)?;
        // What `\!` starts inherits the variables, and may be meant for the user's own server.
        for (option, variable) in [("--host", "PGHOST"), ("--port", "PGPORT")] {
            let value =
                psql.get_envs().find_map(|(name, value)| value.filter(|_| name == variable));
            let value = value.expect("it is aimed at a URL").to_owned();
            psql.arg(option).arg(value).env(variable, "/within-silt-psql-give-a-host-and-a-port");
        }
        // Whoever names a branch there may give `-U` a plain role.
        if let (Some(options), BranchAt { path, at: None }) =
            (own_options_without_branch(), &self.login.branch)
        {
            let role = if self.login.admin {
                control::Login::ADMIN_ROLE
            } else {
                control::Login::OWNER_ROLE
            };
            psql.env("PGOPTIONS", format!("{options} -c silt.branch={path}")).env("PGUSER", role);
        }
        let failure = psql.args(self.arguments).exec();
        Err(Error::internal(format_args!("run psql: {failure}")))
    }
}

/// A libpq program aimed at `url`.
pub fn postgres_client(program: &str, url: &str) -> Result<Command> {
    let mut command = Command::new(program);
    aim(&mut command, PostgresUrl::parse(url)?, Driver::Libpq);
    Ok(command)
}

/// Makes `url` the command's default place. Variables keep the password out of the list of
/// processes, and an argument such as `-d` replaces only its own part of them.
pub fn aim(command: &mut Command, url: PostgresUrl, driver: Driver) {
    for name in OTHER_SERVERS {
        command.env_remove(name);
    }
    if let Some(options) = own_options_without_branch() {
        command.env("PGOPTIONS", options);
    }
    command.envs(url.variables(driver));
}

/// `None` unless `PGOPTIONS` names a branch, which would outrank the one in a URL.
fn own_options_without_branch() -> Option<String> {
    let options = std::env::var("PGOPTIONS").ok()?;
    let mut is_escaped = false;
    let words = options.split(|letter: char| {
        let ends_word = letter.is_ascii_whitespace() && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        ends_word
    });
    let (mut kept, mut names_branch) = (Vec::new(), false);
    for word in words.filter(|word| !word.is_empty()) {
        if control::Login::branch_in_option(word).is_some() {
            names_branch = true;
            kept.pop_if(|flag| *flag == "-c");
        } else {
            kept.push(word);
        }
    }
    names_branch.then(|| kept.join(" "))
}

#[derive(clap::Args)]
#[command(after_help = "With --at it prints the position that a fork at that moment would have.")]
pub struct Position {
    #[command(flatten)]
    branch: BranchAt,
}

impl Position {
    pub async fn run(self, context: &Context) -> Result<()> {
        let BranchAt { path, at } = self.branch;
        let lsn = context.client()?.resolve(&path.tenant, &path.branch, at).await?;
        context.output.show(&silt_api::Position { lsn }, lsn)
    }
}
