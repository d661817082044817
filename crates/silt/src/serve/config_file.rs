//! Reads a node's options from a TOML file. Flags win over variables, and variables over the file.
//!
//! A key is a flag's name. Keys at the top apply to every role that has such a flag, and those in a
//! table such as `[acceptor]` to that role alone, so one file can serve a whole machine.

use std::path::PathBuf;

use clap::Command;
use silt_base::{Context, Error, Result};
use toml::{Table, Value};

/// Makes the values in the `--config` file the defaults of their flags. `silt catalog` takes those
/// of a controller.
pub fn with_defaults_from_file(mut root: Command) -> Result<Command> {
    let Some(path) = named_file() else { return Ok(root) };
    let text = std::fs::read_to_string(&path).context(path.display())?;
    let table: Table = text.parse().map_err(Error::invalid).context(path.display())?;
    if let Some(serve) = root.find_subcommand_mut("serve") {
        apply(serve, &table).context(path.display())?;
    }
    let controller = table.get("controller").and_then(Value::as_table);
    let settings = Vec::from_iter(table.iter().chain(controller.into_iter().flatten()));
    for command in
        root.find_subcommand_mut("catalog").into_iter().flat_map(Command::get_subcommands_mut)
    {
        settings.iter().for_each(|(key, value)| _ = set_default(command, key, value));
    }
    Ok(root)
}

/// The file must be found before the flags are parsed, since it can supply required ones.
fn named_file() -> Option<PathBuf> {
    let words: Vec<_> = std::env::args_os().filter_map(|word| word.into_string().ok()).collect();
    if !["serve", "catalog"]
        .contains(&words.iter().skip(1).find(|it| !it.starts_with('-'))?.as_str())
    {
        return None;
    }
    let apart = words.windows(2).find(|pair| pair[0] == "--config").map(|pair| pair[1].as_str());
    let joined = words.iter().find_map(|word| word.strip_prefix("--config="));
    apart.or(joined).map(PathBuf::from).or_else(|| std::env::var_os("SILT_CONFIG").map(Into::into))
}

fn apply(serve: &mut Command, table: &Table) -> Result<()> {
    let unknown = |key| Error::invalid(format_args!("there is no option or role {key:?}"));
    for (key, value) in table.iter().filter(|(_, value)| !value.is_table()) {
        let takers = serve.get_subcommands_mut().filter_map(|role| set_default(role, key, value));
        if takers.count() == 0 {
            return Err(unknown(key));
        }
    }
    for (name, section) in table.iter().filter_map(|(name, value)| Some((name, value.as_table()?)))
    {
        let role = serve.find_subcommand_mut(name).ok_or_else(|| unknown(name))?;
        for (key, value) in section {
            set_default(role, key, value).ok_or_else(|| unknown(key))?;
        }
    }
    Ok(())
}

fn set_default(role: &mut Command, key: &str, value: &Value) -> Option<()> {
    let flag = key.replace('_', "-");
    let id = role.get_arguments().find(|option| option.get_long() == Some(&flag))?.get_id().clone();
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let values = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    let with_default =
        |option: clap::Arg| option.default_values(values.iter().map(text)).required(false);
    *role = std::mem::take(role).mut_arg(id, with_default);
    Some(())
}
