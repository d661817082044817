//! The calls that any page server can answer, each with the check of its reply.

use std::time::Duration;

use silt_base::{Error, Key, KeyRange, Lsn, Result, TimelineId};
use silt_wire::protocol::pages::{
    Changes, Client, Moment, Page, Pages, Scanned, Subject, WalFingerprint,
};

use crate::servers::Line;

/// A read of more keys is a prefetch or a fill, and can wait for a connection to be opened.
pub const SHORT_READ_KEYS_MAX: usize = 64;

pub(crate) trait Request: Clone + Send + Sync + 'static {
    type Reply: Send;

    /// How far a server must ingest before it can answer.
    fn needs(&self) -> Lsn;

    /// How long a healthy server may take on purpose.
    fn patience(&self) -> Duration {
        Duration::ZERO
    }

    fn line(&self) -> Line {
        Line::default()
    }

    /// Whether `reply` shows that its server has ingested what the request needs.
    fn is_caught_up(&self, _reply: &Self::Reply) -> bool {
        true
    }

    fn send(&self, to: &Client, about: Subject)
    -> impl Future<Output = Result<Self::Reply>> + Send;
}

#[derive(Clone)]
pub(crate) struct Read {
    pub timeline: TimelineId,
    pub at: Lsn,
    pub keys: Vec<Key>,
    pub form: Form,
}

/// What a read gives for each key.
#[derive(Clone, Copy)]
pub(crate) enum Form {
    Value { caller_caches: bool },
    Digest,
}

impl Request for Read {
    type Reply = Vec<Page>;

    fn needs(&self) -> Lsn {
        self.at
    }

    fn line(&self) -> Line {
        if self.keys.len() > SHORT_READ_KEYS_MAX {
            Line::for_long_answer()
        } else {
            Line::default()
        }
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<Vec<Page>> {
        let keys = self.keys.clone();
        let reply = match self.form {
            Form::Value { caller_caches } => to.read(about, self.at, keys, caller_caches).await?,
            Form::Digest => to.digests(about, self.at, keys).await?,
        };
        let has_the_keys = reply.pages.iter().map(|page| &page.key).eq(&self.keys);
        accept(reply, self.timeline, self.at, has_the_keys)
    }
}

#[derive(Clone)]
pub(crate) struct Scan {
    pub timeline: TimelineId,
    pub at: Lsn,
    pub range: KeyRange,
    pub limit: u32,
}

impl Request for Scan {
    /// With whether the range has no further key.
    type Reply = (Vec<Page>, bool);

    fn needs(&self) -> Lsn {
        self.at
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<Self::Reply> {
        let Scanned { found: reply, is_last } =
            to.scan(about, self.at, self.range.clone(), self.limit).await?;
        let has_the_keys = (usize::from(!is_last)..=self.limit as usize)
            .contains(&reply.pages.len())
            && reply.pages.is_sorted_by(|before, after| before.key < after.key)
            && reply.pages.iter().all(|page| self.range.contains(&page.key));
        Ok((accept(reply, self.timeline, self.at, has_the_keys)?, is_last))
    }
}

fn accept(reply: Pages, timeline: TimelineId, at: Lsn, has_the_keys: bool) -> Result<Vec<Page>> {
    let is_of_that_moment = reply.pages.iter().all(|page| page.version <= at);
    if has_the_keys && is_of_that_moment && (reply.timeline, reply.at) == (timeline, at) {
        return Ok(reply.pages);
    }
    Err(Error::internal(format_args!("the reply does not answer the read of {timeline} at {at}")))
}

#[derive(Clone)]
pub(crate) struct ListChanges {
    pub timeline: TimelineId,
    pub after: Lsn,
    pub upto: Lsn,
}

impl Request for ListChanges {
    type Reply = Changes;

    fn needs(&self) -> Lsn {
        self.upto
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<Changes> {
        let reply = to.changes(about, self.after, self.upto).await?;
        if (reply.timeline, reply.after, reply.upto) != (self.timeline, self.after, self.upto) {
            return Err(Error::internal("the reply lists other changes than were asked for"));
        }
        Ok(reply)
    }
}

#[derive(Clone)]
pub(crate) struct HasWal {
    pub timeline: TimelineId,
    pub at: Lsn,
    pub fingerprint: WalFingerprint,
    pub patience: Duration,
}

impl Request for HasWal {
    type Reply = bool;

    /// `at` need not be an LSN of the lineage, or exist.
    fn needs(&self) -> Lsn {
        Lsn::ZERO
    }

    fn patience(&self) -> Duration {
        self.patience
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<bool> {
        to.has_wal(about, self.timeline, self.at, self.fingerprint, self.patience).await
    }
}

#[derive(Clone)]
pub(crate) struct Ingest {
    pub wanted: Lsn,
    pub patience: Duration,
}

impl Request for Ingest {
    type Reply = Lsn;

    fn needs(&self) -> Lsn {
        self.wanted
    }

    fn patience(&self) -> Duration {
        self.patience
    }

    fn is_caught_up(&self, ingested: &Lsn) -> bool {
        *ingested >= self.wanted
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<Lsn> {
        to.ingest(about, self.wanted, self.patience).await
    }
}

#[derive(Clone)]
pub(crate) struct Resolve {
    pub moment: Moment,
    pub head: Lsn,
}

impl Request for Resolve {
    type Reply = Lsn;

    fn needs(&self) -> Lsn {
        self.moment.bound(self.head)
    }

    async fn send(&self, to: &Client, about: Subject) -> Result<Lsn> {
        to.resolve(about, self.moment, self.head).await
    }
}
