//! Starts a node with a wrong clock. A compute host's Postgres gets the same one.

use std::fs;

use silt_base::Result;

use super::node::{Kind, Node};
use super::run;

/// The dynamic linker expands `$LIB`.
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const POSTGRES: &str = "/usr/lib/postgresql/15/bin/postgres";

pub async fn restart_with_offset(node: &Node, seconds: i64) -> Result<()> {
    let (offset, programs) = (format!("{seconds:+}"), node.disk.join("wrong-clock/bin"));
    let programs = programs.to_string_lossy();
    let mut variables = vec![
        ("LD_PRELOAD", FAKETIME_LIBRARY),
        ("FAKETIME", &offset),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ];
    if node.kind == Kind::Compute {
        fs::create_dir_all(&*programs)?;
        fs::write(format!("{programs}/postgres.c"), include_str!("wrong_clock.c"))?;
        let line = format!(
            r#"-static {programs}/postgres.c -o {programs}/postgres
               -DOFFSET="{offset}" -DLIBRARY="{FAKETIME_LIBRARY}" -DPOSTGRES="{POSTGRES}""#
        );
        run("cc", &line).await?;
        variables.push(("SILT_POSTGRES_BIN", &programs));
    }
    node.kill().await;
    node.start_with(&variables)
}
