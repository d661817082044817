//! Has a gateway check the passwords that roles have in Postgres. The forwarder sees no hash of one.

use silt_base::{Error, Result};
use silt_login::forwarding::{Answer, Ask};
use silt_login::messages::{Message, malformed};
use silt_login::scram::Proof;
use silt_wire::protocol::control::Login;
use silt_wire::security::{PasswordStamp, Salting};

use super::{GatewayId, Upstream};

impl Upstream {
    /// `None` if no password of the role's own opens the branch through this forwarder.
    pub async fn salting_of(&self, role: &str) -> Result<Option<Salting>> {
        let login = &self.credentials.login;
        if !login.takes_role_passwords()
            || login.role == Login::ADMIN_ROLE
            || self.gateways.is_older(GatewayId::FIRST)
        {
            return Ok(None);
        }
        match self.confirm(&Ask::Salting { role: role.into() }).await {
            Ok(Answer::Salting(salting)) => Ok(salting),
            Ok(_) => Err(malformed()),
            // The gateway is of a release that knows no such question.
            Err(refusal) if refusal.code() == Message::refusal(&malformed()).field(b'C') => {
                Ok(None)
            }
            Err(refusal) => Err(Error::unavailable(refusal)),
        }
    }

    /// SCRAM's last message, unless the password is wrong.
    pub async fn check(&self, role: &str, proof: Proof) -> Result<Option<(String, PasswordStamp)>> {
        let ask = Ask::Check { role: role.into(), proof };
        match self.confirm(&ask).await.map_err(Error::unavailable)? {
            Answer::Proven(proven) => Ok(proven),
            _ => Err(malformed()),
        }
    }
}
