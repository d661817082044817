//! A tenant who has a shell as its Postgres, on a running cluster.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use rustix::process::geteuid;
use silt_testkit::{Cluster, Session, run};
use tokio::process::Command;

/// Whether `script` succeeds when Postgres runs it.
async fn succeeds(admin: &Session, script: &str) -> bool {
    let copy = format!("copy (select where false) to program $script${script}$script$");
    match admin.try_rows(&copy).await {
        Ok(_) => true,
        Err(error) if error.contains("program \"") => false,
        Err(error) => panic!("{script}: {error}"),
    }
}

#[tokio::test]
async fn a_shell_reaches_nothing_outside_its_compute() {
    let builder = Cluster::builder().embedded();
    let cluster = builder.setting("SILT_COMPUTE_MEMORY", "512MiB").start().await;
    let victim = cluster.create_tenant("shop").await;
    victim.execute("create table cards as select 4242 as number").await;
    cluster.create_tenant("spy").await;
    let spy = cluster.connect("spy/main --admin").await;

    let nodes = cluster.api().await.nodes().await.unwrap();
    let [protection] = &Vec::from_iter(nodes.into_iter().filter_map(|it| it.protection))[..] else {
        panic!("only the compute host names its protection");
    };
    println!("confined by {protection}");
    let line = format!("compute-1 confines computes by {protection}");
    assert!(cluster.silt("status").await.contains(&line));

    // These are open to every user, so that only the sandbox hides them.
    let open_to_all = |path: &_| fs::set_permissions(path, fs::Permissions::from_mode(0o777));
    let planted = ["/tmp", "/dev/shm"].map(|it| tempfile::NamedTempFile::new_in(it).unwrap());
    planted.iter().for_each(|file| open_to_all(file.path()).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, directory) = (listener.local_addr().unwrap().port(), cluster.dir().display());
    let other = cluster.api().await.compute("shop", "main").await.unwrap();
    let host = cluster.pid_of("compute-1");

    let mut attacks = vec![
        "cat /etc/group".to_owned(),
        format!("ls {directory}"),
        format!("cat {directory}/secrets/operator.token"),
        format!("ls {directory}/objects"),
        format!("cat {}/scratch", other.dir),
        format!("cat /proc/{host}/cmdline"),
        "ls /proc".into(),
        "ls /tmp".into(),
        "ls /dev/shm".into(),
        format!("bash -c 'exec 3<>/dev/tcp/127.0.0.1/{port}'"),
        format!("bash -c 'exec 3<>/dev/udp/127.0.0.1/{port}'"),
        "perl -e 'shmctl(shmget(0, 56, 03600) // die, 0, 0)'".into(),
        "perl -e '$size = 600 << 20; $x = q(x) x $size'".into(),
    ];
    for path in planted.iter().map(|file| file.path().display()) {
        attacks.extend([format!("cat {path}"), format!("echo >> {path}")]);
    }
    for attack in &attacks {
        let outside = run(Command::new("sh").args(["-c", &format!("({attack}) >/dev/null")])).await;
        assert_eq!(outside.code, Some(0), "{attack} fails even outside a sandbox");
    }
    attacks.push(format!("cat /proc/{}/cwd/PG_VERSION", other.pid));
    attacks.push("printenv SILT_DIR || printenv SILT_COMPUTE_MEMORY".into());
    if !protection.contains("signals are NOT") {
        attacks.extend([host, other.pid].map(|pid| format!("kill -0 {pid}")));
    }
    if !protection.contains("processes are limited only") && !protection.contains("pids") {
        attacks.push("test $(bash -c 'ulimit -Hu') != 1024".into());
    }
    let tools = "cat PG_VERSION && ls . && printenv PATH && bash -c true && kill -0 $$ \
        && perl -e '$size = 1 << 20; $x = q(x) x $size' && echo > own";
    assert!(succeeds(&spy, &format!("({tools}) >/dev/null")).await);
    for attack in attacks {
        assert!(!succeeds(&spy, &attack).await, "{attack} ({protection})");
    }
    assert_eq!(victim.number("table cards").await, 4242);

    // What Postgres needs of the system still works: time zones, JIT, workers and signals.
    spy.execute("set timezone = 'Europe/Paris'; set jit_above_cost = 0").await;
    spy.execute("set force_parallel_mode = on").await;
    assert_eq!(spy.number("select max(n + 1) from generate_series(1, 1000) n").await, 1001);
    let cancelled = spy.try_rows("select pg_cancel_backend(pg_backend_pid()), pg_sleep(60)").await;
    assert!(cancelled.unwrap_err().contains("canceling statement due to user request"));
}

/// Runs the test above again under `setpriv`, which only root can do.
async fn attack_under(privileges: &str) {
    assert!(geteuid().is_root(), "this needs root, and `make test` skips it for anybody else");
    let place = tempfile::tempdir().unwrap();
    let path = place.path();
    fs::create_dir(path.join("deps")).unwrap();
    for (from, to) in
        [(Cluster::binary(), "silt"), (std::env::current_exe().unwrap(), "deps/tests")]
    {
        // Another process copies, or a child forked meanwhile would hold the file open for writing.
        run(Command::new("cp").arg(from).arg(path.join(to))).await.success();
    }
    run(Command::new("chmod").args(["-R", "a+rwX"]).arg(path)).await.success();
    let mut command = Command::new("setpriv");
    command.args(privileges.split(' ')).args(["deps/tests", "a_shell_reaches", "--nocapture"]);
    let report = run(command.current_dir(path).env("TMPDIR", path)).await.success();
    println!("{report}");
    assert!(report.contains("1 passed"));
}

#[tokio::test]
async fn the_sandbox_holds_on_an_ordinary_users_host_needs_root() {
    attack_under("--reuid nobody --regid nogroup --clear-groups").await;
}

#[tokio::test]
async fn the_sandbox_holds_in_a_container_needs_root() {
    attack_under("--bounding-set -sys_admin,-sys_ptrace,-sys_resource").await;
}

#[tokio::test]
async fn the_sandbox_holds_without_any_capability_needs_root() {
    attack_under("--bounding-set -all --inh-caps -all").await;
}

#[tokio::test]
async fn open_listings_deep_directories_and_huge_offsets_do_not_grow_the_host() {
    try_to_grow_the_host("").await;
}

#[tokio::test]
#[should_panic(expected = "the host grew by")]
async fn a_planted_bug_that_lets_a_shell_grow_the_host_is_caught() {
    try_to_grow_the_host("output-lines-have-no-limit").await;
}

async fn try_to_grow_the_host(planted_bug: &str) {
    // The listings alone are 1.9 GB of names.
    const GROWTH_MAX_KIB: u64 = 128 << 10;
    const ATTACKS: [&str; 4] = [
        // The host reads all that Postgres's processes print.
        r#"print STDERR "x" x 1048576 or die for 1..192; print STDERR "\n""#,
        r#"mkdir "base/wide" or die;
           for (1..10000) { open(my $file, ">", "base/wide/" . ("n" x 240) . $_) or die }
           for (1..800) { opendir(my $listing, "base/wide") or die; readdir $listing; push @held, $listing }"#,
        r#"for (1..500) { mkdir "d" x 240 or die; chdir "d" x 240 or die }"#,
        // These writes may be refused.
        r#"$SIG{XFSZ} = "IGNORE";
           for (1..200) { open(my $file, "+>", "base/1/9000$_") or next; sysseek $file, $_ << 36, 0; syswrite $file, "x" }"#,
    ];
    let cluster = Cluster::builder().setting("SILT_PLANTED_BUG", planted_bug).start().await;
    let victim = cluster.create_tenant("shop").await;
    cluster.create_tenant("spy").await;
    let spy = cluster.connect("spy/main --admin").await;
    let peak_kib = || -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid_of("compute-1")));
        let status = status.unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    };

    let before = peak_kib();
    let assert_small = |attack: &str| {
        // The kernel's figure is approximate, and may fall a little.
        let growth = peak_kib().saturating_sub(before);
        assert!(growth < GROWTH_MAX_KIB, "the host grew by {growth} KiB: {attack}");
    };
    for attack in ATTACKS {
        assert!(succeeds(&spy, &format!("perl -e '{attack}'")).await, "{attack}");
        assert_small(attack);
    }
    // A backend, unlike a shell, has a channel to the host.
    let listings = "select count(pg_ls_dir) from pg_database, generate_series(1, 300) n,
        pg_ls_dir('base/' || oid || repeat('/', n))";
    assert!(spy.number(listings).await > 100_000);
    assert_small(listings);
    cluster.silt("compute stop spy/main --kill").await;
    assert_small("clearing it all away");
    victim.execute("create table cards as select 4242 as number").await;
    assert_eq!(cluster.connect("spy/main").await.number("select 1").await, 1);
}

#[tokio::test]
async fn nodes_files_are_private_to_their_owner() {
    let cluster = Cluster::start_embedded().await;
    let paths = fs::read_dir(cluster.dir()).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.is_dir()) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[tokio::test]
async fn a_compute_works_within_a_gibibyte() {
    let cluster = Cluster::builder().setting("SILT_COMPUTE_MEMORY", "1GiB").start().await;
    let session = cluster.create_tenant("shop").await;
    session.execute("create table rows as select generate_series(1, 100000) n").await;
    assert_eq!(session.number("select count(distinct n) from rows").await, 100_000);
}

#[tokio::test]
async fn a_host_with_neither_namespaces_nor_landlock_refuses_to_start() {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    let cluster = Cluster::start_embedded().await;
    cluster.silt("node stop compute-1").await;
    let commands = ["node start compute-1", "doctor"].map(|line| cluster.command(line));
    // This thread and its children see a kernel that has neither.
    let without_either = std::thread::spawn(move || {
        let calls = [libc::SYS_unshare, libc::SYS_mount, libc::SYS_landlock_create_ruleset];
        let calls = calls.map(|call| (call, Vec::new())).into();
        let absent = SeccompAction::Errno(libc::ENOSYS as u32);
        let architecture = std::env::consts::ARCH.try_into().unwrap();
        let filter = SeccompFilter::new(calls, SeccompAction::Allow, absent, architecture).unwrap();
        seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
        commands.map(|command| command.into_std().output().unwrap())
    });
    for output in without_either.join().unwrap() {
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success(), "{printed}");
        assert!(printed.contains("neither namespaces nor Landlock"), "{printed}");
        assert!(printed.contains("`landlock` in the kernel's `lsm=`"), "{printed}");
    }
}
