//! Gives forwarders their passes, and asks a quorum for one that cannot reach the term ports.

use silt_base::{ComputeId, Error, NodeName, Result};
use silt_wire::protocol::compute::{Admission, SessionName};
use silt_wire::term_port::Pass;

use super::roster::Entry;
use crate::session::{Session, over};

/// Names a session that has just been admitted. One that gets no pass now can ask for it later.
pub fn admit(
    entry: &Entry,
    (host, id): (NodeName, ComputeId),
    session: &mut Session,
    wants_pass: bool,
) -> Option<Admission> {
    let compute = entry.compute()?;
    let pass = wants_pass.then(|| compute.wal.pass()).flatten();
    let (secret, number) = (compute.sessions.forwarded.secret, session.mark_forwarded());
    compute.sessions.forwarded.set_holds(number, pass.is_some());
    Some(Admission { name: SessionName { host, compute: id, secret, number }, pass })
}

/// See `confirm_session` in [`silt_wire::protocol::compute`].
pub async fn confirm(entry: &Entry, name: &SessionName, takes_holds: bool) -> Result<Option<Pass>> {
    let compute = entry.compute().filter(|it| it.sessions.forwarded.secret == name.secret);
    let compute = compute.ok_or_else(|| Error::not_found("the compute has had no such session"))?;
    let forwarded = &compute.sessions.forwarded;
    forwarded.set_holds(name.number, takes_holds);
    let round = async {
        let _turn = forwarded.rounds.acquire().await;
        compute.wal.confirm().await.map_err(over)
    };
    tokio::select! {
        biased;
        confirmed = round => confirmed.map(|()| compute.wal.pass()),
        outage = compute.wal.role().outage(compute.options.connect_patience) => {
            Err(Error::unavailable(outage))
        }
    }
}
