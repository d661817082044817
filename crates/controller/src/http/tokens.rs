//! `/v1/tokens`

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use silt_api::{CreateToken, Done, List, ListQuery, Token};
use silt_base::{Error, Result};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::extract::{Body, NoFields, Operator, Path, Query};
use super::{Reply, Routes, Shared, list};
use crate::branches::{BranchPath, Occasion};
use crate::rows::{self, Caller, RequestId, Source};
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

/// Lists the tokens that were made through this API and are not revoked.
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", params(ListQuery),
    responses((status = OK, body = List<Token>)))]
async fn list_tokens(
    State(controller): State<Shared>,
    _: Operator,
    Query(query): Query<ListQuery>,
) -> Reply<List<Token>> {
    let unless_revoked = |token: rows::Token| (!token.is_revoked).then(|| show(token));
    let name = |token: &rows::Token| token.id.to_string();
    list(&controller.rows, &query, rows::Token::starting, name, unless_revoked).await
}

/// Makes a token for an operator or for one tenant.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = CreateToken,
    responses((status = OK, body = Token)))]
async fn create_token(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Body(wanted): Body<CreateToken>,
) -> Reply<Token> {
    let request = call.request.with_body(&wanted);
    let create = || async {
        tokens::check_request(&wanted)?;
        let tenant = match &wanted.tenant {
            Some(name) => Some(controller.tenants.get(name).await?),
            None => None,
        };
        let source = match tenant.as_ref().zip(wanted.from.as_deref()) {
            Some((tenant, name)) if !controller.rows.has_receipt(request).await? => {
                let path = BranchPath { tenant, name };
                Some(Box::pin(prepare_source(&controller, path, request.caller)).await?)
            }
            _ => None,
        };
        controller.tokens.create(tenant.as_ref(), source, &wanted, request).await
    };
    let (token, secret) = controller.rows.answer(request, create).await?;
    Ok(Json(Token { secret: Some(secret.reveal().to_owned()), ..show(token) }))
}

/// The branch at a head that no longer holds what was masked in it by SQL.
async fn prepare_source(controller: &Shared, path: BranchPath<'_>, by: Caller) -> Result<Source> {
    let before = controller.branches.get(path).await?;
    let start = Occasion::Start(RequestId::without_key(by));
    let (writer, _) = controller.waker.wake(path, start).await?;
    // A rewrite would hold up production's queries. A forked `main` may be a masked copy.
    let rewrites = before.is_fork() && !before.safeguards.is_protected;
    let removed = controller.computes.remove_remnants(&writer, rewrites).await;
    removed.map_err(|error| {
        Error::unavailable(format_args!("cannot remove old values from {path}: {error}"))
    })?;
    let (branch, _, head) = controller.branches.resolve(path, None).await?;
    match branch.timeline == before.timeline {
        true => Ok(Source::new(&branch, head.position)),
        false => Err(Error::conflict(format_args!("{path} was replaced meanwhile"))),
    }
}

/// Revokes a token, on every controller at once.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(Named),
    responses((status = OK, body = Done)))]
async fn revoke_token(
    State(controller): State<Shared>,
    Operator(call): Operator,
    Path(named): Path<Named>,
    _: Body<NoFields>,
) -> Reply<Done> {
    controller.tokens.revoke(named.id.parse()?, call.request).await?;
    Ok(Json(Done {}))
}

fn show(token: rows::Token) -> Token {
    let rows::Token { id, tenant, note, created_at, limits, .. } = token;
    let rows::TokenLimits { is_forks_only: forks_only, expires_at, source } = limits;
    Token {
        id: id.to_string(),
        tenant: tenant.map(|(_, name)| name),
        note,
        forks_only,
        from: source.map(|(_, name)| name),
        created_at,
        expires_at,
        secret: None,
    }
}
