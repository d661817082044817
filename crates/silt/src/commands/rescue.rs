//! `silt rescue`.

use futures::{StreamExt, stream};
use silt_api::{Node, NodeRole, Stranded};
use silt_base::{Error, NodeName, Result};

use crate::context::Context;
use crate::output::{cell, table};

const RESCUES_AT_ONCE: usize = 16;

const WARNING: &str = "\
Nothing was changed. If a missing disk still exists, start its acceptor on it: then nothing is lost.
Otherwise run this again with --accept-loss. Each branch then goes on from KEPT THROUGH, and any
commits after that are lost. READERS BEYOND are forks and read-only URLs of a later LSN; they may
never be readable again.";

#[derive(clap::Args)]
#[command(after_help = "Example: silt rescue shop/main --accept-loss")]
pub struct Rescue {
    /// Only this tenant or branch [default: all]
    #[arg(value_name = "TENANT[/BRANCH]")]
    only: Option<String>,
    /// Give up the missing acceptors, and any commits that only they have
    #[arg(long)]
    accept_loss: bool,
    /// Silent nodes that you have made sure are off, and not only cut off
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', requires = "accept_loss")]
    switched_off: Vec<NodeName>,
}

impl Rescue {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client()?;
        let all = client.stranded_timelines(&self.prefix(client).await).await?;
        let (stranded, others): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| self.covers(it));
        let advice = self.advice_on(&others);
        let nodes = client.nodes().await.unwrap_or_default();
        // Those branches look as dead to their users, but need no rescue.
        let waits = nodes.iter().filter_map(|node| node.waiting.as_ref());
        let waits = String::from_iter(waits.map(|it| format!("\nSome branches wait: {it}.")));
        if stranded.is_empty() {
            return match advice {
                Some(advice) if self.accept_loss => {
                    Err(Error::conflict(format_args!("nothing was changed. {advice}")))
                }
                Some(advice) => context.output.show(&stranded, format!("{advice}.{waits}")),
                None => {
                    let text = format!("Nothing to rescue: no majority is missing.{waits}");
                    context.output.show(&stranded, text)
                }
            };
        }
        let advice = advice.map(|advice| format!("\n\n{advice}.")).unwrap_or_default();
        if !self.accept_loss {
            let text = format!("{}\n\n{WARNING}{advice}{waits}", listing(&stranded));
            return context.output.show(&stranded, text);
        }
        let switched_off = &[self.switched_off, ended_page_servers(context, &nodes)?].concat();
        let rescues = stream::iter(stranded).map(|timeline| async move {
            match client.rescue_without(&timeline, switched_off).await {
                Ok(done) => Ok(Stranded { kept_through: done.kept_through, ..timeline }),
                Err(error) => Err(error.context(format_args!("rescue {}", name(&timeline)))),
            }
        });
        let outcomes: Vec<_> = rescues.buffered(RESCUES_AT_ONCE).collect().await;
        let rescued = Vec::from_iter(outcomes.iter().flatten().cloned());
        let (done, tried) = (rescued.len(), outcomes.len());
        let text = format!("{}\n\nRescued {done} of {tried}.{advice}", listing(&rescued));
        context.output.show(&rescued, text)?;
        outcomes.into_iter().try_for_each(|outcome: Result<_, Error>| outcome.map(drop))
    }

    /// Narrows the search. A deleted tenant's timelines are found only by looking at all.
    async fn prefix(&self, client: &silt_api::Client) -> String {
        let Some(tenant) = self.only.as_ref().and_then(|only| only.split('/').next()) else {
            return String::new();
        };
        let client = client.showing_unconfirmed();
        client.tenant(tenant).await.map(|tenant| tenant.id.to_string()).unwrap_or_default()
    }

    /// A branch may need WAL that an ancestor has not uploaded, and that ancestor may have no name.
    fn advice_on(&self, others: &[Stranded]) -> Option<String> {
        let only = self.only.as_ref()?;
        let (tenant, _) = only.split_once('/')?;
        let count = others.iter().filter(|other| other.tenant == tenant).count();
        (count > 0).then(|| {
            format!(
                "Other timelines of {tenant} are stranded ({count}), and {only} may need their WAL: \
                 see `silt rescue {tenant}`"
            )
        })
    }

    fn covers(&self, timeline: &Stranded) -> bool {
        self.only.as_ref().is_none_or(|only| *only == timeline.tenant || *only == name(timeline))
    }
}

/// Those of a local cluster whose processes have ended. They hold nothing, so nobody need name them.
fn ended_page_servers(context: &Context, nodes: &[Node]) -> Result<Vec<NodeName>> {
    if context.is_remote() {
        return Ok(Vec::new());
    }
    let cluster = context.local()?;
    let has_ended =
        |node: &&Node| cluster.node(node.name).is_ok_and(|it| cluster.has_ended(it, &node.address));
    let servers = nodes.iter().filter(|node| node.role == NodeRole::Pageserver);
    Ok(servers.filter(has_ended).map(|node| node.name).collect())
}

fn name(timeline: &Stranded) -> String {
    match &timeline.branch {
        Some(branch) => format!("{}/{branch}", timeline.tenant),
        None => format!("{} (ended timeline {})", timeline.tenant, timeline.timeline),
    }
}

fn listing(stranded: &[Stranded]) -> String {
    let row = |timeline: &Stranded| {
        [
            name(timeline),
            timeline.kept_through.to_string(),
            cell(timeline.last_commit_at),
            timeline.readers_beyond.to_string(),
            timeline.missing.join(", "),
        ]
    };
    let headings = ["BRANCH", "KEPT THROUGH", "LAST COMMIT KEPT", "READERS BEYOND", "MISSING"];
    let tails =
        stranded.iter().filter_map(|it| Some(format!("\n\n{}: {}.", name(it), it.tail.as_ref()?)));
    table(headings, stranded.iter().map(row)) + &String::from_iter(tails)
}
