//! Runs `in-sandbox` as each kind of user that this test can become.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
use tempfile::TempDir;

const ORDINARY_USER: u32 = 54321;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    /// Root with every capability.
    Privileged,
    /// Root without `CAP_SYS_ADMIN`, as in a container.
    Container,
    /// Root without any capability.
    PowerlessRoot,
    UserNamespaces,
    Landlock,
}

impl Mode {
    /// The modes that this user can try.
    pub fn all() -> Vec<Self> {
        let as_root = [Self::Privileged, Self::Container, Self::PowerlessRoot];
        let as_root = as_root.into_iter().filter(|_| is_root());
        as_root.chain([Self::UserNamespaces, Self::Landlock]).collect()
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

pub struct Host {
    pub mode: Mode,
    pub directory: TempDir,
    pub memory_mebibytes: Option<u32>,
}

pub struct Running {
    pub host: Child,
    pub protection: String,
    pub main: u32,
    output: BufReader<ChildStdout>,
}

impl Host {
    pub fn new(mode: Mode) -> Self {
        let can_try = Mode::all().contains(&mode);
        assert!(can_try, "{mode:?} needs root, and `make test` skips this test for anybody else");
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o777)).unwrap();
        // An ordinary user may be unable to reach the build directory. Another process makes the
        // copy, or a child forked meanwhile would hold it open for writing.
        let mut copy = Command::new("install");
        assert!(
            copy.arg(env!("CARGO_BIN_EXE_in-sandbox"))
                .arg(directory.path())
                .status()
                .unwrap()
                .success()
        );
        Self { mode, directory, memory_mebibytes: None }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// A command that runs as the host's user.
    pub fn command(&self, program: impl Into<PathBuf>) -> Command {
        let mut command = Command::new(program.into());
        command.current_dir("/").env("TMPDIR", self.directory.path());
        let dropped = match self.mode {
            Mode::Container => CapabilitySet::SYS_ADMIN | CapabilitySet::SYS_PTRACE,
            Mode::PowerlessRoot => CapabilitySet::all(),
            Mode::UserNamespaces | Mode::Landlock if is_root() => {
                command.uid(ORDINARY_USER).gid(ORDINARY_USER);
                return command;
            }
            _ => return command,
        };
        let drop_them = move || {
            dropped.iter().for_each(|it| _ = remove_capability_from_bounding_set(it));
            Ok(())
        };
        #[allow(unsafe_code)]
        // SAFETY: the closure only makes system calls.
        unsafe {
            command.pre_exec(drop_them)
        };
        command
    }

    pub fn start(&self, read_only: Option<PathBuf>, program: &[&str]) -> Running {
        let isolation = if self.mode == Mode::Landlock { "landlock" } else { "namespaces" };
        let mut command = self.command(self.path("in-sandbox"));
        command.envs(read_only.map(|path| ("READ_ONLY", path))).env("SECRET", "token");
        command.envs(self.memory_mebibytes.map(|it| ("MEMORY_MIB", it.to_string())));
        command.arg(self.directory.path()).arg(isolation).args(program).stdout(Stdio::piped());
        let mut host = command.spawn().unwrap();
        let output = BufReader::new(host.stdout.take().unwrap());
        let mut running = Running { host, protection: String::new(), main: 0, output };
        running.protection = running.line();
        running.main = running.line().parse().unwrap();
        running
    }

    /// Starts a shell script whose standard output is relayed as well.
    pub fn shell(&self, script: &str) -> Running {
        self.start(None, &["/bin/sh", "-c", &format!("exec >&2\n{script}")])
    }

    /// The directories of sandboxes, wherever this mode keeps them.
    pub fn sandboxes(&self) -> Vec<PathBuf> {
        let list = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
        let public =
            list(self.path("")).filter(|it| it.file_name().to_string_lossy().starts_with("silt-"));
        let bases = public.map(|it| it.path()).chain([self.path("host/sandboxes")]);
        bases.flat_map(list).map(|it| it.path()).collect()
    }
}

impl Running {
    pub fn line(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.output.read_line(&mut line).unwrap(), 0, "the host ended early");
        print!("{line}");
        line.trim_end().into()
    }

    /// The rest of the output, once the host has ended.
    pub fn finish(&mut self) -> String {
        let mut rest = String::new();
        self.output.read_to_string(&mut rest).unwrap();
        self.host.wait().unwrap();
        rest
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.host.kill();
        let _ = self.host.wait();
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "never: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
