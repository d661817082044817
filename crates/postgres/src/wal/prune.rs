//! The Heap2 records that prune, vacuum and freeze a page. Their formats change the most between
//! versions, so this reads each into one [`Prune`], for replay and for the free-space map.

use silt_base::{Error, Result};

use super::operation::{heap, heap2};
use super::record::Record;
use crate::reader::{Reader, known_flags};
use crate::version::Pruning;

/// `snapshotConflictHorizon`, which only a standby's queries care about.
const HORIZON_BYTES: usize = 4;
const OFFSET_BYTES: usize = 2;
/// The size of `xl_heap_freeze_tuple`, of `xl_heap_freeze_plan` and of `xlhp_freeze_plan`.
const FREEZE_BYTES: usize = 12;

// `xl_heap_prune.flags`, from 17 on.
const XLHP_CLEANUP_LOCK: u8 = 1 << 2;
const XLHP_HAS_FREEZE_PLANS: u8 = 1 << 4;
const XLHP_HAS_REDIRECTIONS: u8 = 1 << 5;
const XLHP_HAS_DEAD_ITEMS: u8 = 1 << 6;
const XLHP_HAS_NOW_UNUSED_ITEMS: u8 = 1 << 7;
/// With `XLHP_IS_CATALOG_REL` and `XLHP_HAS_CONFLICT_HORIZON`.
const XLHP_KNOWN: u8 = 0xFE;

// `frzflags`.
const XLH_FREEZE_XVAC: u8 = 0x02;
const XLH_INVALID_XVAC: u8 = 0x04;
const FROZEN_XID: u32 = 2;

/// What one record does to its page. Each list is of `OffsetNumber`s.
#[derive(Default)]
pub struct Prune<'a> {
    /// Whether it moves the remaining tuples together, which takes a cleanup lock.
    pub defragments: bool,
    /// Pairs of a line pointer and its target.
    pub redirected: &'a [u8],
    pub now_dead: &'a [u8],
    pub now_unused: &'a [u8],
    /// Applied after the others.
    pub freezes: Vec<Freeze<'a>>,
}

/// The new header fields of some tuples.
pub struct Freeze<'a> {
    pub offsets: &'a [u8],
    pub xmax: u32,
    pub t_infomask2: u16,
    pub t_infomask: u16,
    /// Only tuples that a `VACUUM FULL` from before PostgreSQL 9.0 moved have this field.
    pub t_xvac: Option<u32>,
}

impl<'a> Prune<'a> {
    /// `data` is that of block 0, which a record leaves out if it has the page's image.
    pub fn decode(record: &Record<'a>, mut data: Reader<'a>) -> Result<Self> {
        let (main, mut prune) = (&mut Reader::new(record.main), Self::default());
        match (record.version.pruning, record.operation & heap::MASK) {
            (Pruning::Combined, _) => prune = Self::decode_combined(main, &mut data)?,
            // `xl_heap_prune`, before 17.
            (_, heap2::PRUNE) => {
                let (nredirected, ndead) = (main.skip(HORIZON_BYTES)?.u16()?, main.u16()?);
                prune.defragments = true;
                prune.redirected = offsets(&mut data, 2 * usize::from(nredirected))?;
                prune.now_dead = offsets(&mut data, ndead)?;
                let nunused = data.rest().len() / OFFSET_BYTES;
                prune.now_unused = offsets(&mut data, nunused)?;
            }
            // `xl_heap_vacuum`.
            (_, heap2::VACUUM) => prune.now_unused = offsets(&mut data, main.u16()?)?,
            // `xl_heap_freeze_page`.
            (Pruning::FreezeByTuple, _) => {
                let ntuples = main.skip(HORIZON_BYTES)?.u16()?;
                let freezes = (0..ntuples).map(|_| Freeze::of_tuple(&mut data));
                prune.freezes = freezes.collect::<Result<_>>()?;
            }
            (Pruning::FreezeByPlan, _) => {
                let nplans = usize::from(main.skip(HORIZON_BYTES)?.u16()?);
                prune.freezes = Freeze::of_plans(data.take(nplans * FREEZE_BYTES)?, &mut data)?;
            }
        }
        match data.is_empty() {
            true => Ok(prune),
            false => Err(Error::damaged("it has more data than it counts")),
        }
    }

    /// `xl_heap_prune` from 17 on. Its data is an `xlhp_freeze_plans` and three `xlhp_prune_items`,
    /// each only if its flag is set, and then the offsets of the tuples to freeze.
    fn decode_combined(main: &mut Reader, data: &mut Reader<'a>) -> Result<Self> {
        let (_reason, flags) = (main.u8()?, known_flags(main.u8()?, XLHP_KNOWN)?);
        let mut plans: &[u8] = &[];
        if flags & XLHP_HAS_FREEZE_PLANS != 0 {
            let nplans = usize::from(data.u16()?);
            plans = data.skip(2)?.take(nplans * FREEZE_BYTES)?;
        }
        let mut items = |flag: u8, offsets_per_target: usize| {
            let ntargets = if flags & flag != 0 { data.u16()? } else { 0 };
            offsets(data, usize::from(ntargets) * offsets_per_target)
        };
        let redirected = items(XLHP_HAS_REDIRECTIONS, 2)?;
        let (now_dead, now_unused) =
            (items(XLHP_HAS_DEAD_ITEMS, 1)?, items(XLHP_HAS_NOW_UNUSED_ITEMS, 1)?);

        let has_cleanup_lock = flags & XLHP_CLEANUP_LOCK != 0;
        let kills = !(redirected.is_empty() && now_dead.is_empty());
        if kills && !has_cleanup_lock {
            return Err(Error::damaged("it removes tuples without a cleanup lock"));
        }
        let defragments = has_cleanup_lock && (kills || !now_unused.is_empty());
        let freezes = Freeze::of_plans(plans, data)?;
        Ok(Self { defragments, redirected, now_dead, now_unused, freezes })
    }
}

impl<'a> Freeze<'a> {
    /// `xl_heap_freeze_tuple`.
    fn of_tuple(data: &mut Reader<'a>) -> Result<Self> {
        let (xmax, offsets) = (data.u32()?, data.take(OFFSET_BYTES)?);
        Self::with_masks(xmax, offsets, data)
    }

    /// An array of `xl_heap_freeze_plan`, each of which takes the next `ntuples` of `all_offsets`.
    fn of_plans(plans: &[u8], all_offsets: &mut Reader<'a>) -> Result<Vec<Self>> {
        let read = |plan| {
            let plan = &mut Reader::new(plan);
            let freeze = Self::with_masks(plan.u32()?, &[], plan)?;
            Ok(Self { offsets: offsets(all_offsets, plan.u16()?)?, ..freeze })
        };
        plans.chunks(FREEZE_BYTES).map(read).collect()
    }

    /// Reads `t_infomask2`, `t_infomask`, `frzflags` and a byte of padding.
    fn with_masks(xmax: u32, offsets: &'a [u8], fields: &mut Reader) -> Result<Self> {
        let (t_infomask2, t_infomask) = (fields.u16()?, fields.u16()?);
        let [frzflags, _padding] = fields.array()?;
        let t_xvac = match known_flags(frzflags, XLH_FREEZE_XVAC | XLH_INVALID_XVAC)? {
            0 => None,
            XLH_FREEZE_XVAC => Some(FROZEN_XID),
            _ => Some(0),
        };
        Ok(Self { offsets, xmax, t_infomask2, t_infomask, t_xvac })
    }
}

/// How many line pointers the record frees, if it is a vacuum's.
pub fn freed_by_vacuum(record: &Record) -> Result<u16> {
    match (record.version.pruning, record.operation & heap::MASK) {
        (_, heap2::PRUNE) => Ok(0),
        // A table without indexes is vacuumed in the first pass, so both passes count.
        (Pruning::Combined, _) => match record.block(0).filter(|block| !block.data.is_empty()) {
            Some(block) => {
                let prune = Prune::decode(record, Reader::new(block.data))?;
                Ok((prune.now_unused.len() / OFFSET_BYTES) as u16)
            }
            None => Ok(0),
        },
        (_, heap2::VACUUM) => Reader::new(record.main).u16(),
        _ => Ok(0),
    }
}

fn offsets<'a>(data: &mut Reader<'a>, count: impl Into<usize>) -> Result<&'a [u8]> {
    data.take(count.into() * OFFSET_BYTES)
}
