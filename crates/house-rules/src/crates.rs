//! What depends on what, as Cargo resolves it.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use silt_testkit::repository_file;

use crate::{assert_none, read};

/// What `cargo tree` prints for the whole workspace.
fn cargo_tree(arguments: &str) -> String {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--workspace", "--locked", "--color=never"])
        .args(arguments.split(' '))
        .current_dir(repository_file(""))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The folder of the crate that a line of the tree begins with, if it is one of ours.
fn our_crate(line: &str) -> Option<&str> {
    let package = line.split(' ').next()?;
    if package == "silt" { Some(package) } else { package.strip_prefix("silt-") }
}

/// The architecture's table of crates, from the top: each with those that it builds on.
fn documented_crates(architecture: &str) -> Vec<(&str, BTreeSet<&str>)> {
    let table = architecture.lines().skip_while(|line| !line.starts_with("| Crate |"));
    let rows = table.take_while(|line| !line.is_empty()).filter(|row| row.starts_with("| `"));
    rows.map(|row| {
        let cells: Vec<_> = row.split('|').collect();
        (quoted(cells[1]).next().unwrap(), quoted(cells[3]).collect())
    })
    .collect()
}

fn quoted(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2)
}

#[test]
fn crates_build_on_just_what_the_architecture_says() {
    let tree = cargo_tree("--edges=normal,build --depth=1 --prefix=none --no-dedupe");
    let actual: BTreeMap<_, BTreeSet<_>> = (tree.split("\n\n"))
        .map(|package| {
            let mut crates = package.lines().filter_map(our_crate);
            (crates.next().unwrap(), crates.filter(|&name| name != "base").collect())
        })
        .collect();
    let architecture = read(&repository_file("docs/architecture.md"));
    let documented = BTreeMap::from_iter(documented_crates(&architecture));

    let names: BTreeSet<_> = actual.keys().chain(documented.keys()).collect();
    let differences = names.into_iter().filter_map(|name| {
        let (actual, documented) = (actual.get(name), documented.get(name));
        (actual != documented).then(|| format!("{name} has {actual:?}, not {documented:?}"))
    });
    assert_none("dependencies must be those in docs/architecture.md", differences.collect());
}

#[test]
fn dependencies_run_one_way() {
    let architecture = read(&repository_file("docs/architecture.md"));
    let (mut above, mut breaches) = (BTreeSet::new(), Vec::new());
    for (name, builds_on) in documented_crates(&architecture) {
        breaches.extend(builds_on.difference(&above).map(|later| format!("{name} on {later}")));
        above.insert(name);
    }
    assert_none("a crate may build only on those above it in docs/architecture.md", breaches);
}

#[test]
fn only_a_build_for_tests_has_planted_bugs() {
    let has_switches = |edges: &str| {
        cargo_tree(&format!("--edges={edges} --prefix=none --format={{f}}"))
            .contains("planted-bugs")
    };
    assert!(has_switches("normal,build,dev"));
    assert!(!has_switches("normal,build"), "only dev-dependencies may turn on planted-bugs");
}
