//! Finds the configuration of a data directory in which no server runs.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use silt_base::{Context, Error, Result};

use super::ServerSettings;
use super::files::{AUTOMATIC_FILE, Files, MAIN_FILE, Reach};
use super::syntax::CommandLine;
use crate::image::Omission;

/// Postgres leaves it behind when it stops, but a base backup has none.
const COMMAND_LINE_FILE: &str = "postmaster.opts";
const DATA_DIRECTORY: &str = "data_directory";

impl ServerSettings {
    /// Those that a start like the last would have. The caller may name the main file.
    pub fn of_directory(directory: &Path, config_file: Option<&Path>) -> Result<Self> {
        let metadata = fs::metadata(directory).context(directory.display())?;
        let mut own = Files::new(Reach::OwnersFiles(&metadata));
        let automatic = own.read_if_present(&directory.join(AUTOMATIC_FILE));
        let line = last_command_line(&own, directory);
        let (line, read_line) = (line.clone().unwrap_or_default(), line.map(drop));
        let main = match config_file {
            Some(path) => {
                let mut named = Files::new(Reach::Anywhere);
                named.read(path)?;
                Ok(named.values)
            }
            None => read_main_file(directory, &metadata, &line),
        };
        // A server whose main file is unknown has more likely the settings of `initdb` than none.
        let mut settings = if main.is_ok() { Self::built_in() } else { Self::default() };
        settings.values.extend(main.clone().unwrap_or_default());
        settings.values.extend(own.values.into_iter().chain(line.settings));
        settings.unread = main.and(automatic).and(read_line).err().map(|error| {
            let why = format!("{error}; name its {MAIN_FILE} with --config-file");
            Omission::essential("the server's settings, such as its time zone", &why)
        });
        Ok(settings)
    }
}

fn last_command_line(files: &Files, directory: &Path) -> Result<CommandLine> {
    let path = directory.join(COMMAND_LINE_FILE);
    let text = if path.exists() { files.contents(&path)? } else { Vec::new() };
    Ok(CommandLine::parse(&String::from_utf8_lossy(&text)))
}

fn read_main_file(
    directory: &Path,
    metadata: &Metadata,
    line: &CommandLine,
) -> Result<BTreeMap<String, String>> {
    let files = || Files::new(Reach::OwnersFiles(metadata));
    let read = |mut files: Files, path: &Path| files.read(path).map(|()| files.values);
    // `None` if the configuration does not say which directory it is for.
    let is_for_this = |values: &BTreeMap<String, String>| {
        let named = line.value(DATA_DIRECTORY).or(values.get(DATA_DIRECTORY).map(|it| &**it))?;
        let identity = |it: &Metadata| (it.dev(), it.ino());
        Some(fs::metadata(named).is_ok_and(|it| identity(&it) == identity(metadata)))
    };
    let former = Path::new(line.directory.as_deref().unwrap_or_default());
    let then = line.value("config_file").map_or_else(|| former.join(MAIN_FILE), PathBuf::from);
    let path = directory.join(&then);
    let values = read(files(), &path);
    let verdict = values.as_ref().ok().and_then(is_for_this);
    // What was inside the directory is looked for there, since that may have been moved. But if the
    // file points here from elsewhere, the one inside is a copy that the server no longer read.
    let inside = then.strip_prefix(former).ok().map(|it| directory.join(it));
    if let Some(inside) = inside.filter(|it| *it != path && it.exists() && verdict != Some(true)) {
        return read(files().moved(former, directory), &inside);
    }
    // The directory may come from another machine, and this one have a server of the same name.
    if verdict == Some(false) && !path.starts_with(directory) {
        return Err(Error::invalid(format_args!("{} is for another directory", path.display())));
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_and_the_command_line_count_in_the_order_of_postgres() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text.replace("ROOT", root.path().to_str().unwrap())).unwrap();
        };
        let read = |directory: &str, file: Option<&Path>| {
            let it = ServerSettings::of_directory(&root.path().join(directory), file).unwrap();
            let custom = it.values.iter().filter(|(name, _)| name.starts_with("x."));
            (String::from_iter(custom.map(|it| &**it.1)), it.unread.map(|it| it.why))
        };
        let main = "data_directory = 'ROOT/data'\nx.a = 0\ninclude_dir 'conf.d'\nx.b = B
            include_if_exists = absent\nx.c = 0\nx.d = 0";
        write("etc/postgresql.conf", main);
        write("etc/conf.d/1.conf", "x.a = 0\nx.b = 0");
        write("etc/conf.d/2.conf", "include '../last'");
        write("etc/conf.d/3.conf.off", "x.a = 0");
        write("etc/last", "X.A = A");
        write("data/postgresql.auto.conf", "x.c = 'C'\nx.d = '0'");
        assert!(read("data", None).1.unwrap().contains("postgresql.conf: No such file"));

        write("data/postgresql.conf", "x.a = stale");
        for start in [r#""ROOT/etc""#, r#""ROOT/data" "-c" "config_file=ROOT/etc/postgresql.conf""#]
        {
            write("data/postmaster.opts", &format!("postgres \"-D\" {start} \"--x.d=D\"\n"));
            assert_eq!(read("data", None), ("ABCD".into(), None));
        }
        fs::rename(root.path().join("data"), root.path().join("moved")).unwrap();
        assert!(read("moved", None).1.unwrap().contains("is for another directory"));
        let named = root.path().join("etc/postgresql.conf");
        assert_eq!(read("moved", Some(&named)), ("ABCD".into(), None));

        write("moved/postmaster.opts", r#"postgres "-D" "/old" "--config-file=/old/own.conf""#);
        write("moved/own.conf", "\u{feff}x.a = own");
        assert_eq!(read("moved", None), ("ownC0".into(), None));
        write("moved/own.conf", "include_if_exists '/old/more.conf'");
        write("moved/more.conf", "x.a = more");
        assert_eq!(read("moved", None), ("moreC0".into(), None));
        write("moved/own.conf", "include 'own.conf'");
        assert!(read("moved", None).1.unwrap().contains("too many includes"));
    }
}
