//! The API's bearer tokens: signed, so that they cannot be forged, and listed in the catalog, so
//! that they can be revoked.

mod narrowing;

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use silt_api::{CreateToken, Timestamp};
use silt_base::{Context, Error, Result, TenantId, TokenId};
use silt_wire::{Principal, Secrets};

pub use self::narrowing::{check_request, needs_newer_rows};
use crate::cluster::Clocks;
use crate::rows::{
    AuditEntry, Caller, Receipt, RequestId, Row, Rows, Source, SourceUse, Task, Tenant, Token,
    TokenLimits, Work,
};

const READS_AT_ONCE: usize = 16;

/// How sure a token's check is.
#[derive(Clone, Copy)]
pub enum Certainty {
    Read,
    /// It may have been revoked, so the request's transaction must check it again.
    Guessed,
}

pub struct Tokens {
    pub rows: Rows,
    pub clocks: Arc<Clocks>,
    pub secrets: Secrets,
}

impl Tokens {
    /// Checks that a token whose signature is good is still in force.
    pub async fn authenticate(
        &self,
        id: TokenId,
        key_date: Timestamp,
        tenant: Option<TenantId>,
        address: IpAddr,
        certainty: Certainty,
    ) -> Result<Caller> {
        let check =
            |transaction| async move { Token::check_in_force(&transaction, id, key_date).await };
        let guess = match certainty {
            Certainty::Guessed => check(self.rows.guesses().await?).await.ok(),
            Certainty::Read => None,
        };
        let TokenLimits { is_forks_only, expires_at, source, source_use, is_read_only, .. } =
            match guess {
                Some(limits) => limits,
                None => self.rows.transact(check).await?,
            };
        let source = source.map(|(source, _)| source);
        if let Some(end) = expires_at {
            // An operator may be needed to bring the acceptors back.
            if tenant.is_some() && end > self.latest_time() {
                Box::pin(self.clocks.require_comparison())
                    .await
                    .context("check the token's expiry")?;
            }
            if end <= self.latest_time() {
                return Err(Error::denied(format_args!("the token expired at {end}")));
            }
        }
        Ok(Caller {
            token: id,
            key_date,
            tenant,
            is_forks_only,
            source,
            source_use,
            is_read_only,
            address,
        })
    }

    /// The later of this controller's time and the cluster's, so that neither alone prolongs a token.
    fn latest_time(&self) -> Timestamp {
        let cluster = self.clocks.correction();
        cluster.into_iter().fold(Timestamp::now(), Ord::max)
    }

    /// Returns the token with its secret. A repeat of the request makes the same token.
    /// `wanted` has passed [`check_request`].
    pub async fn create(
        &self,
        tenant: Option<&Tenant>,
        source: Option<(Source, Option<SourceUse>)>,
        wanted: &CreateToken,
        request: RequestId,
    ) -> Result<(Token, silt_wire::Token)> {
        let (note, caller) = (&wanted.note, request.caller);
        let create = self.rows.transact(|transaction| async move {
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                let id = receipt.made.unwrap_or_default().parse()?;
                return Token::unrevoked(&transaction, id).await?.ok_or_else(|| not_found(id));
            }
            let maker = Token::check_in_force(&transaction, caller.token, caller.key_date).await?;
            let token = Token {
                id: TokenId::generate(),
                tenant: tenant.map(|tenant| (tenant.facts.id, tenant.facts.name.clone())),
                note: note.to_owned(),
                created_at: Timestamp::now(),
                is_revoked: false,
                limits: narrowing::limits(wanted, source, caller, maker)?,
            };
            transaction.put(&token);
            forgetting(&token).inspect(|task| transaction.put(task));
            let detail = format!("{}, noted as {note:?}", describe(&token.limits));
            audit(request, "token.create", &token).with_detail(detail).record(&transaction);
            transaction.put(&Receipt { made: Some(token.id.to_string()), ..Receipt::new(request) });
            Ok(token)
        });
        let token = create.await?;
        let tenant = token.tenant.as_ref().map(|(id, _)| *id);
        let secret = self.secrets.sign(&Principal::Api { id: token.id, tenant })?;
        Ok((token, secret))
    }

    /// A revocation leaves the rows of the tokens that end with it, since there can be very many.
    pub async fn with_unrevoked_makers(&self, mut tokens: Vec<Token>) -> Result<Vec<Token>> {
        let makers = HashSet::<_>::from_iter(tokens.iter().flat_map(|it| it.limits.makers.clone()));
        let read = |id| async move { self.rows.get(&Token::at(id)).await };
        let rows: Vec<_> =
            stream::iter(makers).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        let unrevoked = rows.into_iter().flatten().filter(|it| !it.is_revoked);
        let unrevoked = HashSet::<_>::from_iter(unrevoked.map(|it| it.id));
        tokens.retain(|it| it.limits.makers.iter().all(|maker| unrevoked.contains(maker)));
        Ok(tokens)
    }

    pub async fn revoke(&self, id: TokenId, request: RequestId) -> Result<()> {
        let revoke = self.rows.transact(|transaction| async move {
            if Receipt::find(&transaction, request).await?.is_some() {
                return Ok(());
            }
            let caller = request.caller;
            if caller.tenant.is_some() {
                let is_its_own =
                    |it: Token| it.id == caller.token || it.limits.makers.contains(&caller.token);
                if !Token::unrevoked(&transaction, id).await?.is_some_and(is_its_own) {
                    return Err(Error::denied(
                        "a tenant's token can revoke only itself, and the tokens that it made",
                    ));
                }
            }
            let token = if id == TokenId::FIRST {
                // No wrong clock may spare a key that is in use, or undo an earlier revocation.
                let earlier = transaction.get(&Token::at(id)).await?.map(|it| it.created_at);
                let own_key = Timestamp(self.secrets.date_of_key(self.secrets.token()));
                let dates = [own_key, request.caller.key_date].into_iter().chain(earlier);
                let (note, created_at) = (String::new(), dates.fold(Timestamp::now(), Ord::max));
                let token = Token {
                    id,
                    tenant: None,
                    note,
                    created_at,
                    is_revoked: true,
                    limits: TokenLimits::default(),
                };
                transaction.put(&token);
                token
            } else {
                let token =
                    Token::unrevoked(&transaction, id).await?.ok_or_else(|| not_found(id))?;
                match (forgetting(&token), &token.limits.source) {
                    (None, Some(_)) => {
                        transaction.put(&Token { is_revoked: true, ..token.clone() })
                    }
                    (task, _) => {
                        transaction.delete(token.key());
                        task.inspect(|task| transaction.delete(task.key()));
                    }
                }
                token
            };
            audit(request, "token.revoke", &token).record(&transaction);
            transaction.put(&Receipt::new(request));
            Ok(())
        });
        revoke.await
    }
}

/// Programs make a token for each run, so the rows of those must not pile up.
fn forgetting(token: &Token) -> Option<Task> {
    let TokenLimits { expires_at, source_use, makers, .. } = &token.limits;
    let end = expires_at.filter(|_| source_use.is_some() || !makers.is_empty())?;
    Some(Work::ForgetToken(token.id).at(end))
}

pub async fn forget_if_expired(rows: &Rows, id: TokenId) -> Result<()> {
    let forget = rows.transact(|transaction| async move {
        let Some(token) = transaction.get(&Token::at(id)).await? else { return Ok(()) };
        let Some(end) = token.limits.expires_at else { return Ok(()) };
        if !rows.clock().has_come(end, end.since(token.created_at))? {
            return Err(Error::busy("the token has not expired yet"));
        }
        transaction.delete(token.key());
        Ok(())
    });
    forget.await
}

fn describe(limits: &TokenLimits) -> String {
    let scope = match (&limits.source, limits.source_use) {
        (Some((_, name)), Some(_)) => format!("for the branch {name}"),
        (Some((_, name)), None) => format!("forks-only from {name}"),
        (None, _) if limits.is_forks_only => "forks-only".into(),
        (None, _) => "full".into(),
    };
    let read_only = if limits.is_read_only { ", read-only" } else { "" };
    let until = limits.expires_at.map_or_else(String::new, |end| format!(", until {end}"));
    format!("{scope}{read_only}{until}")
}

/// A tenant's token belongs in that tenant's log, and an operator's in the cluster's.
fn audit(request: RequestId, action: &str, token: &Token) -> AuditEntry {
    let entry = AuditEntry::new(Some(request.caller), action, token.id);
    match token.tenant.clone() {
        Some((id, log)) => AuditEntry { log, tenant: Some(id), ..entry },
        None => entry,
    }
}

fn not_found(id: TokenId) -> Error {
    Error::not_found(format_args!("there is no token {id}"))
}
