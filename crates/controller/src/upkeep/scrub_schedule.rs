//! Scrubs every tenant once in each period, one at a time.
//!
//! Tenants' ids are random, so a pass that goes through them at a steady pace is evenly spread. One
//! row says how far it has come, and the next leader goes on from there.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{ImageId, Result};

use super::{LONG_CALL, Scrubber, within};
use crate::cluster::Nodes;
use crate::metrics::METRICS;
use crate::rows::{Damage, Key, ScrubPass, Timeline};

const TICK_MIN: Duration = Duration::from_millis(100);
const TICK_MAX: Duration = Duration::from_secs(15);
/// A new cluster's first pass begins after this part of a period.
const FIRST_PASS_DIVISOR: u32 = 7;
/// A tenant whose scrub keeps failing is left for the next pass.
const ATTEMPTS_MAX: u32 = 20;
const DAMAGED_COUNTED_MAX: usize = 1000;

pub struct ScrubSchedule {
    pub scrubber: Arc<Scrubber>,
    pub nodes: Arc<Nodes>,
    pub period: Duration,
}

#[derive(Default)]
struct Memory {
    failures: u32,
    /// The images that were found intact in this pass. Most tenants share one.
    intact: HashMap<ImageId, Timestamp>,
}

impl ScrubSchedule {
    pub async fn run(&self) {
        let mut memory = Memory::default();
        loop {
            tokio::time::sleep((self.period / 8).clamp(TICK_MIN, TICK_MAX)).await;
            let page =
                self.scrubber.rows.page(&Key::<Damage>::all(), None, DAMAGED_COUNTED_MAX).await;
            page.iter().for_each(|damaged| _ = METRICS.tenants_damaged.set(damaged.len() as i64));
            while self.nodes.is_leader() {
                match self.step(&mut memory).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => tracing::warn!(%error, "a scrub failed"),
                }
                break;
            }
        }
    }

    /// Scrubs the next tenant if that is due, and says whether it was.
    async fn step(&self, memory: &mut Memory) -> Result<bool> {
        let (rows, now) = (&self.scrubber.rows, Timestamp::now());
        let store = |began, after| async move {
            rows.write(|transaction| transaction.put(&ScrubPass { began, after })).await
        };
        let Some(ScrubPass { began, after }) = rows.get(&Key::all()).await? else {
            return store(now + self.period / FIRST_PASS_DIVISOR, None).await.map(|()| false);
        };
        let past = after.map(|tenant| Timeline::named(&format!("{tenant}/~")));
        let Some(Timeline { tenant, .. }) = rows.page(&Key::all(), past.as_ref(), 1).await?.pop()
        else {
            if now >= began + self.period {
                store(now, None).await?;
            }
            return Ok(false);
        };
        if now < began + self.period.mul_f64(tenant.id.0 as f64 / u128::MAX as f64) {
            return Ok(false);
        }
        memory.intact.retain(|_, pass| *pass == began);
        let with_image = !memory.intact.contains_key(&tenant.image);
        match within(LONG_CALL, self.scrubber.scrub(&tenant, with_image)).await {
            Ok(found) if found.problems.is_empty() => _ = memory.intact.insert(tenant.image, began),
            Ok(found) => {
                let (first, count) = (&found.problems[0], found.problems.len());
                tracing::error!(
                    tenant = tenant.name,
                    count,
                    first,
                    "a scrub cannot repair all damage"
                );
            }
            Err(error) if memory.failures < ATTEMPTS_MAX => {
                memory.failures += 1;
                return Err(error.context(&tenant.name));
            }
            Err(error) => tracing::error!(tenant = tenant.name, %error, "skipping a scrub"),
        }
        memory.failures = 0;
        store(began, Some(tenant.id)).await.map(|()| true)
    }
}
