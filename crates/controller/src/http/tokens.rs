//! `/v1/tokens`

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use silt_api::{CreateToken, Done, List, ListQuery, Token};
use silt_base::{ClusterVersion, Error, ErrorKind, Result};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Body, Call, NoFields, Operator, Path, Query};
use super::{Reply, Routes, Shared, list};
use crate::branches::{BranchPath, Occasion};
use crate::history::Point;
use crate::rows::{self, Branch, Caller, Compute, RequestId, Source, SourceUse, Timeline};
use crate::tokens;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(list_tokens, create_token)).routes(routes!(revoke_token))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Named {
    /// The first operator's token has the id `0`.
    #[param(pattern = "^[0-9A-Fa-f]{1,32}$")]
    id: String,
}

/// Lists the tokens that were made through this API and are not revoked, alone or with a maker.
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", params(ListQuery),
    responses((status = OK, body = List<Token>)))]
async fn list_tokens(
    State(controller): State<Shared>,
    _: Operator,
    Query(query): Query<ListQuery>,
) -> Reply<List<Token>> {
    let unless_revoked = |token: rows::Token| (!token.is_revoked).then_some(token);
    let name = |token: &rows::Token| token.id.to_string();
    let Json(List { items, next }) =
        list(&controller.rows, &query, rows::Token::starting, name, unless_revoked).await?;
    let items = controller.tokens.with_unrevoked_makers(items).await?;
    Ok(Json(List { items: items.into_iter().map(show).collect(), next }))
}

/// Makes a token for an operator, a tenant or a branch.
///
/// A tenant's token can make one that does no more than itself. That ends when its maker does.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = CreateToken,
    responses((status = OK, body = Token)))]
async fn create_token(
    State(controller): State<Shared>,
    call: Call,
    Body(wanted): Body<CreateToken>,
) -> Reply<Token> {
    let request = call.request.with_body(&wanted);
    let create = || async {
        tokens::check_request(&wanted, call.caller)?;
        if tokens::needs_newer_rows(&wanted, call.caller)
            && controller.version.read().await? < ClusterVersion::PRIMARIES
        {
            return Err(Error::conflict(
                "such a token can be made only after `silt upgrade finish`",
            ));
        }
        let tenant = match &wanted.tenant {
            Some(name) => Some(call.reach(&controller, name).await?),
            None => None,
        };
        let source = match tenant.as_ref().zip(wanted.from.as_ref().or(wanted.branch.as_ref())) {
            Some((tenant, name)) if !controller.rows.has_receipt(request).await? => {
                let (path, by) = (BranchPath { tenant, name }, request.caller);
                Some(match wanted.branch {
                    Some(_) => {
                        Box::pin(source_to_use(&controller, path, by, wanted.since_fork)).await?
                    }
                    None => (Box::pin(prepare_source(&controller, path, by)).await?, None),
                })
            }
            _ => None,
        };
        controller.tokens.create(tenant.as_ref(), source, &wanted, request).await
    };
    let (token, secret) = controller.rows.answer(request, create).await?;
    Ok(Json(Token { secret: Some(secret.reveal().to_owned()), ..show(token) }))
}

/// The token gets the branch's URL, so nothing need be hidden that this would show.
async fn source_to_use(
    controller: &Shared,
    path: BranchPath<'_>,
    by: Caller,
    since_fork: bool,
) -> Result<(Source, Option<SourceUse>)> {
    let (branch, oldest) = if since_fork {
        let (branch, timeline, _) = controller.branches.resolve(path, None).await?;
        by.require_access(&branch)?;
        let start = branch.forked_at.min(timeline.start);
        by.require_right_to_read(&branch, &timeline, start)?;
        (branch, start)
    } else {
        let (branch, _, head) = resolve_without_old_statistics(controller, path, by).await?;
        (branch, head.position)
    };
    let was_protected = branch.safeguards.was_protected;
    Ok((Source::new(&branch, oldest), Some(SourceUse { was_protected })))
}

/// The branch at a head whose statistics quote nothing that was masked by SQL in this very fork. One that
/// has only read or inserted is not woken. Production is left alone, since all its tables change.
async fn resolve_without_old_statistics(
    controller: &Shared,
    path: BranchPath<'_>,
    by: Caller,
) -> Result<(Branch, Timeline, Point)> {
    let (before, timeline, head) = controller.branches.resolve(path, None).await?;
    by.require_access(&before)?;
    if !before.is_fork() || before.safeguards.is_protected {
        return Ok((before, timeline, head));
    }
    let tables =
        match controller.reports.overwritten_tables(&before, &timeline, head.position).await {
            Err(error) if error.kind() == ErrorKind::NotKept => None,
            tables => tables?,
        };
    if tables.as_ref().is_some_and(Vec::is_empty) {
        return Ok((before, timeline, head));
    }
    let remove = |writer| async move { controller.computes.drop_statistics(&writer, tables).await };
    resolve_after(controller, path, by, &before, remove).await
}

/// The branch at a head that no longer holds what was masked in it by SQL.
async fn prepare_source(controller: &Shared, path: BranchPath<'_>, by: Caller) -> Result<Source> {
    let before = controller.branches.get(path).await?;
    by.require_access(&before)?;
    // A rewrite would hold up production's queries. A forked `main` may be a masked copy.
    let rewrites = before.is_fork() && !before.safeguards.is_protected;
    let remove =
        |writer| async move { controller.computes.remove_remnants(&writer, rewrites).await };
    let (branch, _, head) = resolve_after(controller, path, by, &before, remove).await?;
    Ok(Source::new(&branch, head.position))
}

/// Wakes the branch, and finds its head once `remove` has had its writer remove old values.
async fn resolve_after<Removal: Future<Output = Result<()>>>(
    controller: &Shared,
    path: BranchPath<'_>,
    by: Caller,
    before: &Branch,
    remove: impl FnOnce(Compute) -> Removal,
) -> Result<(Branch, Timeline, Point)> {
    let start = Occasion::Start(RequestId::without_key(by));
    let (writer, _) = controller.waker.wake(path, start).await?;
    remove(writer).await.map_err(|error| {
        Error::unavailable(format_args!("cannot remove old values from {path}: {error}"))
    })?;
    let (branch, timeline, head) = controller.branches.resolve(path, None).await?;
    match branch.timeline == before.timeline {
        true => Ok((branch, timeline, head)),
        false => Err(Error::conflict(format_args!("{path} was replaced meanwhile"))),
    }
}

/// Revokes a token, and those that depend on it, on every controller at once.
///
/// A tenant's token can revoke only itself and those.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(Named),
    responses((status = OK, body = Done)))]
async fn revoke_token(
    State(controller): State<Shared>,
    call: Call,
    Path(named): Path<Named>,
    _: Body<NoFields>,
) -> Reply<Done> {
    controller.tokens.revoke(named.id.parse()?, call.request).await?;
    Ok(Json(Done {}))
}

fn show(token: rows::Token) -> Token {
    let rows::Token { id, tenant, note, created_at, limits, .. } = token;
    let rows::TokenLimits { is_forks_only, expires_at, source, source_use, .. } = limits;
    let source = source.map(|(_, name)| name);
    Token {
        id: id.to_string(),
        tenant: tenant.map(|(_, name)| name),
        note,
        forks_only: is_forks_only && source_use.is_none(),
        from: source.clone().filter(|_| source_use.is_none()),
        branch: source.filter(|_| source_use.is_some()),
        read_only: limits.is_read_only,
        made_by: limits.makers.last().map(ToString::to_string),
        created_at,
        expires_at,
        secret: None,
    }
}
