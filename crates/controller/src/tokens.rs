//! The API's bearer tokens: signed, so that they cannot be forged, and listed in the catalog, so
//! that they can be revoked.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use silt_api::{CreateToken, Timestamp};
use silt_base::{Context, Error, Result, TenantId, TokenId};
use silt_wire::{Principal, Secrets};

use crate::cluster::Clocks;
use crate::rows::{
    AuditEntry, Caller, Receipt, RequestId, Row, Rows, Source, Tenant, Token, TokenLimits,
};

const NOTE_LENGTH_MAX: usize = 200;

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
        let TokenLimits { is_forks_only, expires_at, source } = match guess {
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
        Ok(Caller { token: id, key_date, tenant, is_forks_only, source, address })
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
        source: Option<Source>,
        wanted: &CreateToken,
        request: RequestId,
    ) -> Result<(Token, silt_wire::Token)> {
        let CreateToken { note, forks_only: is_forks_only, ttl_seconds, .. } = wanted;
        let source = source.zip(wanted.from.clone());
        let expires_at = ttl_seconds.map(|ttl| Timestamp::now() + Duration::from_secs(ttl));
        let limits = &TokenLimits { is_forks_only: *is_forks_only, expires_at, source };
        let create = self.rows.transact(|transaction| async move {
            if let Some(receipt) = Receipt::find(&transaction, request).await? {
                let id = receipt.made.unwrap_or_default().parse()?;
                return Token::unrevoked(&transaction, id).await?.ok_or_else(|| not_found(id));
            }
            let token = Token {
                id: TokenId::generate(),
                tenant: tenant.map(|tenant| (tenant.facts.id, tenant.facts.name.clone())),
                note: note.to_owned(),
                created_at: Timestamp::now(),
                is_revoked: false,
                limits: limits.clone(),
            };
            transaction.put(&token);
            let kind = if *is_forks_only { "forks-only" } else { "full" };
            let from = wanted.from.as_ref().map_or_else(String::new, |it| format!(" from {it}"));
            let until = expires_at.map_or_else(String::new, |end| format!(", until {end}"));
            let entry = audit(request, "token.create", &token);
            entry
                .with_detail(format_args!("{kind}{from}{until}, noted as {note:?}"))
                .record(&transaction);
            transaction.put(&Receipt { made: Some(token.id.to_string()), ..Receipt::new(request) });
            Ok(token)
        });
        let token = create.await?;
        let tenant = token.tenant.as_ref().map(|(id, _)| *id);
        let secret = self.secrets.sign(&Principal::Api { id: token.id, tenant })?;
        Ok((token, secret))
    }

    pub async fn revoke(&self, id: TokenId, request: RequestId) -> Result<()> {
        let revoke = self.rows.transact(|transaction| async move {
            if Receipt::find(&transaction, request).await?.is_some() {
                return Ok(());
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
                match token.limits.source {
                    Some(_) => transaction.put(&Token { is_revoked: true, ..token.clone() }),
                    None => transaction.delete(token.key()),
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

pub fn check_request(wanted: &CreateToken) -> Result<()> {
    if wanted.forks_only && wanted.tenant.is_none() {
        return Err(Error::invalid("a forks-only token needs a tenant"));
    }
    if wanted.from.is_some() && !wanted.forks_only {
        return Err(Error::invalid("only a forks-only token can be confined to one branch"));
    }
    if wanted.note.chars().count() > NOTE_LENGTH_MAX {
        return Err(Error::invalid(format_args!("a note has at most {NOTE_LENGTH_MAX} letters")));
    }
    Ok(())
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
