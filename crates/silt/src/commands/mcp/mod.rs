//! `silt mcp`: the Model Context Protocol, on standard input and output.
//!
//! Each tool is a client of the HTTP API or of a branch's URL, so the token alone decides what an
//! agent may do.

mod sql;

use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::{CallToolResult, ContentBlock, Implementation, ServerCapabilities, ServerConfig};
use rmcp::schemars::{self, JsonSchema};
use rmcp::{RoleServer, ServerHandler, ServiceExt, tool, tool_handler, tool_router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use silt_api::{At, Client, CreateBranch, ListQuery, UrlQuery};
use silt_base::{Error, Result};

use self::sql::{REPLY_BYTES_MAX, Session};
use super::arguments::BranchPath;
use super::logs;
use crate::context::Context;

const INSTRUCTIONS: &str = "Silt is Postgres with instant copy-on-write branches, named \
    TENANT/BRANCH. To try a migration or any other change: fork, run_sql on the fork, read its \
    report, and delete it. A fork has all its parent's data and cannot affect its parent.";
const FORK_LABEL: &str = "silt mcp";
const FORK_TTL_SECONDS: u64 = 24 * 3600;
const LIST_LENGTH: u32 = 100;

#[derive(clap::Args)]
#[command(after_help = "The agent can do what SILT_TOKEN can. To keep it to one branch, give it \
                        the token of\n`silt token create --tenant shop --branch agent-1`.")]
pub struct Mcp {}

impl Mcp {
    pub async fn run(self, context: &Context) -> Result<()> {
        let server = Server { context: context.clone() };
        let service = server.serve(rmcp::transport::stdio()).await.map_err(Error::invalid)?;
        service.waiting().await.map(drop).map_err(Error::internal)
    }
}

struct Server {
    context: Context,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ListBranches {
    tenant: String,
    /// Only the names that start with this.
    prefix: Option<String>,
    /// The `next` of the previous reply.
    after: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Fork {
    /// The parent, as TENANT/BRANCH, such as shop/main.
    from: String,
    /// The fork's name within the tenant. One is made up unless given.
    name: Option<String>,
    /// A past LSN like 0/16B3748, or a time like 2027-01-04T10:00:00Z. The present unless given.
    at: Option<String>,
    /// The fork is deleted after this long: a day unless given.
    ttl_seconds: Option<u64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct RunSql {
    /// TENANT/BRANCH.
    branch: String,
    /// One statement or several. They run as one transaction, unless they begin and end their own.
    sql: String,
    /// Reads a past LSN or time, in which nothing can be changed.
    at: Option<String>,
    /// Another of the branch's databases.
    database: Option<String>,
    /// The SQL is cancelled after this long: 60 unless given.
    timeout_seconds: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct OneBranch {
    /// TENANT/BRANCH.
    branch: String,
}

#[tool_router]
impl Server {
    /// Lists a tenant's branches, with their parents.
    #[tool(annotations(read_only_hint = true))]
    async fn list_branches(&self, Parameters(call): Parameters<ListBranches>) -> CallToolResult {
        let page = ListQuery { prefix: call.prefix, after: call.after, limit: Some(LIST_LENGTH) };
        self.reply(async |client| {
            silt_api::check_tenant_name(&call.tenant)?;
            client.list_branches(&call.tenant, &page).await
        })
        .await
    }

    /// Makes a private copy of a branch in milliseconds, and returns its name and its Postgres URL.
    #[tool(annotations(destructive_hint = false))]
    async fn fork(&self, Parameters(call): Parameters<Fork>) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch: parent } = call.from.parse()?;
            let name = call.name.unwrap_or_else(|| format!("agent-{:08x}", rand::random::<u32>()));
            let name = name.strip_prefix(&format!("{tenant}/")).unwrap_or(&name);
            let request = CreateBranch {
                at: moment(call.at)?,
                ttl_seconds: Some(call.ttl_seconds.unwrap_or(FORK_TTL_SECONDS)),
                label: Some(FORK_LABEL.to_owned()),
                start: true,
                ..CreateBranch::fork(name, parent)
            };
            let fork = client.create_branch(&tenant, &request).await?;
            let empty_tables = fork.empty_unlogged_tables;
            let (branch, lsn) = (format!("{tenant}/{name}"), fork.forked_at);
            Ok(json!({ "branch": branch, "url": fork.url, "lsn": lsn, "expires_at": fork.expires_at, "empty_unlogged_tables": empty_tables }))
        })
        .await
    }

    /// Runs SQL on a branch in a new session, and returns each statement's rows as text. Changes are
    /// committed. Rows beyond 1,000 or 100 kB are counted, but not returned. They are still read, so
    /// give a query of a large table a LIMIT.
    #[tool(annotations(destructive_hint = true))]
    async fn run_sql(
        &self,
        Parameters(call): Parameters<RunSql>,
        request: rmcp::service::RequestContext<RoleServer>,
    ) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch } = call.branch.parse()?;
            let which = UrlQuery { at: moment(call.at)?, ..UrlQuery::default() };
            let url = client.url(&tenant, &branch, which).await?.url;
            let session = Session::connect(&url, call.database.as_deref()).await?;
            session.run(&call.sql, call.timeout_seconds, request.ct.cancelled()).await
        })
        .await
    }

    /// Says, in Markdown, what was done to a fork: its schema's changes, the rows that changed in each
    /// table, the tables that were rewritten or locked, and the slowest statements.
    #[tool(annotations(read_only_hint = true))]
    async fn report(&self, Parameters(call): Parameters<OneBranch>) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch } = call.branch.parse()?;
            let report = client.report(&tenant, &branch).await?.to_markdown();
            let shown = &report[..report.floor_char_boundary(REPLY_BYTES_MAX)];
            Ok(json!({ "report": shown, "truncated": shown != report }))
        })
        .await
    }

    /// Gives the end of a branch's Postgres log, without waking the branch.
    #[tool(annotations(read_only_hint = true))]
    async fn logs(&self, Parameters(call): Parameters<OneBranch>) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch } = call.branch.parse()?;
            let log = client.server_log(&tenant, &branch).await?;
            let text = logs::to_text(&log.lines);
            let shown =
                &text[text.ceil_char_boundary(text.len().saturating_sub(REPLY_BYTES_MAX))..];
            Ok(json!({ "log": shown, "truncated": shown != text || log.is_partial }))
        })
        .await
    }

    /// Discards all of a fork's changes: it becomes a new copy of its parent, under the same URL.
    #[tool(annotations(destructive_hint = true))]
    async fn reset(&self, Parameters(call): Parameters<OneBranch>) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch } = call.branch.parse()?;
            let reset = client.reset_branch(&tenant, &branch).await?;
            Ok(json!({ "branch": call.branch, "lsn": reset.forked_at }))
        })
        .await
    }

    /// Deletes a branch. A protected one, such as main, is refused.
    #[tool(annotations(destructive_hint = true))]
    async fn delete(&self, Parameters(call): Parameters<OneBranch>) -> CallToolResult {
        self.reply(async |client| {
            let BranchPath { tenant, branch } = call.branch.parse()?;
            client.remove_branch(&tenant, &branch, false).await
        })
        .await
    }

    /// A failure is the tool's result and no error of the protocol, so that the model reads it.
    async fn reply<T: Serialize>(
        &self,
        work: impl AsyncFnOnce(Client) -> Result<T>,
    ) -> CallToolResult {
        // A client for each call, since an editor starts this server before the cluster may be up.
        let outcome = async { work(self.context.client()?).await }.await;
        match outcome {
            Ok(value) => CallToolResult::structured(json!(value)),
            Err(error) => CallToolResult::error(vec![ContentBlock::text(error.to_string())]),
        }
    }
}

#[tool_handler]
impl ServerHandler for Server {
    fn get_info(&self) -> ServerConfig {
        ServerConfig::new(ServerCapabilities::builder().enable_tools().build())
            .with_server_info(Implementation::new("silt", env!("CARGO_PKG_VERSION")))
            .with_instructions(INSTRUCTIONS)
    }
}

fn moment(text: Option<String>) -> Result<Option<At>> {
    text.as_deref().map(str::parse).transpose()
}
