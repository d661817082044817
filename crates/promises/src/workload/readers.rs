//! The clients that only read, one statement at a time.
//!
//! A writer's requests have several statements, so its compute confirms them. The replies to these
//! are the ones that a forwarder confirms by itself.

use silt_base::Result;

use super::Client;
use super::forwarders::Route;
use super::session::{COMPUTE_ID, Reach, Session, field};
use crate::record::{Operation, Source, now};

const RECONNECT_PAUSE_MS: u64 = 200;
/// Well below the 100 ms after which a backend stops leaving its rounds to a forwarder.
const READ_PAUSE_MS: u64 = 25;

impl Client {
    pub async fn read_main(mut self, route: Route) {
        while self.rest(RECONNECT_PAUSE_MS).await {
            let _ = self.read_until_failure(route).await;
        }
    }

    /// Clings to its session, so that a deposed compute goes on being asked.
    async fn read_until_failure(&mut self, route: Route) -> Result<()> {
        let (world, main) = (self.world.clone(), self.tenant().main.clone());
        let connect = async {
            let session = Session::connect_by(route, &world, &main.url).await?;
            let compute = field(&session.rows(COMPUTE_ID).await?, 0, 0)?;
            Ok((session, compute))
        };
        let (session, compute) = world.attempt("connect", connect).await?;
        let statistics = || session.forwarder.as_ref().map(|it| it.statistics());
        let (start, before, source) = (now(), statistics(), Source::Writer(compute));
        while self.rest(READ_PAUSE_MS).await
            && session.audit(&world, main.id, source, Reach::Lanes).await.is_ok()
        {}
        if let Some((before, after)) = before.zip(statistics()) {
            let by_term_ports = after.term_ports.count - before.term_ports.count;
            let by_fallback = after.fallbacks.count - before.fallbacks.count;
            world.record(start, Operation::Forwarder { by_term_ports, by_fallback });
        }
        Ok(())
    }
}
