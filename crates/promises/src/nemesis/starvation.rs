//! Notices when this machine runs short of processors, which pauses any nodes unasked.

use std::sync::Weak;
use std::time::Duration;

use crate::record::{Fault, FaultKind, Recorder, Span, micros, now};

const PROBE_PAUSE: Duration = Duration::from_millis(20);
/// A call takes about ten wake-ups. If each is this late, its node counts as down.
const LATENESS_MIN: Duration = Duration::from_millis(200);

/// Records each wake-up of this thread that comes late, for as long as `recorder` is in use.
pub fn record_starvation(recorder: &Weak<Recorder>) {
    while let Some(recorder) = recorder.upgrade() {
        let due = now() + micros(PROBE_PAUSE);
        std::thread::sleep(PROBE_PAUSE);
        if now() >= due + micros(LATENESS_MIN) {
            let (span, kind) = (Span::since(due), FaultKind::Starvation);
            recorder.append(&Fault { span, kind, nodes: Vec::new() });
        }
    }
}
