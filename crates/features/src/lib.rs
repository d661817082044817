//! Every crate's tests depend on this one, so that `--package` resolves the same features as
//! `--workspace` and no dependency is compiled twice. The program does not depend on it.
//!
//! `cargo hakari generate` writes its manifest.
