//! A host without privileges ends a sandbox that takes too much. Each program here takes only a little
//! more than a small limit, and ends by itself.

use super::host::{Host, Mode};

const UNPRIVILEGED: [Mode; 2] = [Mode::UserNamespaces, Mode::Landlock];
/// Only a program that is not killed waits for so long.
const PATIENCE_SECONDS: u32 = 30;

/// Whether a Perl program with 64 MiB of memory lives for `seconds` after its end.
fn survives(mode: Mode, program: &str, seconds: u32) -> bool {
    let host = Host { memory_mebibytes: Some(64), ..Host::new(mode) };
    let program = format!("$| = 1; {program}; sleep {seconds}; print STDERR q(survived)")
        .replace("MMAP", &libc::SYS_mmap.to_string())
        .replace("MADVISE", &libc::SYS_madvise.to_string())
        .replace("MEMFD", &libc::SYS_memfd_create.to_string());
    let output = host.start(None, &["/usr/bin/perl", "-e", &program]).finish();
    assert!(["", "survived"].contains(&&*output), "{mode:?}: {output}");
    !output.is_empty()
}

/// Perl that maps and fills shared memory, at `$at`.
fn share(mebibytes: u32) -> String {
    let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_POPULATE;
    format!("($at = syscall(MMAP, 0, {mebibytes} << 20, 3, {flags}, -1, 0)) > 0 or die")
}

#[test]
fn the_memory_of_all_processes_counts_together() {
    for mode in UNPRIVILEGED {
        for take in ["vec($x, 24 << 20, 8) = 1", &share(24)] {
            let program = format!("for (1..7) {{ fork or do {{ {take}; sleep 60; exit }} }}");
            assert!(!survives(mode, &program, PATIENCE_SECONDS), "{mode:?}: {take}");
        }
    }
}

#[test]
fn memory_that_processes_share_counts_once() {
    let program = "vec($x, 24 << 20, 8) = 1; for (1..8) { fork or do { sleep 60; exit } }";
    assert!(survives(Mode::Landlock, program, 3));
}

/// Its next allocation fails instead, which in Postgres costs only a statement.
#[test]
fn one_process_that_nears_the_limit_does_not_end_the_others() {
    let program = format!("{}; vec($x, 48 << 20, 8) = 1", share(48));
    assert!(survives(Mode::Landlock, &program, 3));
}

#[test]
fn no_memfd_holds_memory_that_nobody_counts() {
    for mode in UNPRIVILEGED {
        assert!(survives(mode, "syscall(MEMFD, $name = q(m), 0) < 0 or die", 0));
    }
}

#[test]
fn processes_of_the_hosts_user_are_counted() {
    let script =
        format!("for i in $(seq 340); do sleep 60 & done; sleep {PATIENCE_SECONDS}; echo survived");
    assert_eq!(Host::new(Mode::Landlock).shell(&script).finish(), "");
}

#[test]
fn files_count_together_however_they_are_hidden() {
    let write =
        "open($f[$_], q(>), qq(d/$_)) or die; for $i (1..30) { syswrite $f[$_], q(x) x 1e6 }";
    for program in [
        format!("mkdir q(d); for (1..4) {{ {write} }}"),
        format!("mkdir q(d); for (1..4) {{ {write}; unlink qq(d/$_) }}"),
        format!("mkdir q(d), 0300; for (1..4) {{ {write} }}"),
    ] {
        assert!(!survives(Mode::Landlock, &program, PATIENCE_SECONDS), "{program}");
    }
}

/// An open bug: see the README's known issues.
#[test]
#[should_panic(expected = "it keeps 160 MiB")]
fn shared_memory_counts_though_no_page_table_has_it() {
    let hide = format!("syscall(MADVISE, $at, 8 << 20, {})", libc::MADV_DONTNEED);
    let program = format!("for (1..20) {{ {}; {hide} }}", share(8));
    assert!(!survives(Mode::Landlock, &program, 3), "it keeps 160 MiB");
}
