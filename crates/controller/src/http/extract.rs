//! What handlers take from a request. Each checks what it extracts, and refuses in the API's form.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use silt_api::{IDEMPOTENCY_KEY, Timestamp};
use silt_base::{Error, ErrorKind, TokenId};
use silt_wire::Principal;
use silt_wire::http::{Connection, bearer_token};
use silt_wire::security::{fail_login, log_failed_login};
use tokio::time::Instant;
use utoipa::IntoParams;

use super::{Refusal, Shared};
use crate::admission::Admitted;
use crate::branches::BranchPath;
use crate::rows::{Caller, RequestId, Tenant};
use crate::tokens::Certainty;

const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// A request with a good token, and a place among those in progress.
pub struct Call {
    pub caller: Caller,
    pub request: RequestId,
    _admitted: Admitted,
}

/// A caller whose token no transaction is bound to check. It chooses when its body comes, which may
/// be after a revocation, so [`Body`] reads the token again.
#[derive(Clone)]
struct CheckedBeforeBody(Caller);

impl Call {
    /// `about` is the tenant in the request's path, or empty.
    async fn admit(parts: &mut Parts, controller: &Shared, about: &str) -> Result<Self, Error> {
        let call = Self::admit_with(Certainty::Read, parts, controller, about).await?;
        parts.extensions.insert(CheckedBeforeBody(call.caller));
        Ok(call)
    }

    async fn admit_with(
        certainty: Certainty,
        parts: &Parts,
        controller: &Shared,
        about: &str,
    ) -> Result<Self, Error> {
        let connection: &Connection = parts.extensions.get().expect("the server adds it");
        let caller = authenticate(parts, controller, connection, certainty).await?;
        controller.admission.admit_connection(connection, caller)?;
        let _admitted = controller.admission.admit_request(caller, about)?;
        Ok(Self { caller, request: request_id(parts, controller, caller)?, _admitted })
    }

    /// [`Call::reach`] for a caller whose token has only been guessed.
    async fn read_and_reach(&self, controller: &Shared, name: &str) -> Result<Tenant, Error> {
        read_token(controller, self.caller).await?;
        self.reach(controller, name).await
    }

    /// The tenant of that name, if the caller reaches it.
    pub async fn reach(&self, controller: &Shared, name: &str) -> Result<Tenant, Error> {
        // A tenant's token gets one answer for all others, so it cannot learn which exist.
        let denied = || Error::denied("the token is for another tenant");
        match (controller.tenants.get(name).await, self.caller.tenant) {
            (Ok(tenant), Some(own)) if tenant.facts.id != own => Err(denied()),
            (Err(error), Some(_)) if error.kind() == ErrorKind::NotFound => Err(denied()),
            (tenant, _) => tenant,
        }
    }
}

/// Fails unless the caller's token is still in force.
async fn read_token(controller: &Shared, caller: Caller) -> Result<(), Error> {
    let Caller { token, key_date, tenant, address, .. } = caller;
    controller.tokens.authenticate(token, key_date, tenant, address, Certainty::Read).await?;
    Ok(())
}

async fn authenticate(
    parts: &Parts,
    controller: &Shared,
    connection: &Connection,
    certainty: Certainty,
) -> Result<Caller, Error> {
    let (peer, presented) = (connection.peer, Instant::now());
    let refusal = match silt_wire::http::bearer(&controller.node, &parts.headers) {
        Ok(Principal::Api { id, tenant }) => {
            // Only the first operator's token needs that second look at its signature.
            let date = || controller.node.secrets().date_of_key(&bearer_token(&parts.headers));
            let key_date = Timestamp(if id == TokenId::FIRST { date() } else { 0 });
            let caller =
                controller.tokens.authenticate(id, key_date, tenant, peer.ip(), certainty).await;
            if caller.as_ref().is_err_and(|error| error.kind() == ErrorKind::Denied) {
                log_failed_login(peer, &format!("token {id}"));
            }
            let caller = caller?;
            // The token may have been revoked after the snapshot.
            if caller.tenant.is_some() || !is_for_repairs(parts) {
                controller.bootstrap.rollback_guard.check_restore_vouched_for().await?;
            }
            return Ok(caller);
        }
        Ok(_) => Error::denied("the token is not one for the API"),
        // Showing no token is no guess.
        Err(error) if !parts.headers.contains_key(AUTHORIZATION) => return Err(error),
        Err(error) => error,
    };
    fail_login(peer, "an unknown token", presented).await;
    Err(refusal)
}

/// Whether an operator needs the request to end the wait for silent witnesses.
fn is_for_repairs(parts: &Parts) -> bool {
    match Vec::from_iter(parts.uri.path().split('/'))[..] {
        ["", "v1", "nodes" | "stranded-timelines", ..] => true,
        // A rescue looks up the tenant's id.
        ["", "v1", "tenants", _] => parts.method.is_safe(),
        _ => false,
    }
}

/// The same for each repeat of a request, and unlike that of any other caller or operation.
fn request_id(parts: &Parts, controller: &Shared, caller: Caller) -> Result<RequestId, Error> {
    let Some(key) = parts.headers.get(IDEMPOTENCY_KEY).filter(|_| !parts.method.is_safe()) else {
        return Ok(RequestId::without_key(caller));
    };
    let operation = format!("request/{}/{}/{} ", caller.token, parts.method, parts.uri.path());
    let digest =
        controller.node.secrets().derive(&[operation.as_bytes(), key.as_bytes()].concat())?;
    Ok(RequestId::by(
        caller,
        u128::from_le_bytes(*digest.first_chunk().expect("a digest is longer")),
    ))
}

/// A request from anyone with a good token.
impl FromRequestParts<Shared> for Call {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, controller: &Shared) -> Result<Self, Refusal> {
        Ok(Self::admit(parts, controller, "").await?)
    }
}

/// A request from an operator.
pub struct Operator(pub Call);

impl FromRequestParts<Shared> for Operator {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, controller: &Shared) -> Result<Self, Refusal> {
        let call = Call::admit(parts, controller, "").await?;
        call.caller.require_operator()?;
        Ok(Self(call))
    }
}

/// Describes the path of [`OnTenant`].
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TenantName {
    pub tenant: String,
}

/// A request about the tenant in its path, from a caller who reaches that tenant.
pub struct OnTenant {
    pub call: Call,
    pub tenant: Tenant,
}

impl FromRequestParts<Shared> for OnTenant {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, controller: &Shared) -> Result<Self, Refusal> {
        let Path(TenantName { tenant: name }) = Path::from_request_parts(parts, controller).await?;
        let call = Call::admit(parts, controller, &name).await?;
        let tenant = controller.rows.answer(call.request, || call.reach(controller, &name)).await?;
        Ok(Self { tenant, call })
    }
}

/// Like [`OnTenant`], but it waits for no read of the catalog, so the token may have been revoked
/// and the tenant may be an old copy. For the steps of a run, whose transactions check both.
pub struct OnGuessedTenant {
    call: Call,
    guess: Tenant,
}

impl OnGuessedTenant {
    /// `act` must succeed only through a transaction that begins with [`Caller::reconfirm`]. If it
    /// fails, the token and the tenant are read, so no error tells a revoked token anything.
    pub async fn run<T, F>(
        self,
        controller: &Shared,
        body: &impl Serialize,
        act: impl Fn(Tenant, RequestId) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Self { call, guess } = &self;
        let (request, act) = (call.request.with_body(body), &act);
        let attempt = || async move {
            let error = match act(guess.clone(), request).await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            match call.read_and_reach(controller, &guess.facts.name).await? {
                tenant if tenant.facts.id == guess.facts.id => Err(error),
                tenant => act(tenant, request).await,
            }
        };
        controller.rows.answer(request, attempt).await
    }
}

impl FromRequestParts<Shared> for OnGuessedTenant {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, controller: &Shared) -> Result<Self, Refusal> {
        let Path(TenantName { tenant: name }) = Path::from_request_parts(parts, controller).await?;
        let call = Call::admit_with(Certainty::Guessed, parts, controller, &name).await?;
        let is_own = |it: &Tenant| call.caller.tenant.is_none_or(|own| own == it.facts.id);
        let guess = match controller.tenants.guess(&name).await?.filter(is_own) {
            Some(guess) => guess,
            None => {
                let reach = || call.read_and_reach(controller, &name);
                controller.rows.answer(call.request, reach).await?
            }
        };
        Ok(Self { call, guess })
    }
}

/// Describes the path of [`OnBranch`], together with [`TenantName`].
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct BranchName {
    pub branch: String,
}

/// A request about the branch in its path, from a caller who reaches its tenant.
pub struct OnBranch {
    pub call: Call,
    pub tenant: Tenant,
    name: String,
}

impl OnBranch {
    pub fn path(&self) -> BranchPath<'_> {
        BranchPath { tenant: &self.tenant, name: &self.name }
    }
}

impl FromRequestParts<Shared> for OnBranch {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, controller: &Shared) -> Result<Self, Refusal> {
        let OnTenant { call, tenant } = OnTenant::from_request_parts(parts, controller).await?;
        let Path(BranchName { branch: name }) = Path::from_request_parts(parts, controller).await?;
        Ok(Self { call, tenant, name })
    }
}

/// Wraps one of axum's extractors, so that its refusal has the API's form.
macro_rules! refusing_as_api {
    ($name:ident) => {
        pub struct $name<T>(pub T);

        impl<T: DeserializeOwned + Send> FromRequestParts<Shared> for $name<T> {
            type Rejection = Refusal;

            async fn from_request_parts(
                parts: &mut Parts,
                state: &Shared,
            ) -> Result<Self, Refusal> {
                let extracted = axum::extract::$name::from_request_parts(parts, state).await;
                Ok(Self(extracted.map_err(Error::invalid)?.0))
            }
        }
    };
}

refusing_as_api!(Path);
refusing_as_api!(Query);

/// A JSON body. An empty one stands for an object with no fields.
pub struct Body<T>(pub T);

/// For a change that takes no body. Fields that come all the same were meant for another.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoFields {}

impl<T: DeserializeOwned> FromRequest<Shared> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &Shared) -> Result<Self, Refusal> {
        let checked = request.extensions().get().cloned();
        let read = tokio::time::timeout(BODY_TIMEOUT, Bytes::from_request(request, state)).await;
        let bytes = read.map_err(|_| Error::invalid("the body took too long to arrive"))?;
        let bytes = bytes.map_err(Error::invalid)?;
        if let Some(CheckedBeforeBody(caller)) = checked {
            read_token(state, caller).await?;
        }
        let text: &[u8] = if bytes.is_empty() { b"{}" } else { &bytes };
        Ok(Self(read_object(text)?))
    }
}

/// Reads by the rules of the OpenAPI document, where serde's differ: a list is no object, `1.0` is
/// an integer, and an integer has 63 bits.
fn read_object<T: DeserializeOwned>(text: &[u8]) -> Result<T, Error> {
    let mut fields: Map<String, Value> = serde_json::from_slice(text).map_err(Error::invalid)?;
    for (name, value) in fields.iter_mut().filter(|(_, it)| it.is_number() && !it.is_i64()) {
        let whole = value.as_f64().filter(|it| it.fract() == 0.0 && it.abs() < i64::MAX as f64);
        let unfit = || Error::invalid(format_args!("{name} is not a whole number below 2^63"));
        *value = (whole.ok_or_else(unfit)? as i64).into();
    }
    serde_json::from_value(fields.into()).map_err(Error::invalid)
}

#[cfg(test)]
mod tests {
    use silt_api::UpdateBranch;

    use super::*;

    #[test]
    fn a_body_is_read_as_the_document_says() {
        let read =
            |text: &str| Some(read_object::<UpdateBranch>(text.as_bytes()).ok()?.ttl_seconds);
        let ttl = |value| read(&format!(r#"{{"ttl_seconds": {value}}}"#));
        assert_eq!([read("{}"), read("[1]")], [Some(None), None]);
        assert_eq!(["null", "60.0"].map(ttl), [Some(Some(None)), Some(Some(Some(60)))]);
        assert_eq!(["0.5", "-1", "9223372036854775808"].map(ttl), [None; 3]);
    }
}
