//! A minimal host, for this crate's tests and for looking around in a sandbox by hand:
//!
//! `in-sandbox DIRECTORY namespaces|landlock PROGRAM [ARGUMENT...]`
//!
//! It prints the protection and the main process's pid, and then relays standard error. The program
//! gets `DIRECTORY/cache` read-only as descriptor 3, `DIRECTORY/scratch` as 4, a connected TCP
//! socket as 5, a provided file at `$PROVIDED`, and a copy of `DIRECTORY/seed` if there is one.
//! It has a fork's priority, unless `DIRECTORY/primary` exists.
//! `READ_ONLY` names one more path to see. `REPEAT=N` times N starts and ends first.
//! `MEMORY_MIB` replaces the limit on memory.

use std::env;
use std::fs::{self, File};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use silt_base::{Error, Result};
use silt_sandbox::{Entry, Isolation, Limits, Priority, Sandboxes, Spec};

const LIMITS: Limits = Limits {
    memory_bytes: 512 << 20,
    shared_bytes: 0,
    processes: 64,
    file_bytes: 32 << 20,
    directory_bytes: 96 << 20,
    directory_files: 1 << 19,
};

fn main() -> Result<ExitCode> {
    silt_sandbox::run_launcher_if_asked();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run())
}

async fn run() -> Result<ExitCode> {
    let arguments: Vec<_> = env::args_os().collect();
    let [_, directory, isolation, program, arguments @ ..] = &arguments[..] else {
        return Err(Error::invalid("usage: in-sandbox DIRECTORY namespaces|landlock PROGRAM..."));
    };
    let directory = Path::new(directory);
    let isolation =
        if isolation == "landlock" { Isolation::Landlock } else { Isolation::Namespaces };
    let mebibytes = env::var("MEMORY_MIB").ok().and_then(|it| it.parse::<u64>().ok());
    let limits = mebibytes.map_or(LIMITS, |it| Limits { memory_bytes: it << 20, ..LIMITS });
    let mut sandboxes = Sandboxes::open_at_most(&directory.join("host"), limits, isolation).await?;
    let provided = sandboxes.provide(b"provided\n")?;
    let spec = || Spec {
        program: program.into(),
        arguments: arguments.to_vec(),
        environment: vec![
            ("PATH".into(), "/usr/bin:/bin".into()),
            ("PROVIDED".into(), provided.clone().into()),
        ],
        shared: None,
        read_only: env::var_os("READ_ONLY").into_iter().map(PathBuf::from).collect(),
        ..Spec::default()
    };
    if let Some(count) = env::var("REPEAT").ok().and_then(|count| count.parse().ok()) {
        let start = Instant::now();
        for _ in 0..count {
            sandboxes.spawn(spec()).await?.cleared().await;
        }
        eprintln!("{:?} each", start.elapsed() / count);
    }

    fs::write(directory.join("cache"), "cached\n")?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    drop(TcpStream::connect(listener.local_addr()?)?);
    let (mut ended, _) = listener.accept()?;
    std::io::copy(&mut ended, &mut std::io::sink())?;
    ended.shutdown(Shutdown::Write)?;
    let descriptors = vec![
        File::open(directory.join("cache"))?.into(),
        File::create(directory.join("scratch"))?.into(),
        TcpStream::connect(listener.local_addr()?)?.into(),
        ended.into(),
    ];
    let entries = read_tree(&directory.join("seed"), Path::new(""))?;
    let mut sandbox = sandboxes.spawn(Spec { descriptors, entries, ..spec() }).await?;
    let is_primary = directory.join("primary").exists();
    sandbox.set_priority(if is_primary { Priority::Primary } else { Priority::Fork });
    println!("{}\n{}", sandboxes.protection(), sandbox.pid());
    if let Some(mut stderr) = sandbox.take_stderr() {
        tokio::io::copy(&mut stderr, &mut tokio::io::stdout()).await?;
    }
    let status = sandbox.cleared().await;
    if let Ok(result) = sandbox.open("result") {
        print!("result: {}", std::io::read_to_string(result)?);
    }
    drop(sandbox);
    sandboxes.emptied().await;
    Ok(ExitCode::from(status.and_then(|status| status.code()).unwrap_or(255) as u8))
}

fn read_tree(root: &Path, below: &Path) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for found in fs::read_dir(root.join(below)).into_iter().flatten().flatten() {
        let path = below.join(found.file_name());
        if found.path().is_dir() {
            entries.push(Entry::Directory(path.clone()));
            entries.extend(read_tree(root, &path)?);
        } else {
            entries.push(Entry::File(path, fs::read(found.path())?));
        }
    }
    Ok(entries)
}
