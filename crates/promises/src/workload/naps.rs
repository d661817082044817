//! The client whose fork has an unlogged table and a sequence, and is stopped again and again.

use rand::Rng;
use silt_api::StopCompute;
use silt_base::{ErrorKind, Result};

use super::Client;
use super::session::{Session, field};
use super::world::Branch;
use crate::record::{Nap, Operation, Unlogged, now};

const PAUSE_MS: u64 = 1500;
const NAPS_PER_FORK: u32 = 8;
const ROWS_MAX: u32 = 5000;
const KILL_SHARE: f64 = 0.3;

const CREATE: &str = "create unlogged table sessions (id serial primary key, value bigint);
    create sequence invoices";
/// The rows by scan, and their sum by index.
const READ: &str = "set enable_seqscan = off; select (select count(*) from sessions), \
    (select sum(value) from sessions where id > 0), nextval('invoices')";

impl Client {
    pub async fn take_naps(mut self) {
        while self.rest(PAUSE_MS).await {
            let main = self.tenant().main.clone();
            let Ok(fork) = self.fork(&main, None).await else { continue };
            let _ = self.nap_on(&fork).await;
            self.delete(&fork).await;
        }
    }

    /// Nobody else knows the fork. After any failure its state is unknown, and it is given up.
    async fn nap_on(&mut self, fork: &Branch) -> Result<()> {
        let world = self.world.clone();
        let connect = || world.attempt("connect", Session::connect(&world, &fork.url));
        let read = async |session: &Session| -> Result<_> {
            let rows = world.attempt("read unlogged rows", session.rows(READ)).await?;
            let [rows, sum, next_value] = [0, 1, 2].map(|column| field(&rows, 0, column));
            Ok(Unlogged { rows: rows?, sum: sum?, next_value: next_value? })
        };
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
            let before = read(&session).await?;
            let stop =
                world.api.stop_compute(&self.tenant().name, &fork.name, StopCompute { kill });
            // After a save that has failed, the next compute is judged all the same.
            match world.attempt("stop", stop).await {
                Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                _ => {}
            }
            session = connect().await?;
            let after = read(&session).await?;
            let nap = Nap { branch: fork.id, was_killed: kill, before, after };
            world.record(start, Operation::Nap(nap));
        }
        Ok(())
    }
}
