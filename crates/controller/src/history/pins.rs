//! Adds pins with the timelines that hold them, and queues what their release makes possible.

use std::time::Duration;

use silt_api::Timestamp;
use silt_base::{Result, TenantId};

use super::Point;
use crate::rows::{Holder, Pin, Row, Timeline, TimelineRef, Transaction, Work};

/// Releases within this time of each other cause one piece of work.
const RELEASES_GATHERED_FOR: Duration = Duration::from_secs(2);

/// Makes a timeline that starts at `point`, which `transaction` has found to be kept.
///
/// The parent's row is read but not written, so forks of one parent do not conflict with each
/// other, and each conflicts with a rise of its horizon.
pub fn add_fork(transaction: &Transaction, point: &Point) -> Timeline {
    let child = point.timeline.child(point.position);
    put_fork(transaction, point, &child);
    child
}

/// Like [`add_fork`], for a `child` of `point` that has been planned already.
pub fn put_fork(transaction: &Transaction, point: &Point, child: &Timeline) {
    assert_eq!((child.parent, child.start), (Some(point.timeline.id), point.position));
    transaction.put(child);
    transaction.put(&point.pin(Holder(child.id.0)));
}

pub async fn release_pin(transaction: &Transaction, tenant: TenantId, pin: Pin) -> Result<()> {
    transaction.delete(pin.key());
    let pinned = TimelineRef { tenant, id: pin.timeline };
    let timeline = transaction.get(&Timeline::at(pinned)).await?;
    if timeline.is_some_and(|timeline| timeline.is_ended || pin.position < timeline.horizon) {
        transaction.put(&Work::Reclaim(pinned).within(RELEASES_GATHERED_FOR, Timestamp::now()));
    }
    Ok(())
}
