//! Starts a node with a wrong clock. A compute host's Postgres gets the same one.

use std::fs;

use silt_base::Result;
use silt_postgres::Binaries;

use super::node::{Kind, Node};
use super::run;

/// The dynamic linker expands `$LIB`.
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

pub async fn restart_with_offset(node: &Node, seconds: i64) -> Result<()> {
    let (offset, mut programs) = (format!("{seconds:+}"), Vec::new());
    if node.kind == Kind::Compute {
        for real in Binaries::installed()? {
            let prefix = node.disk.join(format!("wrong-clock/{}", real.version()));
            programs.push(build_stand_in(&real, &prefix.to_string_lossy(), &offset).await?);
        }
    }
    let programs = programs.join(":");
    let mut variables = vec![
        ("LD_PRELOAD", FAKETIME_LIBRARY),
        ("FAKETIME", &offset),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    variables.extend((node.kind == Kind::Compute).then_some(("SILT_POSTGRES_BIN", &*programs)));
    node.kill().await;
    node.start_with(&variables)
}

/// Returns its directory. A sandbox shows the `lib` beside that, so the real installation goes there.
async fn build_stand_in(real: &Binaries, prefix: &str, offset: &str) -> Result<String> {
    let (programs, link) = (format!("{prefix}/bin"), format!("{prefix}/lib"));
    fs::create_dir_all(&programs)?;
    if !fs::exists(&link)? {
        std::os::unix::fs::symlink(real.path(".."), &link)?;
    }
    fs::write(format!("{programs}/postgres.c"), include_str!("wrong_clock.c"))?;
    let line = format!(
        r#"-static {programs}/postgres.c -o {programs}/postgres
           -DOFFSET="{offset}" -DLIBRARY="{FAKETIME_LIBRARY}" -DPROGRAMS="{link}/bin""#
    );
    run("cc", &line).await?;
    Ok(programs)
}
