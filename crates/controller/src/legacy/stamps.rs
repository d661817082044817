//! Records where the stamps of earlier releases' timelines begin. Until then only their first object
//! of dates shows that, and its loss would make stamped WAL pass for unstamped.

use futures::TryStreamExt;
use silt_base::Result;

use crate::Controller;
use crate::rows::{Key, Row, Timeline};

const TIMELINES_AT_ONCE: usize = 32;

pub async fn record_all(controller: &Controller) -> Result<()> {
    let timelines = controller.rows.scan(Key::<Timeline>::all());
    timelines.try_for_each_concurrent(TIMELINES_AT_ONCE, |it| record(controller, it)).await
}

async fn record(Controller { rows, history, .. }: &Controller, timeline: Timeline) -> Result<()> {
    if timeline.membership.is_none() || timeline.stamps_begin().is_some() {
        return Ok(());
    }
    let stored = history.log(&timeline).start_of_stored_dates(&history.search.objects).await?;
    let (Some(start), key) = (stored, &timeline.key()) else { return Ok(()) };
    let record = rows.transact(|transaction| async move {
        if let Some(row) = transaction.get(key).await?.filter(|row| row.stamped_from.is_none()) {
            transaction.put(&Timeline { stamped_from: Some(start), ..row });
        }
        Ok(())
    });
    record.await
}
