//! The two operations with which a branch is loaded anew.

use axum::Json;
use axum::extract::State;
use silt_api::{Branch, CreateEmptyBranch, ReplaceBranch, ReplaceQuery};
use utoipa_axum::routes;

use super::branches::show_to;
use super::extract::{Body, BranchName, OnBranch, Query, TenantName};
use super::{Reply, Routes, Shared};

pub fn routes() -> Routes {
    Routes::new().routes(routes!(create_empty_branch)).routes(routes!(replace_branch))
}

/// Makes a branch with no parent, which holds the empty database that the tenant began with. Only
/// operators can make, use or fork it.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/create-empty", tag = "branches",
    params(TenantName, BranchName), request_body = CreateEmptyBranch,
    responses((status = OK, body = Branch)))]
async fn create_empty_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    Body(wanted): Body<CreateEmptyBranch>,
) -> Reply<Branch> {
    on.call.caller.require_operator()?;
    let request = on.call.request.with_body(&wanted);
    let create = || controller.branches.create_empty(on.path(), &wanted, request);
    let branch = controller.rows.answer(request, create).await?;
    Ok(Json(show_to(&controller, on.call.caller, &on.tenant, branch)))
}

/// Replaces a branch, even a protected one, by a new fork of another's head. Its URL stays, and its
/// old state can be undeleted if it was ever protected. If the other was made empty, it is purged in
/// the same step. Tokens for the one branch stay good only then, and only with `masked`. For operators.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/replace", tag = "branches",
    params(TenantName, BranchName, ReplaceQuery), request_body = ReplaceBranch,
    responses((status = OK, body = Branch)))]
async fn replace_branch(
    State(controller): State<Shared>,
    on: OnBranch,
    Query(query): Query<ReplaceQuery>,
    Body(wanted): Body<ReplaceBranch>,
) -> Reply<Branch> {
    on.call.caller.require_operator()?;
    let request = on.call.request.with_body(&wanted);
    let replace = || controller.branches.replace(on.path(), &wanted, query.if_first_of, request);
    let branch = controller.rows.answer(request, replace).await?;
    Ok(Json(show_to(&controller, on.call.caller, &on.tenant, branch)))
}
