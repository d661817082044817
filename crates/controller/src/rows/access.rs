//! Rows about the API's callers: their tokens, and the requests that they may repeat.

use std::fmt::Display;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use silt_api::Timestamp;
use silt_base::{Context, Error, ErrorKind, Result, TenantId, TokenId};

use super::{Branch, Key, Row, Rows, Source, Tenant, Transaction};

pub const RECEIPTS_KEPT_FOR: Duration = Duration::from_secs(3600);
/// A copy of a request that is held up for longer could outlive the receipt of another copy.
const HELD_UP_MAX: Duration = Duration::from_secs(RECEIPTS_KEPT_FOR.as_secs() / 2);
/// A refusal may quote the request, which is not ours to keep at any length.
const REFUSAL_BYTES_MAX: usize = 500;

/// A token is good while its row is there and not revoked. The first operator's token, which is
/// made before there is a catalog, needs no row and gets one only to be revoked. Each signing key
/// has such a token, and that row revokes those of the keys from up to its `created_at`.
///
/// A revoked token that has a source keeps its row, which says what the URLs of its forks may show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    pub id: TokenId,
    pub tenant: Option<(TenantId, String)>,
    pub note: String,
    pub created_at: Timestamp,
    pub is_revoked: bool,
    pub limits: TokenLimits,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TokenLimits {
    pub is_forks_only: bool,
    pub expires_at: Option<Timestamp>,
    /// With the branch's name, which is only for people.
    pub source: Option<(Source, String)>,
}

impl Token {
    pub fn at(id: TokenId) -> Key<Self> {
        Key::new(id)
    }

    /// The token's limits. `transaction` then commits only while it is not revoked.
    pub async fn check_in_force(
        transaction: &Transaction,
        id: TokenId,
        key_date: Timestamp,
    ) -> Result<TokenLimits> {
        match transaction.get(&Self::at(id)).await? {
            Some(Self { is_revoked: false, limits, .. }) => Ok(limits),
            row if id == TokenId::FIRST
                && row.as_ref().is_none_or(|it| it.created_at < key_date) =>
            {
                Ok(TokenLimits::default())
            }
            _ => Err(Error::denied("the token was revoked")),
        }
    }

    pub async fn unrevoked(transaction: &Transaction, id: TokenId) -> Result<Option<Self>> {
        Ok(transaction.get(&Self::at(id)).await?.filter(|token| !token.is_revoked))
    }

    pub fn has_expired(&self) -> bool {
        self.limits.expires_at.is_some_and(|end| end <= Timestamp::now())
    }

    pub fn starting(digits: &str) -> Key<Self> {
        Key::new(digits)
    }
}

impl Row for Token {
    const TABLE: &str = "token";

    fn key(&self) -> Key<Self> {
        Self::at(self.id)
    }
}

/// Who sent an API request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    pub token: TokenId,
    /// For a first operator's token, when the key that signed it came into use.
    pub key_date: Timestamp,
    /// The one tenant that the caller reaches. An operator has none, and reaches all.
    pub tenant: Option<TenantId>,
    /// Only ever set together with `tenant`.
    pub is_forks_only: bool,
    /// Only ever set together with `is_forks_only`.
    pub source: Option<Source>,
    pub address: IpAddr,
}

impl Caller {
    /// As the audit log names it.
    pub fn kind(self) -> &'static str {
        match (self.tenant, self.is_forks_only) {
            (None, _) => "operator",
            (Some(_), false) => "tenant",
            (Some(_), true) => "forks-only",
        }
    }

    /// `tenant` as it is now. `transaction` then commits only while that is so, and while the
    /// caller's token is in force.
    pub async fn reconfirm(self, transaction: &Transaction, tenant: &Tenant) -> Result<Tenant> {
        let token = Token::check_in_force(transaction, self.token, self.key_date);
        Ok(tokio::try_join!(token, tenant.check_alive(transaction))?.1)
    }

    /// The token with a source that made `branch`, if that is another, and may still have its URL.
    pub async fn other_maker(
        self,
        transaction: &Transaction,
        branch: &Branch,
    ) -> Result<Option<Self>> {
        let Some(token) = branch.safeguards.made_by.filter(|maker| *maker != self.token) else {
            return Ok(None);
        };
        let row = transaction.get(&Token::at(token)).await?;
        let tenant = Some(branch.tenant);
        let source = match row {
            Some(row) => row.limits.source.map(|(source, _)| source),
            None => Source::surely_had_by_maker_of(branch),
        };
        let maker = Self { token, tenant, is_forks_only: true, source, ..self };
        Ok(source.and(Some(maker)))
    }

    pub fn require_operator(self) -> Result<()> {
        match self.tenant {
            None => Ok(()),
            Some(_) => Err(Error::denied("this needs an operator's token")),
        }
    }

    pub fn require_whole_tenant(self) -> Result<()> {
        match self.is_forks_only {
            false => Ok(()),
            true => Err(Error::denied("a forks-only token does not allow this")),
        }
    }

    /// Fails unless the caller may change the branch and have its URLs. Protecting a fork takes it
    /// away from forks-only tokens for good.
    pub fn require_access(self, branch: &Branch) -> Result<()> {
        self.require_loaded(branch)?;
        let safeguards = branch.safeguards;
        // Another token's fork may show what this one must not see.
        let (is_its_fork, makers) = match self.source {
            Some(_) => (safeguards.made_by == Some(self.token), "it"),
            None => (safeguards.is_by_forks_only, "such tokens"),
        };
        match !self.is_forks_only || is_its_fork && !safeguards.was_protected {
            true => Ok(()),
            false => Err(Error::denied(format_args!(
                "a forks-only token can use only the forks that {makers} made, and not {}",
                branch.name
            ))),
        }
    }

    /// A branch that is being loaded has only some of its rows, and a superuser may be at work in it.
    pub(super) fn require_loaded(self, branch: &Branch) -> Result<()> {
        match branch.safeguards.is_staging {
            true => {
                self.require_operator().context(format_args!("{} is being loaded", branch.name))
            }
            false => Ok(()),
        }
    }

    /// Production must survive a tenant's leaked token, which can unprotect and delete it.
    pub fn require_right_to_purge(self, branch: &Branch) -> Result<()> {
        self.require_access(branch)?;
        match branch.safeguards.was_protected {
            true => self.require_operator().context("purging a branch that was ever protected"),
            false => Ok(()),
        }
    }
}

/// Stands for one request, and is the same each time that the request is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId {
    /// From the caller, the operation and the idempotency key.
    id: u128,
    /// A digest of the body, for an operation that has one.
    body: Option<[u8; 16]>,
    /// When this copy arrived. `None` if it has no key, and so is the only one.
    arrived: Option<Instant>,
    pub caller: Caller,
}

impl RequestId {
    /// A request that may come again under the same `id`.
    pub fn by(caller: Caller, id: u128) -> Self {
        Self { id, body: None, arrived: Some(Instant::now()), caller }
    }

    pub fn without_key(caller: Caller) -> Self {
        Self { id: rand::random(), body: None, arrived: None, caller }
    }

    /// For a request whose body took long to send: it has arrived only now.
    pub fn arrived_at(self, now: Instant) -> Self {
        Self { arrived: self.arrived.and(Some(now)), ..self }
    }

    /// A request of the first operator's.
    #[cfg(test)]
    pub fn new(id: u128) -> Self {
        let (token, address) = (TokenId::FIRST, IpAddr::from([127, 0, 0, 1]));
        let key_date = Timestamp(0);
        Self::by(
            Caller { token, key_date, tenant: None, is_forks_only: false, source: None, address },
            id,
        )
    }

    /// Adds the parsed body, so that a repeat may differ in spacing and in the order of its fields.
    pub fn with_body(self, body: &impl Serialize) -> Self {
        let json = serde_json::to_vec(body).expect("a body is plain data");
        Self { body: digest(&SHA256, &json).as_ref().first_chunk().copied(), ..self }
    }
}

/// Says that a request took effect, or that it never will. It is written in the same transaction
/// as the effect, or before the refusal is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub request: u128,
    pub written_at: Timestamp,
    /// What its repeats must give too: mostly the id of what it [was about](Receipt::about).
    pub made: Option<String>,
    /// The digest of the request's body.
    pub body: Option<[u8; 16]>,
    pub refusal: Option<Error>,
}

impl Receipt {
    pub fn new(request: RequestId) -> Self {
        let RequestId { id: request, body, .. } = request;
        Self { request, written_at: Timestamp::now(), made: None, body, refusal: None }
    }

    /// Notes the id of the branch or tenant that `request` acted on, since a name can pass to another.
    pub fn about(request: RequestId, id: impl Display) -> Self {
        Self { made: Some(id.to_string()), ..Self::new(request) }
    }

    /// Like [`Receipt::about`], for a request whose own receipt holds something else that Silt 0.2
    /// reads. This one goes beside it, under another key.
    pub fn annex(request: RequestId, ids: impl Display) -> Self {
        Self { request: !request.id, ..Self::about(request, ids) }
    }

    pub async fn annex_of(transaction: &Transaction, request: RequestId) -> Result<Self> {
        Ok(transaction.get(&Self::at(!request.id)).await?.unwrap_or_else(|| Self::new(request)))
    }

    /// Silt 0.2 noted no ids, so its receipts are about whatever has the name.
    pub fn is_about(&self, id: impl Display) -> bool {
        self.made.as_ref().is_none_or(|ids| ids.split(' ').any(|it| it == id.to_string()))
    }

    /// The receipt of an earlier coming of `request`. Refuses a key that came with another body,
    /// and a request that was refused before.
    pub async fn find(transaction: &Transaction, request: RequestId) -> Result<Option<Self>> {
        match transaction.get(&Self::at(request.id)).await? {
            Some(Self { body, .. }) if body.is_some() && body != request.body => Err(
                Error::conflict("this Idempotency-Key was used for a request with another body"),
            ),
            Some(Self { refusal: Some(refusal), .. }) => Err(refusal),
            None if request.arrived.is_some_and(|arrived| arrived.elapsed() > HELD_UP_MAX) => {
                Err(Error::unavailable("the request was held up for too long"))
            }
            // Another controller may have made the change, and confirmed nothing yet.
            receipt => Ok(receipt.inspect(|_| transaction.leave_trace())),
        }
    }

    /// Spares a guessing transaction the read, since few requests are repeats.
    pub fn expect_none(transaction: &Transaction, request: RequestId) {
        transaction.expect_absent(Self::at(request.id));
    }

    fn at(request: u128) -> Key<Self> {
        Key::new(format_args!("{request:032x}"))
    }
}

impl Rows {
    /// Whether `request` has taken effect. It fails as [`Receipt::find`] does.
    pub async fn has_receipt(&self, request: RequestId) -> Result<bool> {
        let find = |transaction| async move { Receipt::find(&transaction, request).await };
        Ok(request.arrived.is_some() && self.transact(find).await?.is_some())
    }

    /// For a request whose effect is no one transaction, and is safe to repeat. Returns the receipt of
    /// its first coming.
    pub async fn put_receipt(&self, request: RequestId, branch: &Branch) -> Result<Receipt> {
        let new = &Receipt::about(request, branch.id);
        let put = |transaction| async move {
            Ok(Receipt::find(&transaction, request).await?.unwrap_or_else(|| {
                transaction.put(new);
                new.clone()
            }))
        };
        if request.arrived.is_some() { self.transact(put).await } else { Ok(new.clone()) }
    }

    /// Has `act` answer `request`, and makes a refusal final: another copy of the request may be
    /// held up on its way, and would act on whatever has the name by then.
    pub async fn answer<T, F>(&self, request: RequestId, act: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let is_final = |error: &Error| !error.may_be_local() || error.kind() == ErrorKind::Denied;
        let refusal = &match act().await {
            Err(error) if request.arrived.is_some() && is_final(&error) => error,
            outcome => return outcome,
        };
        let record = self.transact(|transaction| async move {
            Token::check_in_force(&transaction, request.caller.token, request.caller.key_date)
                .await?;
            if let Some(receipt) = transaction.get(&Receipt::at(request.id)).await? {
                return Ok(receipt.refusal.is_none());
            }
            let text = refusal.to_string();
            let text = &text[..text.floor_char_boundary(REFUSAL_BYTES_MAX)];
            let refusal = Some(Error::new(refusal.kind(), text));
            transaction.put(&Receipt { refusal, ..Receipt::new(request) });
            Ok(false)
        });
        // If another copy took effect, perhaps since the refusal, this one is answered as a repeat.
        let has_taken_effect = record.await?;
        if has_taken_effect { act().await } else { Err(refusal.clone()) }
    }
}

impl Row for Receipt {
    const TABLE: &str = "receipt";

    fn key(&self) -> Key<Self> {
        Self::at(self.request)
    }
}
