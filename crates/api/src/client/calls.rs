//! One method for each operation of the API.

use std::time::Duration;

use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_base::{Error, Lsn, NodeName, Result};

use super::{Client, LONG_ATTEMPT_TIMEOUT};
use crate::types::*;

/// About as long as an operator takes from checking a disk to vouching for it.
const START_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

fn nothing(request: RequestBuilder) -> RequestBuilder {
    request
}

fn patiently(request: RequestBuilder) -> RequestBuilder {
    request.timeout(LONG_ATTEMPT_TIMEOUT)
}

fn json(body: &impl Serialize) -> impl Fn(RequestBuilder) -> RequestBuilder {
    move |request| request.json(body)
}

fn query(query: &impl Serialize) -> impl Fn(RequestBuilder) -> RequestBuilder {
    move |request| request.query(query)
}

/// Nodes and tokens.
impl Client {
    pub async fn nodes(&self) -> Result<Vec<Node>> {
        self.call(Method::GET, &["nodes"], nothing).await.map(|reply: Nodes| reply.nodes)
    }

    pub async fn authority(&self, tenant: &str) -> Result<Authority> {
        self.call(Method::GET, &["tenants", tenant, "authority"], nothing).await
    }

    /// Starts to empty a node. It is empty once [`Client::nodes`] shows it as drained.
    pub async fn drain_node(&self, node: &str) -> Result<Node> {
        self.call(Method::POST, &["nodes", node, "drain"], nothing).await
    }

    /// Lets a draining or drained node take work again.
    pub async fn resume_node(&self, node: &str) -> Result<Node> {
        self.call(Method::POST, &["nodes", node, "resume"], nothing).await
    }

    /// Says that an acceptor's disk is no old copy, so that it counts without hearing its peers.
    ///
    /// The word is about one `start`, by default the present one. The request for that is neither
    /// repeated nor awaited for long, since a later start may be on an old copy.
    pub async fn vouch_for_node(&self, node: &str, start: Option<String>) -> Result<Node> {
        let start = match start {
            None => {
                let once = self.retrying_for(Duration::ZERO);
                let nodes = tokio::time::timeout(START_LOOKUP_TIMEOUT, once.nodes()).await;
                let nodes = nodes.map_err(|_| Error::unavailable("no controller answers"))??;
                let listed = nodes.into_iter().find(|it| it.name.as_str() == node);
                let unknown = || Error::not_found(format_args!("there is no acceptor {node}"));
                listed.ok_or_else(unknown)?.start
            }
            named => named,
        };
        self.call(Method::POST, &["nodes", node, "vouch"], json(&Vouch { start })).await
    }

    /// Says that the run `boot` of a compute host has ended, so that no request waits for it.
    pub async fn declare_off(&self, node: &str, boot: &str) -> Result<()> {
        let request = DeclareOff { boot: boot.to_owned() };
        self.call(Method::POST, &["nodes", node, "declare-off"], json(&request))
            .await
            .map(|Done {}| ())
    }

    /// Forgets a node that is switched off and holds nothing.
    pub async fn remove_node(&self, node: &str) -> Result<()> {
        self.delete(&["nodes", node]).await
    }

    pub async fn upgrade(&self) -> Result<Upgrade> {
        self.call(Method::GET, &["upgrade"], nothing).await
    }

    /// Raises the cluster version, which cannot be undone.
    pub async fn finish_upgrade(&self, cluster_version: u32) -> Result<()> {
        let request = FinishUpgrade { cluster_version };
        self.call(Method::POST, &["upgrade", "finish"], json(&request)).await.map(|Done {}| ())
    }

    /// Lets the old catalog that took the place of `lost_edition` free space.
    pub async fn release_deletions(&self, lost_edition: u64) -> Result<()> {
        let request = ReleaseDeletions { lost_edition };
        self.call(Method::POST, &["catalog", "release"], json(&request)).await.map(|Done {}| ())
    }

    pub async fn create_token(&self, request: &CreateToken) -> Result<Token> {
        if request.from.is_none() {
            return self.call(Method::POST, &["tokens"], json(request)).await;
        }
        self.for_slow_work().call(Method::POST, &["tokens"], |it| patiently(it).json(request)).await
    }

    pub async fn tokens(&self) -> Result<Vec<Token>> {
        self.every_page(&["tokens"], "").await
    }

    pub async fn revoke_token(&self, id: &str) -> Result<()> {
        self.delete(&["tokens", id]).await
    }
}

/// Tenants.
impl Client {
    pub async fn create_tenant(&self, request: &CreateTenant) -> Result<Tenant> {
        // It may wait for `initdb`.
        self.for_slow_work().call(Method::POST, &["tenants"], json(request)).await
    }

    pub async fn tenant(&self, tenant: &str) -> Result<Tenant> {
        self.call(Method::GET, &["tenants", tenant], nothing).await
    }

    pub async fn list_tenants(&self, page: &ListQuery) -> Result<List<Tenant>> {
        self.call(Method::GET, &["tenants"], query(page)).await
    }

    /// Every tenant whose name starts with `prefix`.
    pub async fn all_tenants(&self, prefix: &str) -> Result<Vec<Tenant>> {
        self.every_page(&["tenants"], prefix).await
    }

    pub async fn update_tenant(&self, tenant: &str, request: &UpdateTenant) -> Result<Tenant> {
        self.call(Method::PATCH, &["tenants", tenant], json(request)).await
    }

    /// Removes the name at once. The space returns once it can no longer be undeleted.
    pub async fn delete_tenant(&self, tenant: &str) -> Result<()> {
        self.delete(&["tenants", tenant]).await
    }

    pub async fn storage(&self, tenant: &str) -> Result<Storage> {
        self.call(Method::GET, &["tenants", tenant, "storage"], patiently).await
    }

    pub async fn residency(&self, tenant: &str) -> Result<Residency> {
        self.call(Method::GET, &["tenants", tenant, "residency"], nothing).await
    }

    /// Has page servers begin to download a branch, and keep it on their disks.
    pub async fn warm(&self, tenant: &str, branch: &str) -> Result<Residency> {
        self.call(Method::POST, &["tenants", tenant, "branches", branch, "warm"], patiently).await
    }

    /// Has every page server drop the tenant from its memory and caches. Nothing is lost.
    pub async fn evict(&self, tenant: &str) -> Result<()> {
        self.call(Method::POST, &["tenants", tenant, "evict"], nothing).await.map(|Done {}| ())
    }

    pub async fn scrub(&self, tenant: &str) -> Result<Scrub> {
        self.call(Method::POST, &["tenants", tenant, "scrub"], patiently).await
    }
}

/// Branches.
impl Client {
    pub async fn create_branch(&self, tenant: &str, request: &CreateBranch) -> Result<Branch> {
        self.call(Method::POST, &["tenants", tenant, "branches"], json(request)).await
    }

    pub async fn branch(&self, tenant: &str, branch: &str) -> Result<Branch> {
        self.call(Method::GET, &["tenants", tenant, "branches", branch], nothing).await
    }

    pub async fn list_branches(&self, tenant: &str, page: &ListQuery) -> Result<List<Branch>> {
        self.call(Method::GET, &["tenants", tenant, "branches"], query(page)).await
    }

    /// Every branch of the tenant whose name starts with `prefix`.
    pub async fn all_branches(&self, tenant: &str, prefix: &str) -> Result<Vec<Branch>> {
        self.every_page(&["tenants", tenant, "branches"], prefix).await
    }

    pub async fn update_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &UpdateBranch,
    ) -> Result<Branch> {
        self.call(Method::PATCH, &["tenants", tenant, "branches", branch], json(request)).await
    }

    pub async fn delete_branch(&self, tenant: &str, branch: &str) -> Result<()> {
        self.delete(&["tenants", tenant, "branches", branch]).await
    }

    /// Replaces the branch by a new fork of its parent's head.
    pub async fn reset_branch(&self, tenant: &str, branch: &str) -> Result<Branch> {
        self.call(Method::POST, &["tenants", tenant, "branches", branch, "reset"], nothing).await
    }

    pub async fn create_empty_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &CreateEmptyBranch,
    ) -> Result<Branch> {
        let path = ["tenants", tenant, "branches", branch, "create-empty"];
        self.call(Method::POST, &path, json(request)).await
    }

    /// Replaces the branch by a new fork of another's head.
    pub async fn replace_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &ReplaceBranch,
        condition: ReplaceQuery,
    ) -> Result<Branch> {
        let path = ["tenants", tenant, "branches", branch, "replace"];
        self.call(Method::POST, &path, |call| call.query(&condition).json(request)).await
    }

    pub async fn rotate_password(&self, tenant: &str, branch: &str) -> Result<Branch> {
        let path = ["tenants", tenant, "branches", branch, "rotate-password"];
        self.call(Method::POST, &path, nothing).await
    }

    pub async fn record_sanitized(
        &self,
        tenant: &str,
        branch: &str,
        done: &SanitizedBranch,
    ) -> Result<Done> {
        let path = ["tenants", tenant, "branches", branch, "sanitized"];
        self.call(Method::POST, &path, json(done)).await
    }

    pub async fn restore_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &RestoreBranch,
    ) -> Result<Restored> {
        let path = ["tenants", tenant, "branches", branch, "restore"];
        self.call(Method::POST, &path, json(request)).await
    }

    pub async fn url(&self, tenant: &str, branch: &str, which: UrlQuery) -> Result<BranchUrl> {
        self.call(Method::GET, &["tenants", tenant, "branches", branch, "url"], query(&which)).await
    }

    /// The last saved position.
    pub async fn lsn(&self, tenant: &str, branch: &str) -> Result<Lsn> {
        self.resolve(tenant, branch, None).await
    }

    /// The position that a fork at `at` would have.
    pub async fn resolve(&self, tenant: &str, branch: &str, at: Option<At>) -> Result<Lsn> {
        let path = ["tenants", tenant, "branches", branch, "lsn"];
        let position: Position = self.call(Method::GET, &path, query(&AtQuery { at })).await?;
        Ok(position.lsn)
    }
}

/// Protection, undeleting and the audit log.
impl Client {
    pub async fn set_protected(&self, tenant: &str, branch: &str, wanted: bool) -> Result<Branch> {
        let action = if wanted { "protect" } else { "unprotect" };
        self.call(Method::POST, &["tenants", tenant, "branches", branch, action], nothing).await
    }

    /// [`Client::delete_branch`], with the choice to purge, and with the outcome.
    pub async fn remove_branch(&self, tenant: &str, branch: &str, purge: bool) -> Result<Deletion> {
        let path = ["tenants", tenant, "branches", branch];
        self.call(Method::DELETE, &path, query(&DeleteQuery { purge })).await
    }

    /// [`Client::delete_tenant`], with the choice to purge, and with the outcome.
    pub async fn remove_tenant(&self, tenant: &str, purge: bool) -> Result<Deletion> {
        self.call(Method::DELETE, &["tenants", tenant], query(&DeleteQuery { purge })).await
    }

    /// Fails with `Conflict` if the tenant has been used.
    pub async fn delete_unused_tenant(
        &self,
        tenant: &str,
        request: &DeleteIfUnused,
    ) -> Result<Done> {
        self.call(Method::POST, &["tenants", tenant, "delete-if-unused"], json(request)).await
    }

    /// `id` is that of [`Client::deleted_branches`].
    pub async fn purge_deleted_branch(
        &self,
        tenant: &str,
        branch: &str,
        id: &str,
    ) -> Result<Deletion> {
        let path = ["tenants", tenant, "deleted-branches", branch, id];
        self.call(Method::DELETE, &path, nothing).await
    }

    /// `id` is that of [`Client::deleted_tenants`].
    pub async fn purge_deleted_tenant(&self, tenant: &str, id: &str) -> Result<Deletion> {
        self.call(Method::DELETE, &["deleted-tenants", tenant, id], nothing).await
    }

    pub async fn deleted_branches(&self, tenant: &str) -> Result<Vec<Deleted>> {
        self.every_page(&["tenants", tenant, "deleted-branches"], "").await
    }

    pub async fn deleted_tenants(&self, prefix: &str) -> Result<Vec<Deleted>> {
        self.every_page(&["deleted-tenants"], prefix).await
    }

    pub async fn undelete_branch(
        &self,
        tenant: &str,
        branch: &str,
        request: &UndeleteBranch,
    ) -> Result<Branch> {
        let path = ["tenants", tenant, "branches", branch, "undelete"];
        self.call(Method::POST, &path, json(request)).await
    }

    pub async fn undelete_tenant(&self, tenant: &str, request: &UndeleteTenant) -> Result<Tenant> {
        self.call(Method::POST, &["tenants", tenant, "undelete"], json(request)).await
    }

    /// A page of a tenant's audit log, or with none of the cluster's.
    pub async fn audit(&self, tenant: Option<&str>, page: &AuditQuery) -> Result<List<AuditEvent>> {
        let path = tenant.map_or(vec!["audit"], |tenant| vec!["tenants", tenant, "audit"]);
        self.call(Method::GET, &path, query(page)).await
    }
}

/// Computes and stored pages.
impl Client {
    /// The branch's writer. Fails with `NotFound` while the branch is asleep.
    pub async fn compute(&self, tenant: &str, branch: &str) -> Result<Compute> {
        self.call(Method::GET, &["tenants", tenant, "branches", branch, "compute"], nothing).await
    }

    /// The end of the branch's Postgres log. It wakes nothing.
    pub async fn server_log(&self, tenant: &str, branch: &str) -> Result<ServerLog> {
        self.call(Method::GET, &["tenants", tenant, "branches", branch, "logs"], nothing).await
    }

    pub async fn start_compute(
        &self,
        tenant: &str,
        branch: &str,
        request: StartCompute,
    ) -> Result<Compute> {
        let path = ["tenants", tenant, "branches", branch, "compute", "start"];
        self.call(Method::POST, &path, json(&request)).await
    }

    pub async fn stop_compute(
        &self,
        tenant: &str,
        branch: &str,
        request: StopCompute,
    ) -> Result<()> {
        let path = ["tenants", tenant, "branches", branch, "compute", "stop"];
        self.call(Method::POST, &path, json(&request)).await.map(|Done {}| ())
    }

    pub async fn page(
        &self,
        tenant: &str,
        branch: &str,
        key: &str,
        at: Option<At>,
    ) -> Result<Page> {
        let path = ["tenants", tenant, "branches", branch, "pages", key];
        self.call(Method::GET, &path, query(&AtQuery { at })).await
    }

    /// Returns once every shard has uploaded the branch up to its head.
    pub async fn upload(&self, tenant: &str, branch: &str) -> Result<Uploaded> {
        self.call(Method::POST, &["tenants", tenant, "branches", branch, "upload"], patiently).await
    }

    /// The timelines that have lost their majority, of the tenants whose id starts with `prefix`.
    pub async fn stranded_timelines(&self, prefix: &str) -> Result<Vec<Stranded>> {
        self.every_page(&["stranded-timelines"], prefix).await
    }

    /// Agrees to the loss that `listed` describes.
    pub async fn rescue(&self, listed: &Stranded) -> Result<Rescued> {
        self.rescue_without(listed, &[]).await
    }

    /// Like [`Self::rescue`], and vouches that some silent nodes are `switched_off`.
    pub async fn rescue_without(
        &self,
        listed: &Stranded,
        switched_off: &[NodeName],
    ) -> Result<Rescued> {
        let (tenant, timeline) = (listed.tenant_id.to_string(), listed.timeline.to_string());
        let body = Rescue {
            branch: listed.branch.clone(),
            accept_loss_after: listed.kept_through,
            switched_off: switched_off.to_vec(),
        };
        let path = ["stranded-timelines", &tenant, &timeline, "rescue"];
        self.call(Method::POST, &path, |request| patiently(request.json(&body))).await
    }

    pub async fn cleanup_progress(&self, tenant: &str, branch: &str) -> Result<CleanupProgress> {
        self.call(Method::GET, &["tenants", tenant, "branches", branch, "cleanup"], nothing).await
    }

    /// Returns once the branch and its ancestors keep only what someone can still read.
    pub async fn cleanup(&self, tenant: &str, branch: &str) -> Result<Cleaned> {
        let path = ["tenants", tenant, "branches", branch, "cleanup"];
        self.call(Method::POST, &path, patiently).await
    }
}

impl Client {
    async fn delete(&self, path: &[&str]) -> Result<()> {
        self.call(Method::DELETE, path, nothing).await.map(|Done {}| ())
    }

    async fn every_page<T: DeserializeOwned>(&self, path: &[&str], prefix: &str) -> Result<Vec<T>> {
        let limit = Some(ListQuery::LIMIT_MAX);
        let mut page = ListQuery { prefix: Some(prefix.to_owned()), after: None, limit };
        let mut items = Vec::new();
        loop {
            let list: List<T> = self.call(Method::GET, path, query(&page)).await?;
            items.extend(list.items);
            page.after = list.next;
            if page.after.is_none() {
                return Ok(items);
            }
        }
    }
}
