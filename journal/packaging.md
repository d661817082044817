# Packages, and the commit in the version

Silt could be installed only from a checkout, and `silt --version` gave the same answer for every commit since 0.1.

## The commit

| Option | Why not |
|---|---|
| a variable that `make` sets | `cargo install` runs no `make` |
| a build script that always asks Git, as libraries for this do | each commit, even of a document, would recompile the `silt` crate and relink the end-to-end tests |
| a build script that asks Git once, and watches nothing | later builds would name a commit that they are not |

So `crates/silt/build.rs` asks Git only for a release build, and only then watches the sources and Git's references. The cost: a debug build
names no commit, and a commit on any branch recompiles one crate in the next release build. Heartbeats carry only the version, since nearly
every crate builds on the one that sends them.

A first check of `cargo install --git` proved nothing: it shared `CARGO_TARGET_DIR` with a checkout, and Cargo installed that build without compiling.

## The package

`scripts/package.sh` calls `dpkg-shlibdeps` and `dpkg-deb`, which come with the compiler. `cargo-deb` would have to be built first, and makes no archive.
Dropping the line tables takes the program from 409 MB to 91, and the package has 21 MB. Backtraces keep their functions' names.

There are no maintainer scripts. The usual ones restart a service when it is upgraded, so an unattended upgrade could stop two acceptors together.

## The image and the chart

The image installs the package and compiles nothing, so its one step can be run under `chroot`, without an engine.

- A pod cannot read its node's zone, and acceptors must know theirs. So each zone has a StatefulSet.
- A rolling update would restart those three sets at once, and being ready is not being caught up. So the strategy is `OnDelete`.
- Kubernetes's variables for a service named `silt-gateway` begin with `SILT_`, as Silt's settings do. They are switched off.
- etcd and object storage are left out. They hold the data, and others keep better charts for them.

[Installing](../docs/install.md#how-this-page-was-checked) says what was run.
