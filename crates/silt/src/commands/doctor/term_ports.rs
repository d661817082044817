//! `silt doctor T/B`: whether this machine reaches the term ports, as a run's forwarder must.

use serde_json::json;
use silt_base::{Error, Result};
use silt_forwarder::{Fork, Route};

use super::Check;
use crate::commands::arguments::BranchPath;
use crate::commands::run::fork_for_a_run;
use crate::context::Context;
use crate::interruption::unless_interrupted;

/// Uses a fork, since CI's token may open nothing else.
pub async fn check(context: &Context, BranchPath { tenant, branch }: BranchPath) -> Result<()> {
    let (client, request) = (context.client()?, fork_for_a_run(branch));
    let fork = Fork::begin(&client, &tenant, &request, Route::Forwarded).await?;
    let forwarder = fork.forwarder.expect("the route has one");
    let outcome = unless_interrupted(async {
        fork.confirmation.await?;
        Ok(forwarder.check_term_ports().await)
    });
    let outcome = outcome.await;
    client.delete_branch(&tenant, &request.name).await?;
    let fix = "let this machine reach each acceptor's port over UDP, and upgrade every node";
    let check = Check::new("term ports", outcome?, fix);
    context.output.show(&json!({ "checks": [&check] }), check.line())?;
    let slow = || Error::invalid("from this machine, each statement takes a second round trip");
    check.ok.then_some(()).ok_or_else(slow)
}
