//! Records that change transaction status, the counters and the logged settings.

use silt_base::{Error, Lsn, PostgresVersion, Result};

use super::unknown;
use crate::RelationFile;
use crate::format::Format;
use crate::legacy::ClockError;
use crate::reader::Reader;
use crate::slru::{Outcome, Slru};
use crate::state::{Parameters, Progress};
use crate::wal::checkpoint::Checkpoint;
use crate::wal::layout::POSTGRES_TIMELINE;
use crate::wal::operation::{multi, origin, standby, status, transaction, xlog};
use crate::wal::record::{self, Manager, Record};

/// The optional parts of a commit or an abort.
const HAS_DATABASE: u32 = 1 << 0;
const HAS_SUBTRANSACTIONS: u32 = 1 << 1;
const HAS_DROPPED_RELATIONS: u32 = 1 << 2;
const HAS_INVALIDATIONS: u32 = 1 << 3;
const HAS_PREPARED_XID: u32 = 1 << 4;
const HAS_ORIGIN: u32 = 1 << 5;
const HAS_PREPARED_NAME: u32 = 1 << 7;
const HAS_DROPPED_STATISTICS: u32 = 1 << 8;

/// The sizes of the entries of those parts that are skipped.
const DATABASE_BYTES: usize = 8;
pub const INVALIDATION_BYTES: usize = 16;

const PREPARE_MAGIC: u32 = 0x57F9_4534;
const PREPARE_HEADER_BYTES: usize = 72;
const PREPARE_SUBTRANSACTIONS_AT: usize = 28;
const PREPARE_NAME_LENGTH_AT: usize = 54;
const PREPARE_ORIGIN_LSN_AT: usize = 56;

#[derive(Debug)]
pub enum TransactionEffect<'a> {
    End(Ending<'a>),
    /// `state` is the two-phase file, less the checksum at its end.
    Prepare {
        xid: u32,
        subtransactions: &'a [[u8; 4]],
        state: &'a [u8],
        origin: u16,
        origin_lsn: u64,
    },
    /// Each member is a transaction and a lock mode, of four bytes each.
    CreateMulti {
        multi: u32,
        first_member: u32,
        members: &'a [[u8; 8]],
    },
    ZeroPage(Slru, u32),
    TruncateOutcomes {
        oldest: u32,
        database: u32,
    },
    TruncateCommitTimes {
        oldest: u32,
    },
    TruncateMultis {
        oldest: u32,
        database: u32,
        oldest_member: u32,
    },
    Checkpoint {
        body: Checkpoint,
        is_shutdown: bool,
    },
    /// Each transaction before `next` that had not ended, prepared ones included.
    Running {
        xids: &'a [[u8; 4]],
        next: u32,
    },
    NextOid(u32),
    Origin(u16, Progress),
    Parameters(Parameters),
}

/// A commit or an abort.
#[derive(Debug)]
pub struct Ending<'a> {
    pub xid: u32,
    pub outcome: Outcome,
    pub was_prepared: bool,
    pub time: i64,
    pub clock_error: ClockError,
    /// When it committed on the server that it was replicated from, or else `time`.
    pub origin_time: i64,
    pub origin: u16,
    origin_lsn: Option<u64>,
    subtransactions: &'a [[u8; 4]],
    dropped: &'a [[u8; 12]],
}

impl<'a> TransactionEffect<'a> {
    pub fn decode(record: &Record<'a>) -> Result<Option<Self>> {
        use Manager::*;
        let page_bytes = Format::of(record.version).slru_page_number_bytes;
        let main = &mut Reader::new(record.main);
        Ok(Some(match (record.manager, record.operation) {
            (Xlog, _) => return Self::decode_xlog(record),
            (Transaction, operation) => match operation & transaction::MASK {
                transaction::ASSIGNMENT | transaction::INVALIDATIONS => return Ok(None),
                transaction::PREPARE => Self::decode_prepare(record.main, record.origin)?,
                _ => Self::End(Ending::decode(record)?),
            },
            (Clog, status::ZERO_PAGE) => Self::ZeroPage(Slru::Xact, main.u32()?),
            (CommitTimestamp, status::ZERO_PAGE) => Self::ZeroPage(Slru::CommitTimes, main.u32()?),
            (MultiXact, multi::ZERO_OFFSETS) => Self::ZeroPage(Slru::MultiOffsets, main.u32()?),
            (MultiXact, multi::ZERO_MEMBERS) => Self::ZeroPage(Slru::MultiMembers, main.u32()?),
            (Clog, status::TRUNCATE) => Self::TruncateOutcomes {
                oldest: main.skip(page_bytes)?.u32()?,
                database: main.u32()?,
            },
            (CommitTimestamp, status::TRUNCATE) => {
                Self::TruncateCommitTimes { oldest: main.skip(page_bytes)?.u32()? }
            }
            (MultiXact, multi::CREATE) => Self::CreateMulti {
                multi: main.u32()?,
                first_member: main.u32()?,
                members: main.counted()?,
            },
            (MultiXact, multi::TRUNCATE) => Self::TruncateMultis {
                database: main.u32()?,
                oldest: main.skip(4)?.u32()?,
                oldest_member: main.skip(4)?.u32()?,
            },
            _ => return Err(unknown(record)),
        }))
    }

    /// `xl_running_xacts`. It only saves work, so one that is odd or very long is passed over.
    pub fn decode_standby(record: &Record<'a>) -> Option<Self> {
        const RUNNING_MAX: usize = 4096;
        if record.operation != standby::RUNNING_TRANSACTIONS || !record.blocks.is_empty() {
            return None;
        }
        let main = &mut Reader::new(record.main);
        let count = Some(main.u32().ok()? as usize).filter(|&count| count <= RUNNING_MAX)?;
        // Of subtransactions, their number and whether it overflowed.
        let next = main.skip(8).ok()?.u32().ok()?;
        // The oldest running transaction, and the latest completed one.
        let xids = main.skip(8).ok()?.take(4 * count).ok()?.as_chunks().0;
        Some(Self::Running { xids, next })
    }

    /// `xl_replorigin_set` and `xl_replorigin_drop`. Silt 0.2 saved these unread, so an odd one is
    /// passed over.
    pub fn decode_origin(record: &Record) -> Option<Self> {
        let main = &mut Reader::new(record.main);
        let progress = match record.operation {
            _ if !record.blocks.is_empty() => return None,
            origin::SET => Progress::Set(main.u64().ok()?),
            origin::DROP => Progress::Drop,
            _ => return None,
        };
        Some(Self::Origin(main.u16().ok()?, progress))
    }

    /// The replication origin that it may concern, and how.
    pub fn origin_progress(&self) -> Option<(u16, Progress)> {
        match *self {
            Self::End(ref ending) => Some((ending.origin, Progress::Advance(ending.origin_lsn?))),
            Self::Prepare { origin, origin_lsn, .. } => {
                Some((origin, Progress::Advance(origin_lsn)))
            }
            Self::Origin(origin, progress) => Some((origin, progress)),
            _ => None,
        }
    }

    /// Records that only follow a recovery are refused: a compute never recovers.
    fn decode_xlog(record: &Record) -> Result<Option<Self>> {
        let main = &mut Reader::new(record.main);
        Ok(Some(match record.operation {
            xlog::SHUTDOWN_CHECKPOINT | xlog::ONLINE_CHECKPOINT => {
                let body = Checkpoint::read(main)?;
                if body.timeline != POSTGRES_TIMELINE {
                    return Err(Error::invalid("Postgres has begun a timeline of its own"));
                }
                Self::Checkpoint {
                    body,
                    is_shutdown: record.operation == xlog::SHUTDOWN_CHECKPOINT,
                }
            }
            xlog::CHECKPOINT_REDO if record.version >= PostgresVersion::V17 => return Ok(None),
            xlog::NEXT_OID => Self::NextOid(main.u32()?),
            xlog::PARAMETERS => Self::Parameters(read_parameters(main)?),
            xlog::IMAGE | xlog::HINT_IMAGE | xlog::NOTHING | xlog::SWITCH => return Ok(None),
            xlog::BACKUP_END | xlog::RESTORE_POINT | xlog::FULL_PAGE_WRITES => return Ok(None),
            _ => return Err(unknown(record)),
        }))
    }

    fn decode_prepare(state: &'a [u8], origin: u16) -> Result<Self> {
        let at = |offset| Reader::new(state.get(offset..).unwrap_or_default());
        let mut header = at(0);
        let (magic, file_length, xid) = (header.u32()?, header.u32()?, header.u32()?);
        // Postgres does not start from a directory that has such a file.
        if magic != PREPARE_MAGIC || file_length as usize != state.len() + size_of::<u32>() {
            return Err(Error::damaged("the state of a prepared transaction is malformed"));
        }
        let count = at(PREPARE_SUBTRANSACTIONS_AT).u32()? as usize;
        let name_bytes = usize::from(at(PREPARE_NAME_LENGTH_AT).u16()?).next_multiple_of(8);
        let subtransactions = at(PREPARE_HEADER_BYTES + name_bytes).take(count * 4)?.as_chunks().0;
        let origin_lsn = at(PREPARE_ORIGIN_LSN_AT).u64()?;
        Ok(Self::Prepare { xid, subtransactions, state, origin, origin_lsn })
    }
}

fn read_parameters(main: &mut Reader) -> Result<Parameters> {
    let parameters = Parameters {
        limits: [main.u32()?, main.u32()?, main.u32()?, main.u32()?, main.u32()?],
        wal_level: main.u32()?,
        logs_hints: main.bool()?,
        tracks_commit_times: main.bool()?,
    };
    if parameters.wal_level < Parameters::REPLICA {
        return Err(Error::invalid("wal_level = minimal would leave writes out of the log"));
    }
    Ok(parameters)
}

/// The subtransactions and the dropped relations.
type Lists<'a> = (&'a [[u8; 4]], &'a [[u8; 12]]);

/// Reads all that lies between the flags of an ending and its invalidation messages.
fn read_lists<'a>(
    main: &mut Reader<'a>,
    flags: u32,
    version: PostgresVersion,
) -> Result<Lists<'a>> {
    let has = |part| flags & part != 0;
    if has(HAS_DATABASE) {
        main.skip(DATABASE_BYTES)?;
    }
    let subtransactions = if has(HAS_SUBTRANSACTIONS) { main.counted()? } else { &[] };
    let dropped = if has(HAS_DROPPED_RELATIONS) { main.counted()? } else { &[] };
    if has(HAS_DROPPED_STATISTICS) {
        let count = main.u32()? as usize;
        main.skip(count * Format::of(version).dropped_statistic_bytes)?;
    }
    Ok((subtransactions, dropped))
}

impl<'a> Ending<'a> {
    fn decode(record: &Record<'a>) -> Result<Self> {
        let (outcome, was_prepared) = match record.operation & transaction::MASK {
            transaction::COMMIT => (Outcome::Committed, false),
            transaction::ABORT => (Outcome::Aborted, false),
            transaction::COMMIT_PREPARED => (Outcome::Committed, true),
            transaction::ABORT_PREPARED => (Outcome::Aborted, true),
            _ => return Err(unknown(record)),
        };
        let main = &mut Reader::new(record.main);
        let time = main.u64()? as i64;
        let flags = if record.operation & transaction::HAS_FLAGS != 0 { main.u32()? } else { 0 };
        let has = |part| flags & part != 0;

        let (subtransactions, dropped) = read_lists(main, flags, record.version)?;
        if has(HAS_INVALIDATIONS) {
            main.counted::<INVALIDATION_BYTES>()?;
        }
        let xid = if has(HAS_PREPARED_XID) { main.u32()? } else { record.xid };
        if has(HAS_PREPARED_NAME) {
            while main.u8()? != 0 {}
        }
        let origin_lsn = has(HAS_ORIGIN).then(|| main.u64()).transpose()?;
        let origin_time = if has(HAS_ORIGIN) { main.u64()? as i64 } else { time };
        let Record { origin, clock_error, .. } = *record;
        Ok(Self {
            xid,
            outcome,
            was_prepared,
            time,
            clock_error,
            origin_time,
            origin,
            origin_lsn,
            subtransactions,
            dropped,
        })
    }

    /// The record of a `ROLLBACK PREPARED` that has nothing left to undo.
    pub fn rollback_record(xid: u32, last_start: Lsn) -> Vec<u8> {
        let time = 0_i64.to_le_bytes();
        let main = [&time[..], &HAS_PREPARED_XID.to_le_bytes(), &xid.to_le_bytes()].concat();
        let info = transaction::ABORT_PREPARED | transaction::HAS_FLAGS;
        record::plain(Manager::Transaction, info, last_start, &main)
    }

    /// Reads the main data of a commit that has flags, up to the count of its invalidation messages.
    /// Says whether it has any.
    pub fn skip_to_invalidations(main: &mut Reader, version: PostgresVersion) -> Result<bool> {
        let flags = main.skip(size_of::<i64>())?.u32()?;
        read_lists(main, flags, version).map(|_| flags & HAS_INVALIDATIONS != 0)
    }

    /// The transaction, and the subtransactions that share its outcome.
    pub fn xids(&self) -> impl Iterator<Item = u32> {
        std::iter::once(self.xid)
            .chain(self.subtransactions.iter().copied().map(u32::from_le_bytes))
    }

    pub fn dropped(&self) -> impl Iterator<Item = RelationFile> {
        self.dropped.iter().flat_map(|bytes| Reader::new(bytes).relation_file())
    }
}
