//! Checks the nodes' variables before any node starts.

use clap::Subcommand;
use silt_base::{Error, Result};

use super::Serve;

/// Fails if a `SILT_*` variable of this process holds a value that some role would refuse.
pub fn check_variables() -> Result<()> {
    let serve = Serve::augment_subcommands(clap::Command::new("serve"));
    for role in serve.get_subcommands() {
        let role = role.clone().mut_args(|option| option.required(false));
        let options: Vec<_> = role.get_arguments().cloned().collect();
        if let Err(error) = role.try_get_matches_from(["serve"]) {
            return Err(refused_variable(&options, &error));
        }
    }
    Ok(())
}

/// Clap names the flag, though the user has set its variable.
fn refused_variable(options: &[clap::Arg], error: &clap::Error) -> Error {
    let message = error.to_string();
    let message = message.lines().next().unwrap_or_default().trim_start_matches("error: ");
    let is_meant = |option: &&clap::Arg| {
        option.get_long().is_some_and(|flag| message.contains(&format!("'--{flag} ")))
    };
    match options.iter().find(is_meant).and_then(clap::Arg::get_env) {
        Some(variable) => Error::invalid(message).context(variable.display()),
        None => Error::invalid(message),
    }
}
