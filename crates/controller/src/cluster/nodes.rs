//! Keeps the roster current, from heartbeats and from the catalog.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use parking_lot::{Mutex, MutexGuard};
use silt_api::Timestamp;
use silt_base::{Error, Member, NodeName, Result, checksum};
use silt_wire::protocol::control::{DirectoryNews, Heartbeat};
use silt_wire::{Dialer, NodeEntry, Role};

use super::host_names::HostNames;
use super::roster::{Known, NODES_HEARD, Roster, Verdict};
use crate::Options;
use crate::metrics::METRICS;
use crate::rows::{
    self, AuditEntry, Key, MemberIndex, Pin, Receipt, RequestId, Row, Rows, Timeline, Transaction,
    Volume, WriteOff,
};

const TICK: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// How long it takes at most to read the heartbeats that waited while this controller was paused.
const OLD_HEARTBEATS_WITHIN: Duration = Duration::from_secs(2);

pub struct Nodes {
    me: NodeName,
    rows: Rows,
    pub dialer: Dialer,
    roster: Mutex<Roster>,
    host_names: Mutex<HostNames>,
    /// Held while rows and roster are brought together, so that an old read undoes no new change.
    syncing: tokio::sync::Mutex<()>,
    /// The nodes whose rows are behind what they have said.
    unsaved: Mutex<BTreeSet<NodeName>>,
    /// The nodes that were removed before this controller found them silent, and for how many more
    /// ticks their heartbeats may be older than that. It is locked only while `roster` is.
    removed: Mutex<BTreeMap<NodeName, Duration>>,
    news: tokio::sync::Notify,
}

impl Nodes {
    pub fn new(node: &silt_wire::Node, rows: Rows, options: &Options) -> Self {
        Self {
            me: node.name(),
            rows,
            dialer: node.dialer().clone(),
            roster: Mutex::new(Roster::new(options.down_after, options.gone_after)),
            host_names: Mutex::default(),
            syncing: tokio::sync::Mutex::default(),
            unsaved: Mutex::default(),
            removed: Mutex::default(),
            news: tokio::sync::Notify::new(),
        }
    }

    pub fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock()
    }

    pub fn me(&self) -> NodeName {
        self.me
    }

    /// Whether this controller hears and reaches its share of the nodes, and is as near as the others.
    pub fn is_well_connected(&self) -> bool {
        let roster = self.roster();
        roster.hears_its_share()
            && !roster
                .get(self.me)
                .is_some_and(|me| me.is_out_of_the_way() || roster.reaches_fewer_hosts(me))
    }

    pub fn is_reached_by_another_controller(&self, host: NodeName) -> bool {
        self.roster().is_reached_by_another_controller(self.me, host)
    }

    pub fn is_leader(&self) -> bool {
        self.roster().is_leader(self.me)
    }

    /// Whether `node` has been draining for so long that no other controller still gives it work.
    pub fn is_drain_known_to_all(&self, node: &Known) -> bool {
        let is_alone = self.roster().of(Role::Controller).count() < 2;
        node.row.is_draining && (is_alone || node.draining_for >= 2 * SYNC_INTERVAL)
    }

    /// Never waits for the catalog, so nodes find each other while that is down.
    pub fn hear(&self, heartbeat: &Heartbeat) -> Result<()> {
        let mut roster = self.roster();
        let before = roster.get(heartbeat.name).map(|known| &known.row);
        if before.is_none() && self.removed.lock().contains_key(&heartbeat.name) {
            return Err(Error::unavailable(format_args!(
                "{} has just been removed",
                heartbeat.name
            )));
        }
        if let Some(other) = before.filter(|before| before.role != heartbeat.role) {
            return Err(Error::conflict(format_args!("{} is a {}", other.name, other.role)));
        }
        if let Some(holder) = roster.get(heartbeat.name).filter(|it| it.row.role == Role::Compute) {
            self.host_names.lock().claim(holder, heartbeat.boot, &heartbeat.address)?;
        }
        let row = rows::Node::heard(before, heartbeat, Timestamp::now());
        let news = (before != Some(&row)).then(|| entry(&row));
        let left = before.and_then(rows::Node::member).filter(|it| Some(*it) != row.member());
        let has_moved = before.is_some_and(|before| before.address != row.address);
        if has_moved || roster.get(heartbeat.name).is_some_and(Known::is_silent) {
            self.dialer.reconnect(heartbeat.name);
        }
        // Under the roster's lock, or `learn` could take an older row for a later one.
        if news.is_some() {
            self.unsaved.lock().insert(heartbeat.name);
        }
        roster.hear(row, heartbeat);
        drop(roster);
        if let Some(left) = left {
            tracing::info!(former = %left.incarnation, "{} is on another disk", left.node);
        }
        if let Some(news) = news {
            self.dialer.directory().learn([news]);
            self.news.notify_one();
        }
        Ok(())
    }

    pub fn directory_news(&self, known_digest: Option<u32>) -> Option<DirectoryNews> {
        let roster = self.roster();
        let nodes = Vec::from_iter(roster.all().map(|known| entry(&known.row)));
        let zone = |known: &Known| Some((known.row.name, known.row.zone.clone()?));
        let zones = BTreeMap::from_iter(roster.of(Role::Acceptor).filter_map(zone));
        drop(roster);
        let digest = checksum(&postcard::to_stdvec(&(&nodes, &zones)).expect("plain data"));
        (known_digest != Some(digest)).then_some(DirectoryNews { digest, nodes, zones })
    }

    /// Runs a call to `node`, and gives up once the node is down rather than wait for a timeout.
    pub async fn unless_down<T>(
        &self,
        node: NodeName,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let goes_down = async {
            tokio::time::sleep(TICK).await;
            while !self.roster().is_down(node) {
                tokio::time::sleep(TICK).await;
            }
        };
        tokio::select! {
            outcome = call => outcome,
            () = goes_down => Err(Error::unavailable(format_args!("{node} is down"))),
        }
    }

    /// Fails with `allowed`, unless the request is a repeat.
    pub async fn set_draining(
        &self,
        name: NodeName,
        is_draining: bool,
        allowed: Result<()>,
        request: RequestId,
    ) -> Result<Known> {
        self.sync().await?;
        let (allowed, action) = (&allowed, if is_draining { "node.drain" } else { "node.resume" });
        let update = self.rows.transact(|transaction| async move {
            if !record_if_new(&transaction, request, action, name).await? {
                return Ok(());
            }
            allowed.clone()?;
            let row = transaction.get(&rows::Node::at(name)).await?.ok_or_else(|| unknown(name))?;
            transaction.put(&rows::Node { is_draining, ..row });
            Ok(())
        });
        update.await?;
        self.sync().await?;
        self.roster().get(name).cloned().ok_or_else(|| unknown(name))
    }

    /// Fails with `allowed`, unless the request is a repeat.
    ///
    /// Also retires an acceptor's disk, which gives itself up if it comes back. Otherwise it could
    /// rejoin after a backup that lacks it, and pass for a disk of the restored cluster. A catalog
    /// that may be old, or once was, retires none: a rescue may need WAL that it knows nothing of.
    /// A disk that is not retired may rejoin with its WAL, and must then enrol anew.
    pub async fn remove(
        &self,
        name: NodeName,
        allowed: Result<()>,
        is_catalog_current: bool,
        request: RequestId,
    ) -> Result<()> {
        let allowed = &allowed;
        let remove = self.rows.transact(|transaction| async move {
            if record_if_new(&transaction, request, "node.remove", name).await? {
                allowed.clone()?;
                let row = transaction.get(&rows::Node::at(name)).await?;
                if let Some(member) = row.and_then(|row| row.member()) {
                    let is_needless = is_catalog_current
                        && transaction.get(&Key::<rows::LostEdition>::all()).await?.is_none()
                        && !self.is_needed(member).await?;
                    match is_needless {
                        true => {
                            transaction.put(&rows::DiskWatermark { member, sequence: u64::MAX })
                        }
                        false => transaction.put(&rows::RemovedDisk::new(member)),
                    }
                }
                transaction.delete(rows::Node::at(name));
                transaction.delete(Volume::at(name));
                transaction.delete(rows::Ticket::at(name));
            }
            Ok(())
        });
        remove.await?;
        self.sync().await
    }

    /// Whether a timeline counts on `disk`, or a reader waits for WAL on it that a rescue went without.
    async fn is_needed(&self, disk: Member) -> Result<bool> {
        // In this order, since a rescue turns the one row into the other.
        if self.rows.first(&MemberIndex::of(disk)).await?.is_some() {
            return Ok(true);
        }
        let mut awaited = HashSet::new();
        for WriteOff { timeline, end, .. } in self.rows.all(Key::all()).await? {
            let (pins, past) = (Pin::on(timeline), Pin::past(timeline, end));
            if !self.rows.page(&pins, Some(&past), 1).await?.is_empty() {
                awaited.insert(timeline);
            }
        }
        let mut timelines = self.rows.scan(Key::<Timeline>::all());
        while !awaited.is_empty()
            && let Some(timeline) = timelines.try_next().await?
        {
            if awaited.remove(&timeline.id) && timeline.seats().any(|it| it.member == disk) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records an acceptor's disk, unless that stands in for a volume. Then returns its mount point.
    ///
    /// A disk that was moved there is no stand-in. One that timelines count on may be, but is needed.
    pub async fn register_disk(&self, disk: &Volume) -> Result<Option<PathBuf>> {
        let register = self.rows.transact(|transaction| async move {
            match transaction.get(&disk.key()).await? {
                Some(last) if last == *disk => {}
                Some(last)
                    if disk.directory.lies_under(&last.directory)
                        && disk.member != last.member
                        && self.rows.first(&MemberIndex::of(disk.member)).await?.is_none() =>
                {
                    return Ok(Some(last.directory.mount_point));
                }
                _ => transaction.put(disk),
            }
            Ok(None)
        });
        register.await
    }

    pub async fn keep_time(&self, node: &silt_wire::Node) {
        let (mut was_cut_off, mut ticked_at) = (false, Instant::now());
        loop {
            tokio::time::sleep(TICK).await;
            let mut roster = self.roster();
            roster.note_gap(std::mem::replace(&mut ticked_at, Instant::now()).elapsed());
            for (node, verdict) in roster.tick(TICK) {
                match verdict {
                    Some(Verdict { severity, reason }) => {
                        tracing::warn!(%node, ?severity, reason, "taking an unhealthy node out");
                    }
                    None => tracing::info!(%node, "letting a node back in"),
                }
            }
            self.removed.lock().retain(|_, left| {
                *left = left.saturating_sub(TICK);
                !left.is_zero()
            });
            roster.note_absences(Timestamp::now());
            let heard = roster.heard_count();
            node.update_status(|status| status.figures.extend([(NODES_HEARD.into(), heard)]));
            let is_cut_off = roster.all().any(Known::is_silent) && roster.may_be_cut_off();
            if is_cut_off && !was_cut_off {
                tracing::warn!(
                    heard,
                    "this controller may be cut off, so it replaces no silent node"
                );
            }
            was_cut_off = is_cut_off;
            METRICS.may_be_cut_off.set(is_cut_off.into());
            METRICS.nodes_down.set(roster.all().filter(|node| node.is_silent()).count() as i64);
            METRICS.nodes_unhealthy.set(roster.all().filter_map(Known::verdict).count() as i64);
            let acceptors = roster.of(Role::Acceptor).filter(|node| node.is_down());
            METRICS.acceptors_down.set(acceptors.count() as i64);
        }
    }

    pub async fn keep_in_sync(&self) {
        loop {
            if let Err(error) = self.sync().await {
                tracing::warn!(%error, "cannot bring the list of nodes up to date");
            }
            tokio::time::timeout(SYNC_INTERVAL, self.news.notified()).await.ok();
        }
    }

    /// Every acceptor in the catalog, running or not. There is at least one.
    pub async fn every_acceptor(&self) -> Result<Vec<Member>> {
        // A controller that has just started knows of none yet.
        self.sync().await?;
        let members =
            Vec::from_iter(self.roster().of(Role::Acceptor).filter_map(|it| it.row.member()));
        match members.is_empty() {
            true => Err(Error::unavailable("no acceptor has joined the cluster")),
            false => Ok(members),
        }
    }

    /// Stores what nodes have said of themselves, and learns what other controllers have stored.
    pub async fn sync(&self) -> Result<()> {
        let _syncing = self.syncing.lock().await;
        let unsaved = std::mem::take(&mut *self.unsaved.lock());
        let saved =
            futures::future::try_join_all(unsaved.iter().map(|name| self.save(*name))).await;
        saved.inspect_err(|_| self.unsaved.lock().extend(&unsaved))?;

        let stored = self.rows.all(Key::<rows::Node>::all()).await?;
        let mut roster = self.roster();
        let stored_names = BTreeSet::from_iter(stored.iter().map(|row| row.name));
        let names = Vec::from_iter(roster.all().map(|known| known.row.name));
        for name in names.into_iter().filter(|name| !stored_names.contains(name)) {
            if roster.get(name).is_none_or(Known::is_silent) {
                roster.forget(name);
            } else if roster.get(name).is_some_and(|known| self.needs_row(known)) {
                // If it still runs, it joins again as a new node does.
                roster.forget(name);
                self.removed.lock().insert(name, OLD_HEARTBEATS_WITHIN);
            } else {
                self.unsaved.lock().insert(name);
            }
        }
        drop(roster);
        self.learn(stored);
        Ok(())
    }

    /// Whether the node counts as removed if the catalog lacks it.
    fn needs_row(&self, node: &Known) -> bool {
        node.was_stored && node.row.name != self.me
    }

    /// Takes in the catalog's rows.
    pub fn learn(&self, stored: Vec<rows::Node>) {
        let mut roster = self.roster();
        let is_saved = |name| !self.unsaved.lock().contains(&name);
        let runs = stored.iter().map(|row| (row.name, is_saved(row.name).then_some(row.boot)));
        self.host_names.lock().learn(runs);
        stored.into_iter().for_each(|row| roster.learn(row));
        let entries = Vec::from_iter(roster.all().map(|known| entry(&known.row)));
        drop(roster);
        self.dialer.directory().learn(entries);
    }

    async fn save(&self, name: NodeName) -> Result<()> {
        let update = self.rows.transact(|transaction| async move {
            let stored = transaction.get(&rows::Node::at(name)).await?;
            let may_save = |known: &&Known| stored.is_some() || !self.needs_row(known);
            let heard = self.roster().get(name).filter(may_save).map(|known| known.row.clone());
            if let Some(row) = heard.map(|heard| heard.over(stored.as_ref()))
                && Some(&row) != stored.as_ref()
            {
                let left = stored.and_then(|it| it.member()).filter(|it| Some(*it) != row.member());
                if let Some(left) = left {
                    transaction.delete(rows::AcceptedDisk::at(left));
                }
                transaction.put(&row);
            }
            Ok(())
        });
        update.await
    }
}

/// Fails `transaction` if one of `members` has been removed: the roster is as old as a pause was long.
pub fn require_nodes(transaction: &Transaction, roster: &Roster, members: &[Member]) {
    let stored = members.iter().filter(|it| roster.get(it.node).is_some_and(|it| it.was_stored));
    stored.for_each(|member| transaction.require(rows::Node::at(member.node)));
}

/// Writes the request's receipt and its event, unless it has taken effect before.
async fn record_if_new(
    transaction: &Transaction,
    request: RequestId,
    action: &str,
    node: NodeName,
) -> Result<bool> {
    let is_new = Receipt::find(transaction, request).await?.is_none();
    if is_new {
        transaction.put(&Receipt::new(request));
        AuditEntry::new(Some(request.caller), action, node).record(transaction);
    }
    Ok(is_new)
}

fn unknown(name: NodeName) -> Error {
    Error::not_found(format_args!("there is no node {name}"))
}

fn entry(row: &rows::Node) -> (NodeName, NodeEntry) {
    (row.name, NodeEntry { role: row.role, address: row.address.clone() })
}
