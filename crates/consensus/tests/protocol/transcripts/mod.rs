//! Races told as stories. Each `.txt` file here holds commands, each followed by what came of it
//! on lines that begin with `>`. Run with `SILT_REWRITE=1` to regenerate those, and read the diff.
//!
//! Acceptors `a`, `b` and `c` keep a log that begins at 100; `d`, `e` and `f` are spare. A message
//! and a sync take one millisecond each. The simulation's oracle watches throughout.
//!
//! | Command | Does |
//! |---|---|
//! | `lead\|head\|seal\|delete\|catch-up\|hand-over CLIENT [GENERATION]` | starts a quorum operation |
//! | `append CLIENT RUN...`, `kill CLIENT` | |
//! | `cut CLIENT ACCEPTOR...` | from now on the client reaches all but these |
//! | `pause CLIENT TIME`, `stall ACCEPTOR TIME` | freezes a client, or a disk |
//! | `crash\|start\|wipe\|copy\|restore\|fill\|free ACCEPTOR` | acts on a server or its disk |
//! | `trim ACCEPTOR POSITION`, `promise ACCEPTOR TERM` | |
//! | `joint ACCEPTOR...`, `final` | stores the next membership in the catalog |
//! | `tell ACCEPTOR` | delivers that membership |
//! | `fence ACCEPTOR` | seals it alone, as a rescue does |
//! | `wait TIME` | lets time pass, and prints what clients conclude |
//! | `show` | prints each acceptor's state |

mod resumed;
mod resumed_writer;
mod two_old_disks;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use silt_base::{Lsn, Member, Term};
use silt_consensus::{Action, Backpressure, Goal, Intent, TimelineState};

use crate::world::server::{Disk, Server};
use crate::world::{ClientId, World};
use crate::{member, offset};

const SERVERS: usize = 6;

struct Story {
    world: World,
    /// Each client's name, by site, with its quorum operation once it has begun and what it said last.
    cast: Vec<(String, Option<ClientId>, String)>,
    backups: BTreeMap<usize, Disk>,
    text: String,
}

fn acceptor(name: &str) -> usize {
    (0..SERVERS).find(|&index| member(index).node.as_str() == name).expect("an acceptor's name")
}

fn duration(text: &str) -> Duration {
    humantime::parse_duration(text).unwrap()
}

impl Story {
    fn site(&mut self, name: &str) -> usize {
        self.cast.iter().position(|(known, ..)| known == name).unwrap_or_else(|| {
            self.cast.push((name.to_owned(), None, String::new()));
            self.cast.len() - 1
        })
    }

    fn client(&mut self, name: &str) -> ClientId {
        let site = self.site(name);
        self.cast[site].1.expect("a client that has begun")
    }

    fn member(&self, name: &str) -> Member {
        self.world.servers[acceptor(name)].me()
    }

    fn perform(&mut self, words: &[&str]) {
        match *words {
            ["fence", name] => self.world.inject(self.member(name), Action::Fence),
            ["lead", name, ref stale @ ..] => self.begin(Goal::Lead, name, stale),
            ["head", name, ref stale @ ..] => self.begin(Goal::Head, name, stale),
            ["seal", name] => self.begin(Goal::Seal, name, &[]),
            ["delete", name] => self.begin(Goal::Delete, name, &[]),
            ["catch-up", name] => self.begin(Goal::CatchUp, name, &[]),
            ["hand-over", name] => self.begin(Goal::HandOver, name, &[]),
            ["append", name, ref runs @ ..] => {
                let id = self.client(name);
                runs.iter().for_each(|run| self.world.append(id, Bytes::from(run.to_string())));
            }
            ["kill", name] => {
                let id = self.client(name);
                self.world.actors[id].kill();
            }
            ["pause", name, time] => {
                let id = self.client(name);
                self.world.actors[id].paused_until = self.world.now + duration(time);
            }
            ["cut", name, ref acceptors @ ..] => {
                let site = self.site(name);
                self.world.lost_requests.retain(|&(other, _)| other != site);
                self.world
                    .lost_requests
                    .extend(acceptors.iter().map(|name| (site, acceptor(name))));
            }
            ["joint", ref successors @ ..] => {
                let successors = successors.iter().map(|name| self.member(name)).collect();
                self.world.store(self.world.membership().members.clone(), Some(successors));
            }
            ["final"] => {
                self.world.store(self.world.membership().successors.clone().unwrap(), None)
            }
            ["wait", time] => self.wait(duration(time)),
            ["show"] => self.show(),
            [command, name, ref arguments @ ..] => {
                self.act_on_server(command, acceptor(name), arguments)
            }
            _ => panic!("unknown command {words:?}"),
        }
    }

    fn act_on_server(&mut self, command: &str, index: usize, arguments: &[&str]) {
        let world = &mut self.world;
        let server = &mut world.servers[index];
        match (command, arguments) {
            ("crash", []) => server.crash(0),
            ("start", []) => world.restart(index, None),
            ("wipe", []) => world.wipe(index),
            ("copy", []) => drop(self.backups.insert(index, server.disk.clone())),
            ("restore", []) => server.disk = self.backups[&index].clone(),
            ("fill", []) => server.room = Backpressure::Full,
            ("free", []) => server.room = Backpressure::Plenty,
            ("trim", [position]) => server.trim(Lsn(position.parse().unwrap())),
            ("stall", [time]) => {
                world.hindrances[index].disk_stalled_until = world.now + duration(time)
            }
            ("tell", []) => {
                let to = server.me();
                world.inject(to, Action::Configure);
            }
            ("promise", [term]) => {
                let (to, term) = (server.me(), Term(term.parse().unwrap()));
                world.inject(to, Action::Vote { term, intent: Intent::Write });
            }
            _ => panic!("unknown command {command}"),
        }
    }

    fn begin(&mut self, goal: Goal, name: &str, generation: &[&str]) {
        let stale = generation.first().map(|number| number.parse::<usize>().unwrap() - 1);
        let membership =
            stale.map_or(self.world.membership(), |index| self.world.catalog[index].clone());
        let site = self.site(name);
        self.cast[site] =
            (name.to_owned(), Some(self.world.begin(goal, site, membership)), String::new());
    }

    fn wait(&mut self, time: Duration) {
        let (began, end) = (self.world.now, self.world.now + time);
        loop {
            let has_news = |world: &World| {
                self.cast
                    .iter()
                    .any(|(_, id, said)| saying(world, *id).is_some_and(|now| now != *said))
            };
            if !self.world.run_until(end - self.world.now, has_news) {
                return;
            }
            for (name, id, said) in &mut self.cast {
                if let Some(news) = saying(&self.world, *id).filter(|news| news != said) {
                    let after = (self.world.now - began).as_millis();
                    writeln!(self.text, "> +{after}ms {name}: {news}").unwrap();
                    *said = news;
                }
            }
        }
    }

    fn show(&mut self) {
        let involved =
            |server: &&Server| !server.live.state.is_blank() || server.me().incarnation.0 > 0;
        for server in self.world.servers.iter().filter(involved) {
            let (status, me) = (server.live.status(), server.me());
            let name = format!("{}{}", me.node, "'".repeat(me.incarnation.0 as usize));
            let log = String::from_utf8_lossy(&server.live.log[offset(status.trimmed)..]);
            let (promised, history) = (status.promised, &status.history);
            let (trimmed, commit) = (status.trimmed.0, status.commit.0);
            let state = match status.timeline_state {
                _ if server.live.state.is_blank() => "empty".to_owned(),
                TimelineState::Deleted => "deleted".to_owned(),
                _ => format!(
                    "promised {promised}, history {history:?}, commit {commit}, from {trimmed} {log:?}"
                ),
            };
            let sealed =
                if status.timeline_state == TimelineState::Sealed { ", sealed" } else { "" };
            writeln!(self.text, "> {name}: {state}{sealed}").unwrap();
        }
    }
}

/// What a client would tell its caller now.
fn saying(world: &World, id: Option<ClientId>) -> Option<String> {
    let actor = &world.actors[id?];
    Some(match (actor.writer.as_ref().map(|writer| &writer.proposer), actor.result.as_ref()?) {
        (Some(writer), _) => match writer.failure() {
            Some(failure) => format!("{failure:?}"),
            None => format!("term {}, saved {}", writer.term(), writer.saved().0),
        },
        (None, Ok(_)) if actor.goal == Goal::Lead => return None,
        (None, Ok(conclusion)) if actor.goal == Goal::CatchUp && !conclusion.is_unanimous => {
            format!("done, at {}, but not by all", conclusion.position.0)
        }
        (None, Ok(conclusion)) => format!("done, at {}", conclusion.position.0),
        (None, Err(error)) => format!("{error:?}"),
    })
}

fn retell(script: &str) -> String {
    let world = World::new(0, SERVERS, 3);
    let mut story =
        Story { world, cast: Vec::new(), backups: BTreeMap::new(), text: String::new() };
    for line in script.lines().filter(|line| !line.starts_with('>')) {
        writeln!(story.text, "{line}").unwrap();
        if !line.is_empty() && !line.starts_with('#') {
            story.perform(&line.split_whitespace().collect::<Vec<_>>());
        }
    }
    story.text
}

#[test]
fn every_story_ends_as_told() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/protocol/transcripts");
    let mut paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "txt"));
    assert!(!paths.is_empty());
    for path in paths {
        println!("{}", path.display());
        let expected = std::fs::read_to_string(&path).unwrap();
        let actual = retell(&expected);
        if std::env::var_os("SILT_REWRITE").is_some() {
            std::fs::write(&path, actual).unwrap();
        } else {
            assert!(actual == expected, "{} now goes:\n{actual}", path.display());
        }
    }
}
