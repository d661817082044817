//! Every command and option that a document mentions is one that `silt` has.

use std::collections::BTreeMap;
use std::process::Command;

use silt_testkit::{Cluster, files_under, repository_file};

/// The help of each command, by its words after `silt`.
type Manual = BTreeMap<Vec<String>, String>;

fn read_help(words: Vec<String>, manual: &mut Manual) {
    let output = Command::new(Cluster::binary()).args(&words).arg("--help").output().unwrap();
    let help = String::from_utf8(output.stdout).unwrap();
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    for name in listed.map_while(|line| line.split_whitespace().next()) {
        if name != "help" {
            read_help([&words[..], &[name.to_owned()]].concat(), manual);
        }
    }
    manual.insert(words, help);
}

/// The inline code of a document, and each line of its blocks of code.
fn code_in(markdown: &str) -> Vec<&str> {
    let parts = markdown.split("```").enumerate().flat_map(|(number, part)| match number % 2 {
        0 => Vec::from_iter(part.split('`').skip(1).step_by(2)),
        _ => Vec::from_iter(part.lines()),
    });
    parts.collect()
}

fn has_option(help: &str, word: &str) -> bool {
    let option = word.split('=').next().unwrap().trim_end_matches([']', ')', '"', ',']);
    help.split([' ', '\n', '[', ']']).any(|listed| listed == option)
}

/// Whether `line`, which follows the word `silt`, names a command and only options of it.
fn is_command(manual: &Manual, line: &str) -> bool {
    let ends = |word: &&str| !["--", "|", "#", "&&"].contains(word);
    let mut rest = line.split_whitespace().take_while(ends).peekable();
    let (mut command, mut help) = (Vec::new(), &manual[&Vec::new()]);
    // A group of commands may be followed by a placeholder in capitals, but by no other name.
    while help.contains("Commands:") {
        rest.next_if(|_| help.contains("> <COMMAND>"));
        let Some(name) = rest.next_if(|word| word.starts_with(char::is_lowercase)) else { break };
        command.push(name.to_owned());
        let Some(found) = manual.get(&command) else { return false };
        help = found;
    }
    let mut options = rest.map(|word| word.trim_start_matches('['));
    options.all(|word| !word.starts_with("--") || has_option(help, word))
}

#[test]
fn documents_mention_only_commands_and_options_that_exist() {
    let mut manual = Manual::new();
    read_help(Vec::new(), &mut manual);
    assert!(is_command(&manual, "branch create a/b --ttl 2h"));
    assert!(!is_command(&manual, "branch create a/b --tt") && !is_command(&manual, "branch make"));

    let places =
        ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", "SECURITY.md", "docs", "integrations"];
    let files = places.into_iter().flat_map(|place| files_under(&repository_file(place)));
    let mut unknown = Vec::new();
    for file in files.filter(|file| file.extension().is_some_and(|kind| kind == "md")) {
        for code in code_in(&std::fs::read_to_string(&file).unwrap()) {
            let exists = match code.trim().trim_start_matches("target/release/").split_once("silt ")
            {
                Some(("", line)) => is_command(&manual, line),
                _ if code.starts_with("--") => {
                    let option = code.split(' ').next().unwrap();
                    manual.values().any(|help| has_option(help, option))
                }
                _ => true,
            };
            if !exists {
                unknown.push(format!("{}: {code}", file.display()));
            }
        }
    }
    assert!(unknown.is_empty(), "{unknown:#?}");
}
