//! A cluster's directories, which running nodes may be changing.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::run;

const MEMORY: &str = "/dev/shm";
/// Docker gives a container 64 MiB there, which one `initdb` would fill.
const MEMORY_BYTES_MIN: u64 = 4 << 30;

/// Makes a directory like `/tmp`, in memory if there is room. The caller deletes it.
///
/// Each new tenant's `initdb` writes a thousand files there, which no test needs on a disk.
pub(crate) fn temporary_directory() -> PathBuf {
    let memory = rustix::fs::statvfs(MEMORY).unwrap();
    let has_room = memory.f_blocks * memory.f_frsize >= MEMORY_BYTES_MIN;
    let parent = if has_room { MEMORY.into() } else { std::env::temp_dir() };
    let path = tempfile::Builder::new().prefix("tmp-of-silt-").tempdir_in(parent).unwrap().keep();
    // Postgres's programs run as another user than a node that is root.
    std::fs::set_permissions(&path, Permissions::from_mode(0o1777)).unwrap();
    path
}

/// Every file at or below `path`, which need not exist.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}

/// The size of [those files](files_under). One that vanishes meanwhile counts as nothing.
pub fn bytes_under(path: &Path) -> u64 {
    files_under(path).iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// Removes the boot witnesses of the acceptors at or below `dir`, as a restart of the machine does.
pub(crate) fn forget_boot(dir: &Path) {
    let place = dir.to_string_lossy();
    let place = &place[place.rfind("silt-test-").expect("it is in a test's cluster")..];
    let place = place.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
    let files = std::fs::read_dir(MEMORY).into_iter().flatten().flatten();
    for file in files.filter(|file| file.file_name().to_string_lossy().contains(&place)) {
        std::fs::remove_file(file.path()).ok();
    }
}

/// Unpacks a cluster's directory into `dir`, and has its nodes listen on `address`, with `settings`.
/// Returns their names, controllers first.
pub(crate) async fn unpack_cluster(
    archive: &Path,
    dir: &Path,
    address: Ipv4Addr,
    settings: &BTreeMap<String, String>,
) -> Vec<String> {
    let mut tar = Command::new("tar");
    run(tar.args(["--extract", "--no-same-owner", "--file"]).arg(archive).current_dir(dir))
        .await
        .success();
    let plan = std::fs::read_to_string(dir.join("cluster.toml")).unwrap();
    let former = plan.lines().find_map(|line| line.strip_prefix("address = ")).unwrap();
    let settings =
        String::from_iter(settings.iter().map(|(name, it)| format!("{name} = {it:?}\n")));
    for file in files_under(dir) {
        if file.ends_with("cluster.toml") || file.ends_with("nodes.toml") {
            let text = std::fs::read_to_string(&file).unwrap();
            let text = text.replace(former.trim_matches('"'), &address.to_string());
            std::fs::write(file, text.replace("[settings]\n", &format!("[settings]\n{settings}")))
                .unwrap();
        }
    }
    for folder in ["logs", "run"] {
        std::fs::create_dir(dir.join(folder)).unwrap();
    }
    let names = plan.lines().filter_map(|line| line.strip_prefix("name = "));
    names.map(|name| name.trim_matches('"').to_owned()).collect()
}
