//! Splits the sparse tenant beside a busy primary's updates and forks, while owners are killed.

use std::time::Instant;

use futures::future::try_join_all;
use silt_base::{Error, Lsn, Result, Shard};

use super::{BUSY_RATE, POLL_INTERVAL, Run};
use crate::application::Row;
use crate::harness::{Branch, Samples, progress};

/// How many rows are read before each split, and again at that LSN after the last.
const ROWS_REMEMBERED: usize = 200;

/// Some rows and their values at one LSN.
struct Moment {
    lsn: Lsn,
    rows: Vec<(Row, u64)>,
}

impl Run<'_> {
    pub(super) async fn split_beside_writers(&mut self, target: u8) -> Result<()> {
        let (api, tenant) = (&self.cluster.api, &self.main.tenant.clone());
        let mut count = api.tenant(tenant).await?.shards;
        if !Shard::can_split(count, target) {
            return Err(Error::invalid(format_args!(
                "{count} shards cannot be split into {target}"
            )));
        }
        let mut writers = self.start_writers(Some(BUSY_RATE)).await?;
        let (mut moments, mut splits, mut forks) = (Vec::new(), Vec::new(), Vec::new());
        while count < target {
            count *= 2;
            progress(format_args!("splitting it into {count} shards, and killing an owner"));
            moments.push(self.remember().await?);
            let (cluster, started) = (self.cluster, Instant::now());
            let split = async { api.split_tenant(tenant, count).await.map(|_| started.elapsed()) };
            let servers = self.servers.clone();
            // In turns an old owner before the switch, and a new one after it.
            let strike = async {
                while moments.len() % 2 == 0 && api.tenant(tenant).await?.shards < count {
                    tokio::time::sleep(POLL_INTERVAL / 10).await;
                }
                let copies = cluster.api.residency(tenant).await?.copies;
                let owner = copies.iter().rfind(|copy| copy.is_owner).map(|copy| copy.node);
                let victim = servers.iter().find(|server| Some(server.name) == owner);
                let victim = victim.ok_or_else(|| Error::invalid("an owner is no local node"))?;
                victim.kill().await?;
                victim.start_with(&[]).await
            };
            let beside = self.time_forks(self.options.when_sparse.turn / 3);
            let (took, (), beside) = tokio::try_join!(split, strike, beside)?;
            splits.push(took);
            forks.push(beside.max());
        }
        self.report.figure("sparse_records_per_second_beside_splits", writers.rate());
        writers.stop().await?;
        self.report.figure("shards_after_splits", count.into());
        self.report.distribution("sparse_split_ms", "with a kill", Samples::of_durations(splits));
        self.report.figure("sparse_fork_amid_splits_max_ms", Samples::from_iter(forks).max());

        progress("checking rows at the LSN before each split");
        api.evict(tenant).await?;
        try_join_all(moments.iter().map(|moment| check(&self.main, moment))).await?;
        self.warm().await
    }

    async fn remember(&mut self) -> Result<Moment> {
        let rows = [(); ROWS_REMEMBERED].map(|()| self.tables.updated_row(self.random));
        let before = rows.map(|row| self.tables.committed(row));
        let lsn = self.main.head().await?;
        let fork = fork_at(&self.main, lsn).await?;
        let (session, mut values) = (fork.connect().await?, Vec::new());
        for (row, before) in rows.into_iter().zip(before) {
            self.tables.check_beside_writers(&session, row, before).await?;
            values.push((row, row.value(&session).await?));
        }
        fork.delete().await.map(|()| Moment { lsn, rows: values })
    }
}

async fn check(main: &Branch, Moment { lsn, rows }: &Moment) -> Result<()> {
    let fork = fork_at(main, *lsn).await?;
    let session = fork.connect().await?;
    for (row, before) in rows {
        let now = row.value(&session).await?;
        if now != *before {
            return Err(Error::internal(format_args!(
                "a row at {lsn} was {before}, and is now {now}"
            )));
        }
    }
    fork.delete().await
}

async fn fork_at(main: &Branch, lsn: Lsn) -> Result<Branch> {
    main.fork(format!("fork-{:016x}", rand::random::<u64>()), Some(lsn)).await
}
