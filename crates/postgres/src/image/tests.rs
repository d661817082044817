use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixListener;

use silt_base::planted;

use super::*;
use crate::directory::LOADED_DIRECTORIES_MAX;
use crate::key::Database;
use crate::state::Counters;
use crate::state::Item;
use crate::version_under_test;
use crate::wal::PREPARED_BYTES_MAX;

fn new_cluster() -> StagingDirectory {
    let staging =
        StagingDirectory::for_source(&std::env::temp_dir(), version_under_test()).unwrap();
    staging.plain_initdb(None).unwrap();
    staging
}

#[test]
fn a_directory_that_changes_while_it_is_copied_is_refused() {
    let source = new_cluster();
    // The process of a server in another PID namespace cannot be found.
    fs::write(source.data().join(copy::PID_FILE), format!("{}\n", i32::MAX)).unwrap();
    let copy = |is_written: bool| {
        let table = source.data().join("base/1/1259");
        let mut write = |done, total| {
            if is_written && done == total {
                fs::write(&table, fs::read(&table).unwrap()).unwrap();
            }
        };
        let target = StagingDirectory::new(&std::env::temp_dir(), version_under_test()).unwrap();
        source::copy_directory(&source.data(), &target, &mut Default::default(), &mut write)
    };
    assert!(copy(true).unwrap_err().to_string().contains("Postgres is running there"));
    copy(false).unwrap();
    planted::with("import_ignores_changed_files", || copy(true)).unwrap();
}

#[test]
fn the_pieces_of_an_image_are_that_image() {
    let cluster = new_cluster();
    let image = DirectoryImage::open(&cluster.data()).unwrap();
    for bytes in [1, 3 * PAGE_BYTES as u64, 1_000_000, u64::MAX] {
        let pieces = image.pieces_of(bytes);
        assert!(pieces.iter().all(|it| it.bytes() < bytes.saturating_add(PAGE_BYTES as u64)));
        assert!(pieces.into_iter().flatten().eq(image.another_reader()), "{bytes}");
    }
}

#[test]
fn no_link_that_a_sources_postgres_leaves_is_followed() {
    let (cluster, outside) = (new_cluster(), tempfile::tempdir().unwrap());
    let (data, secret) = (cluster.data(), outside.path().join("pg_filenode.map"));
    fs::write(&secret, [b'x'; PAGE_BYTES]).unwrap();
    let read = |image: Result<DirectoryImage>| image?.try_for_each(|entry| entry.map(drop));
    fs::create_dir(data.join("base/77777")).unwrap();
    for (target, link) in [
        (&*secret, "base/77777/pg_filenode.map"),
        (&*secret, "base/1/77777"),
        (&*secret, "pg_twophase/00001234"),
        (outside.path(), "base/88888"),
    ] {
        symlink(target, data.join(link)).unwrap();
        let refusal = read(DirectoryImage::open(&data)).expect_err(link);
        assert!(refusal.to_string().contains("symbolic link"), "{refusal}");
        fs::remove_file(data.join(link)).unwrap();
    }

    // A process that it left running swaps a file after the survey.
    let (image, table) = (DirectoryImage::open(&data), data.join("base/1/1259"));
    fs::remove_file(&table).unwrap();
    symlink(&secret, &table).unwrap();
    assert!(read(image).unwrap_err().to_string().contains("symbolic link"));

    if cluster.binaries.account().uid != rustix::process::geteuid().as_raw() {
        fs::remove_file(&table).unwrap();
        fs::hard_link(&secret, &table).unwrap();
        let refusal = read(DirectoryImage::open(&data)).unwrap_err();
        assert!(refusal.to_string().contains("no file that Postgres made"));
    }
}

#[test]
fn a_sources_postgres_cannot_reach_the_files_of_its_user() {
    use landlock::{AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr};

    let (cluster, outside) = (new_cluster(), tempfile::tempdir().unwrap());
    fs::set_permissions(outside.path(), Permissions::from_mode(0o777)).unwrap();
    let token = outside.path().join("token");
    fs::write(&token, "HUSH").unwrap();
    cluster.binaries.account().take(&token).unwrap();
    let attacks = [
        format!("SELECT pg_read_file('{}');", token.display()),
        format!("COPY (SELECT) TO '{}/new';", outside.path().display()),
    ];
    let strict = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let has_landlock = strict.handle_access(AccessFs::ReadFile).is_ok();
    cluster
        .execute("postgres", &format!("COPY (SELECT) TO '{}/inside';", cluster.data().display()))
        .unwrap();
    for attack in &attacks {
        assert_eq!(cluster.execute("postgres", attack).is_err(), has_landlock, "{attack}");
    }
    // Only the recovery of a standby may start a process.
    let by_child = |cluster: &StagingDirectory, program: &str| {
        let script = cluster.root().join("script");
        fs::write(&script, format!("COPY (SELECT WHERE false) TO PROGRAM '{program}'\n")).unwrap();
        cluster.run_postgres(true, |postgres| {
            postgres.args(["--single", "-D"]).arg(cluster.data()).arg("postgres");
            postgres.stdin(File::open(&script).unwrap())
        })
    };
    by_child(&cluster, "cat inside > copied").unwrap();
    let programs = [
        format!("cat {}", token.display()),
        format!("cat inside > {}/copied", outside.path().display()),
    ];
    for program in &programs {
        assert_eq!(by_child(&cluster, program).is_err(), has_landlock, "{program}");
    }
    let trusted = cluster.trusted();
    programs.iter().for_each(|program| drop(by_child(&trusted, program).unwrap()));
    attacks.iter().for_each(|attack| drop(trusted.execute("postgres", attack).unwrap()));
}

#[test]
fn nothing_works_on_a_source_where_the_kernel_has_no_landlock() {
    let (inside, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let attack = move || {
        // This filter answers Landlock's calls as a kernel without them does.
        silt_sandbox::filter_system_calls(silt_sandbox::Isolation::Landlock, &[]).unwrap();
        let escape = || Ok(fs::write(outside.path().join("planted"), "")?);
        confinement::within(inside.path(), confinement::Reach::CallersFiles, escape)
    };
    let refusal = std::thread::spawn(attack).join().unwrap().expect_err("it wrote outside");
    assert!(refusal.to_string().contains("needs Landlock"), "{refusal}");
}

#[test]
fn a_sources_postgres_cannot_reach_the_sockets_of_its_user() {
    let (cluster, outside) = (new_cluster(), tempfile::tempdir().unwrap());
    let listener = UnixListener::bind(outside.path().join(".s.PGSQL.5432")).unwrap();
    listener.set_nonblocking(true).unwrap();
    cluster.binaries.account().take(outside.path()).unwrap();
    cluster.execute("postgres", "CREATE EXTENSION dblink;").unwrap();
    let host = outside.path().display();
    let attack = format!("SELECT dblink_connect('host={host} user=any connect_timeout=2');");
    cluster.execute("postgres", &attack).unwrap_err();
    listener.accept().expect_err("it has connected");
    cluster.trusted().execute("postgres", &attack).unwrap_err();
    listener.accept().unwrap();
}

#[test]
fn a_link_for_the_wal_brings_none_of_the_callers_files() {
    let source = new_cluster();
    let (wal, home) = (source.data().join("pg_wal"), source.root().join("home"));
    fs::rename(&wal, &home).unwrap();
    symlink(&home, &wal).unwrap();
    fs::write(home.join("operator.token"), "HUSH").unwrap();
    source.binaries.account().take(&home).unwrap();
    let copy = StagingDirectory::new(&std::env::temp_dir(), version_under_test()).unwrap();
    source::copy_directory(&source.data(), &copy, &mut Default::default(), &mut |_, _| ()).unwrap();
    let names = fs::read_dir(copy.data().join("pg_wal")).unwrap().map(|it| it.unwrap().file_name());
    assert_eq!(Vec::from_iter(names), ["000000010000000000000001"]);
}

#[test]
fn a_file_of_members_ahead_of_the_next_one_is_not_taken_for_the_oldest() {
    let cluster = new_cluster();
    let stray = cluster.data().join("pg_multixact/members/0001");
    fs::write(&stray, [0; PAGE_BYTES]).unwrap();
    cluster.binaries.account().take(&stray).unwrap();
    let members = || {
        let mut entries = DirectoryImage::open(&cluster.data()).unwrap().map(Result::unwrap);
        let (_, value) = entries.find(|(key, _)| *key == Counters::KEY).unwrap();
        let counters: Counters = postcard::from_bytes(&value).unwrap();
        counters.next_member.wrapping_sub(counters.oldest_member)
    };
    assert_eq!(members(), 0);
    assert!(planted::with("import_takes_members_ahead", members) > 4_000_000_000);
}

#[test]
fn a_source_with_more_databases_than_a_start_loads_is_refused() {
    let cluster = new_cluster();
    let tree = cluster.tree().unwrap();
    let mut contents = Contents::survey(&tree).unwrap();
    let database = |id| (Database { tablespace: 1663, id }.key(), Values::One(Bytes::new()));
    // It has `global` and three databases.
    contents.sources.extend((100_000..).take(LOADED_DIRECTORIES_MAX - 4).map(database));
    contents.check_that_it_starts().unwrap();
    contents.sources.push(database(99_999));
    let refusal = contents.check_that_it_starts().unwrap_err().to_string();
    assert!(refusal.contains("databases and tablespaces"), "{refusal}");
}

#[test]
fn a_source_with_more_prepared_state_than_a_branch_may_have_is_refused() {
    let cluster = new_cluster();
    let state = cluster.data().join("pg_twophase/00001234");
    File::create(&state).unwrap().set_len(PREPARED_BYTES_MAX as u64 + 1).unwrap();
    cluster.binaries.account().take(&state).unwrap();
    let open = || DirectoryImage::open(&cluster.data()).map(drop);
    let refusal = open().unwrap_err().to_string();
    assert!(refusal.contains("prepared transactions"), "{refusal}");
    planted::with("import-takes-what-cannot-start", open).unwrap();
}

#[test]
fn a_relation_reaches_as_far_as_its_first_segment_that_is_not_full() {
    let cluster = new_cluster();
    let create = |(suffix, bytes): (&str, u64)| {
        let path = cluster.data().join(format!("base/1/77777{suffix}"));
        File::create(&path).unwrap().set_len(bytes).unwrap();
        cluster.binaries.account().take(&path).unwrap();
    };
    for segment in [("", 1 << 30), (".1", 1 << 30), (".2", 8192), (".3", 1 << 30), (".4", 0)] {
        create(segment);
    }
    let tree = cluster.tree().unwrap();
    let sources = Contents::survey(&tree).unwrap().sources;
    let segments = sources.iter().filter_map(|(_, values)| match values {
        Values::File { path, .. } => path.strip_prefix("base/1/77777"),
        Values::One(_) => None,
    });
    assert_eq!(Vec::from_iter(segments), ["", ".1", ".2"]);

    // These are the rows of `pg_database`.
    fs::copy(cluster.data().join("global/1262"), cluster.data().join("base/1/77777.4")).unwrap();
    let refusal = Contents::survey(&tree).map(drop).unwrap_err().to_string();
    assert!(refusal.contains("77777.4 follows a segment"), "{refusal}");
}

#[test]
fn a_sources_code_starts_no_process_and_has_bounded_memory() {
    let cluster = new_cluster();
    // Writing a row would fail if the shell had already exited.
    let start = "COPY (SELECT WHERE false) TO PROGRAM 'true';";
    let refusal = cluster.execute("postgres", start).unwrap_err().to_string();
    assert!(refusal.contains("could not execute command"), "{refusal}");
    cluster.trusted().execute("postgres", start).unwrap();

    let mut shell = std::process::Command::new("sh");
    confinement::limit(shell.args(["-c", "ulimit -Hv"]), false);
    staging::run(&mut shell).unwrap().trim().parse::<u64>().unwrap();
}

/// Known issue: only each file's size is bounded. This source writes little, but far more than it has.
#[test]
#[should_panic(expected = "a source's code has all the importer's disk")]
fn a_sources_code_gets_only_a_share_of_the_importing_machine() {
    let cluster = new_cluster();
    let write = |file| {
        let rows = "SELECT repeat('x', 1 << 20) FROM generate_series(1, 32)";
        format!("COPY ({rows}) TO '{}/{file}';\n\n", cluster.data().display())
    };
    let outcome = cluster.execute("postgres", &String::from_iter((0..4).map(write)));
    assert!(outcome.is_err(), "a source's code has all the importer's disk");
}

/// A wrong offset finds no rows, and raises no error.
#[test]
fn each_column_that_is_read_from_a_catalog_is_where_pg_attribute_says() {
    use crate::catalog::{LABELLED_CLASS, OID, RELAM, RELFILENODE, SEQINCREMENT};
    for version in silt_base::PostgresVersion::ALL {
        let cluster = StagingDirectory::new(&std::env::temp_dir(), version).unwrap();
        cluster.plain_initdb(None).unwrap();
        for (catalog, column, offset) in [
            ("pg_class", "oid", OID.offset()),
            ("pg_class", "relam", RELAM.offset()),
            ("pg_class", "relfilenode", RELFILENODE.offset()),
            ("pg_class", "relkind", crate::format::Format::of(version).relkind.offset()),
            ("pg_sequence", "seqrelid", OID.offset()),
            ("pg_sequence", "seqincrement", SEQINCREMENT.offset()),
            ("pg_shseclabel", "classoid", LABELLED_CLASS.offset()),
        ] {
            // The columns before these have fixed lengths, and need no padding.
            let query = format!(
                "SELECT sum(earlier.attlen) - own.attlen FROM pg_attribute own
                JOIN pg_attribute earlier ON earlier.attrelid = own.attrelid
                    AND earlier.attnum BETWEEN 1 AND own.attnum
                WHERE own.attrelid = '{catalog}'::regclass AND own.attname = '{column}'
                GROUP BY own.attlen"
            );
            let found = cluster.query("postgres", &query).unwrap();
            assert_eq!(found, [offset.to_string()], "{column} in {version}");
        }
    }
}
