//! An acceptor: keeps timelines' logs on one disk until page servers have uploaded them.
//!
//! The rules that it follows are in `silt-consensus`. From the bottom up, this crate adds:
//!
//! | Module | Job |
//! |---|---|
//! | `disk` | files, behind an interface that tests can break |
//! | `journal` | one checksummed, append-only journal for all timelines |
//! | `restores` | what a hypervisor tells of a snapshot that it has resumed |
//! | `uptime` | the clock by which a machine that was resumed from a snapshot is noticed |
//! | `store` | timelines' state and log, checkpoints, space; no threads and no sockets |
//! | `engine` | the threads that drive the store, with group commit |
//! | `held_records` | the records of new branches, while object storage is down |
//! | `server` | connections, the term port and credentials |
//! | `tasks` | what it does unasked: marks, recovery, reports, offload, catch-up and repair |
//!
//! `docs/internals/acceptor.md` explains how they fit together.

mod background;
mod disk;
mod engine;
mod held_records;
mod journal;
mod metrics;
mod options;
mod restores;
mod server;
mod store;
mod uptime;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
pub use options::Options;
use silt_base::{Context, Error, ErrorKind, MountedPath, Result};
use silt_objects::{Objects, addresses};
use silt_wire::Node;
pub use uptime::UptimeClock;

use crate::background::BackgroundTasks;
use crate::disk::Directory;
use crate::engine::{Engine, blocking};
use crate::metrics::METRICS;
use crate::server::Server;
use crate::store::{MarkKey, Store};

const STORE_DIRECTORY: &str = "journal";
/// The last disk that was given up. Only an operator reads it, should a majority have been lost.
const GIVEN_UP_DIRECTORY: &str = "given-up";
/// Earlier ones are kept too, as `given-up-1` and so on, since each may hold the last copy of a
/// commit. A disk that needs more than this is broken, and its node stops.
const EARLIER_GIVEN_UP_MAX: u32 = 16;
const PUBLISH_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Runs until the node is asked to stop, or its disk fails.
pub fn run(node: Node, options: Options) -> BoxFuture<'static, Result<()>> {
    Box::pin(run_role(node, options))
}

async fn run_role(node: Node, options: Options) -> Result<()> {
    let objects = silt_objects::open_for_cluster(node.object_store()?, node.cluster_id())?;
    let publishing = publish_address(node.clone(), objects);
    tokio::spawn(node.stopping().clone().run_until_cancelled_owned(publishing));
    let server = Arc::new(Server::new(&node)?);
    server.open_term_port()?;
    let lives = async {
        loop {
            match live(&node, &options, &server).await {
                Err(reason) if reason.kind() == ErrorKind::Damaged => give_up(&node, &reason)?,
                ended => return ended,
            }
        }
    };
    let listener = server.clone();
    let listening = node.accept(move |incoming| listener.clone().serve(incoming));
    tokio::try_join!(lives, listening)?;
    server.until_connections_end().await;
    Ok(())
}

/// Lets a page server find this acceptor while no controller answers.
async fn publish_address(node: Node, objects: Objects) {
    while let Err(error) = addresses::publish(&objects, node.name(), node.address()).await {
        tracing::debug!(%error, "cannot publish this acceptor's address yet");
        tokio::time::sleep(PUBLISH_RETRY_PAUSE).await;
    }
}

/// One life of the disk: serves from what is on it now.
///
/// `Damaged` means that it must not be used again.
async fn live(node: &Node, options: &Options, server: &Server) -> Result<()> {
    let (path, name, limit) =
        (node.dir().join(STORE_DIRECTORY), node.name(), options.log_disk_limit);
    let (directory, uptime) = (node.dir().to_owned(), options.uptime.clone());
    let key = MarkKey::new(node.secrets().derive_for_role(b"marks"));
    let engine = blocking(move || {
        let disk = Arc::new(Directory::open(&path).context(path.display())?);
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (store, committer, reclaimer) =
            Store::open(disk, name, Some(&directory), key, limit, unix_time, uptime)?;
        Engine::start(store, committer, reclaimer)
    });
    let engine = engine.await?;
    // The threads must not outlive this future, even if it is dropped.
    let _halt = engine.halt_on_drop();
    let tasks = Arc::new(BackgroundTasks::new(node, options, &engine));
    server.vouch_through(&tasks);

    server.testify_from(&engine);
    let serving = async {
        let directory = MountedPath::of(&node.dir().join(STORE_DIRECTORY));
        let ((), is_registered) = tokio::try_join!(
            tasks.prove_disk_is_current(),
            tasks.try_to_register(directory.as_ref())
        )?;
        let member = engine.store.member();
        server.answer_from(&engine);
        let voting = async { tasks.hear_catalog().await.map(|()| server.vote_from(&engine)) };
        let working = async {
            if engine.store.may_be_old() {
                tracing::info!("nothing proves this disk current, so it must hear its peers");
                tasks.hear_running_peers().await;
            }
            node.update_status(|status| {
                status.incarnation = Some(member.incarnation);
                status.is_disk_unregistered = !is_registered;
            });
            node.announce_serving(true);
            tracing::info!(incarnation = %member.incarnation, "serving");
            let joining = async {
                if !is_registered {
                    tasks.register(directory.as_ref()).await?;
                    node.update_status(|status| status.is_disk_unregistered = false);
                    // For a heartbeat at once.
                    node.announce_serving(true);
                }
                tracing::info!("this disk may be given WAL");
                Ok(())
            };
            tokio::try_join!(joining, tasks.run()).map(drop)
        };
        tokio::try_join!(voting, tasks.use_up_ticket(), working).map(drop)
    };
    let looking = async { tokio::try_join!(tasks.enrol(), tasks.look_for_a_vouch()) };
    tokio::select! {
        Err(error) = async { tokio::try_join!(serving, looking) } => engine.fail(error),
        () = engine.watch_committer(node.health()) => {}
        () = engine.halted.cancelled() => {}
        () = node.stopping().cancelled() => {}
    }
    server.withdraw();
    node.update_status(|status| status.incarnation = None);
    node.announce_serving(false);

    let stopped = engine.clone();
    blocking(move || stopped.stop()).await?;
    if let Err(error) = tasks.leave_ticket().await {
        tracing::warn!(%error, "cannot leave a ticket, so a start after a reboot will wait for peers");
    }
    Ok(())
}

/// Sets the disk's contents aside, so that the node comes back as a new, empty member.
fn give_up(node: &Node, reason: &Error) -> Result<()> {
    let (store, aside) = (node.dir().join(STORE_DIRECTORY), node.dir().join(GIVEN_UP_DIRECTORY));
    tracing::error!(%reason, kept_in = %aside.display(), "giving up this disk to rejoin as a new member");
    METRICS.disks_given_up.inc();
    set_aside(&store, &aside).context("set the disk aside")
}

fn set_aside(store: &Path, aside: &Path) -> Result<()> {
    if aside.exists() {
        let name = |number| aside.with_file_name(format!("{GIVEN_UP_DIRECTORY}-{number}"));
        let free = (1..=EARLIER_GIVEN_UP_MAX).map(name).find(|path| !path.exists());
        let advice = "replace the disk, or delete those directories if every branch is healthy";
        let full = || Error::internal(format_args!("too many {}*; {advice}", aside.display()));
        std::fs::rename(aside, free.ok_or_else(full)?)?;
    }
    Ok(std::fs::rename(store, aside)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn giving_up_a_disk_deletes_none_that_was_given_up_before() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name);
        let give_up = |life: u32| {
            std::fs::create_dir_all(path(STORE_DIRECTORY).join(life.to_string())).unwrap();
            set_aside(&path(STORE_DIRECTORY), &path(GIVEN_UP_DIRECTORY))
        };
        (0..=EARLIER_GIVEN_UP_MAX).for_each(|life| give_up(life).unwrap());
        give_up(99).unwrap_err();
        for kept in ["given-up-1/0", "given-up-16/15", "given-up/16", "journal/99"] {
            assert!(path(kept).exists(), "{kept}");
        }
    }
}
