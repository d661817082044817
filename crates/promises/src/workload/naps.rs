//! The client whose fork has an unlogged table and a sequence, and is stopped again and again.

use rand::Rng;
use silt_api::StopCompute;
use silt_base::{ClusterVersion, ErrorKind, Result};

use super::Client;
use super::session::{Session, field};
use super::world::{Branch, World};
use crate::record::{Nap, Operation, Unlogged, now};

const PAUSE_MS: u64 = 1500;
const NAPS_PER_FORK: u32 = 8;
const ROWS_MAX: u32 = 5000;
const KILL_SHARE: f64 = 0.3;
const FORKED_SHARE: f64 = 0.25;

const CREATE: &str = "create unlogged table sessions (id serial primary key, value bigint);
    create sequence invoices";
/// The rows by scan, and their sum by index.
const READ: &str = "set enable_seqscan = off; select (select count(*) from sessions), \
    (select sum(value) from sessions where id > 0), nextval('invoices')";

impl Client {
    pub async fn take_naps(mut self) {
        // A cluster that is still to be upgraded gives no fork of a running branch unlogged rows.
        let upgrade = self.world.api.upgrade().await;
        let may_fork =
            upgrade.is_ok_and(|it| it.cluster_version >= ClusterVersion::FAITHFUL_COPIES.0);
        while self.rest(PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(fork) = self.fork(&main, None).await else { continue };
            let _ = self.nap_on(&fork, may_fork).await;
            self.delete(&fork).await;
        }
    }

    /// Nobody else knows the fork. After any failure its state is unknown, and it is given up.
    async fn nap_on(&mut self, fork: &Branch, may_fork: bool) -> Result<()> {
        let world = self.world.clone();
        let connect = || world.attempt("connect", Session::connect(&world, &fork.url));
        let mut session = connect().await?;
        world.attempt("create tables", session.rows(CREATE)).await?;
        for _ in 0..NAPS_PER_FORK {
            let (rows, value) =
                (self.random.random_range(1..ROWS_MAX), self.random.random::<u32>());
            let change = format!(
                "delete from sessions where id % 7 = {value} % 7;
                insert into sessions (value) select {value} from generate_series(1, {rows})"
            );
            world.attempt("write unlogged rows", session.rows(&change)).await?;
            let (start, kill) = (now(), self.random.random_bool(KILL_SHARE));
            let before = read(&world, &session).await?;
            let is_forked = may_fork && self.random.random_bool(FORKED_SHARE);
            let of_changed = if is_forked { self.read_in_fork_of(fork).await.ok() } else { None };
            let stop =
                world.api.stop_compute(&self.tenant().name, &fork.name, StopCompute { kill });
            // After a save that has failed, the next compute is judged all the same.
            match world.attempt("stop", stop).await {
                Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                _ => {}
            }
            session = connect().await?;
            let after = read(&world, &session).await?;
            // Now, so that no fault during the second fork can excuse what the stop has done.
            let nap = Nap { branch: fork.id, was_killed: kill, before, after, forks: None };
            world.record(start, Operation::Nap(nap));
            if let Some(of_changed) = of_changed
                && let Ok(of_unchanged) = self.read_in_fork_of(fork).await
            {
                let forks = Some([of_changed, of_unchanged]);
                world.record(start, Operation::Nap(Nap { forks, ..nap }));
            }
        }
        Ok(())
    }

    async fn read_in_fork_of(&mut self, parent: &Branch) -> Result<Unlogged> {
        let (world, fork) = (self.world.clone(), self.fork(parent, None).await?);
        let session = world.attempt("connect", Session::connect(&world, &fork.url));
        let found = async { read(&world, &session.await?).await }.await;
        self.delete(&fork).await;
        found
    }
}

async fn read(world: &World, session: &Session) -> Result<Unlogged> {
    let rows = world.attempt("read unlogged rows", session.rows(READ)).await?;
    let [rows, sum, next_value] = [0, 1, 2].map(|column| field(&rows, 0, column));
    Ok(Unlogged { rows: rows?, sum: sum?, next_value: next_value? })
}
