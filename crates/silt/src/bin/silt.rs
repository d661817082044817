//! The `silt` binary. `examples/next-release.rs` is built from the same library.

fn main() -> std::process::ExitCode {
    silt::main()
}
