//! Links between documents lead somewhere, and so do the names of source files in them.

use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use silt_testkit::{files_under, repository_file};

use crate::{assert_none, files_of_kind, read};

#[test]
fn no_relative_link_is_broken() {
    let mut broken = Vec::new();
    for (document, text) in files_of_kind(&["md"]) {
        let relative = links(&text).filter(|link| !link.contains(':'));
        let dead = relative.filter(|link| !leads_somewhere(&document, link));
        broken.extend(dead.map(|link| format!("{}: {link}", document.display())));
    }
    assert_none("these links lead nowhere", broken);
}

#[test]
fn journal_entries_begin_with_a_title() {
    let files = files_under(&repository_file("journal"));
    let documents = files.iter().filter(|file| file.extension().is_some_and(|kind| kind == "md"));
    let untitled = documents.filter(|file| !read(file).starts_with("# "));
    assert_none("these need a title", untitled.map(|file| file.display().to_string()).collect());
}

/// The journal is left out, since it tells of the past.
#[test]
fn every_source_file_that_a_document_names_exists() {
    let sources = files_of_kind(&["rs"]);
    let exists = |name: &str| sources.iter().any(|(path, _)| path.ends_with(name));
    let mut missing = Vec::new();
    for (document, text) in files_of_kind(&["md"]) {
        for event in Parser::new(&text) {
            if let Event::Code(name) = event
                && name.ends_with(".rs")
                && !exists(name.trim_start_matches("../"))
                && !document.iter().any(|part| part == "journal")
            {
                missing.push(format!("{}: {name}", document.display()));
            }
        }
    }
    assert_none("these files do not exist", missing);
}

fn links(markdown: &str) -> impl Iterator<Item = String> {
    Parser::new_ext(markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
            Some(dest_url.into_string())
        }
        _ => None,
    })
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.into() } else { document.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&read(&target)).iter().any(|it| it == anchor))
}

/// The names that GitHub gives to a document's headings.
fn anchors(markdown: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}
