//! Remembers how far each acceptor's disk has come, which exposes an old copy of it.
//!
//! A busy acceptor reports 20 times a second, and has one report a second stored in the catalog.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use silt_base::{Member, Result};

use crate::rows::{DiskWatermark, Rows};

pub struct Marks {
    rows: Rows,
    /// One entry for each disk that has reported to this process. Each only grows.
    heard: Mutex<BTreeMap<Member, u64>>,
}

impl Marks {
    pub fn new(rows: Rows) -> Self {
        Self { rows, heard: Mutex::default() }
    }

    /// Returns the highest sequence known before. The catalog is used only if `is_durable`.
    pub async fn raise(&self, member: Member, sequence: u64, is_durable: bool) -> Result<u64> {
        let heard = {
            let mut heard = self.heard.lock();
            let highest = heard.entry(member).or_default();
            std::mem::replace(highest, sequence.max(*highest))
        };
        if !is_durable {
            return Ok(heard);
        }
        let raise = self.rows.transact(|transaction| async move {
            let stored =
                transaction.get(&DiskWatermark::at(member)).await?.map_or(0, |row| row.sequence);
            if sequence > stored {
                transaction.put(&DiskWatermark { member, sequence });
            }
            Ok(stored.max(heard))
        });
        raise.await
    }
}
