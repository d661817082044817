//! The server's side of SCRAM-SHA-256 (RFC 5802 and RFC 7677), without I/O.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use silt_base::{Error, Result};
use silt_wire::security::{Salting, Verifier};

const PLAIN: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";
const BOUND_HEADER: &str = "p=tls-server-end-point,,";

/// The list of mechanisms for a connection with this channel binding data.
pub fn offer(end_point: Option<&[u8]>) -> String {
    end_point.map_or(format!("{PLAIN}\0\0"), |_| format!("{BOUND}\0{PLAIN}\0\0"))
}

/// A client's choice of mechanism, and its first message.
pub struct Opening {
    /// The client's stance on channel binding and any data for it, which it must sign.
    binding: Vec<u8>,
    message: String,
}

impl Opening {
    pub fn new(mechanism: &str, message: &str, end_point: Option<&[u8]>) -> Result<Self> {
        let (header, data) = match (mechanism, end_point) {
            (BOUND, Some(data)) => (BOUND_HEADER, data),
            (PLAIN, None) if message.starts_with('y') => ("y,,", &[][..]),
            // The client can bind, and saw no offer: someone in between has removed it.
            (PLAIN, Some(_)) if message.starts_with('y') => {
                return Err(Error::denied("SCRAM channel binding was offered, but did not arrive"));
            }
            (PLAIN, _) => ("n,,", &[][..]),
            _ => return Err(malformed()),
        };
        let message = message.strip_prefix(header).ok_or_else(malformed)?.to_owned();
        Ok(Self { binding: [header.as_bytes(), data].concat(), message })
    }

    pub fn answer(self, salting: &Salting, server_nonce: &str) -> Result<Exchange> {
        let client_nonce = self.message.split(',').nth(1).and_then(|it| it.strip_prefix("r="));
        let nonce = format!("{}{server_nonce}", client_nonce.ok_or_else(malformed)?);
        let (salt, iterations) = (BASE64.encode(&salting.salt), salting.iterations);
        Ok(Exchange {
            opening: self,
            challenge: format!("r={nonce},s={salt},i={iterations}"),
            nonce,
        })
    }
}

/// An exchange that waits for the client's proof.
pub struct Exchange {
    opening: Opening,
    nonce: String,
    challenge: String,
}

impl Exchange {
    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// The server's own proof, or `None` if the client does not know the password.
    pub fn finish(&self, client_final: &str, password: &Verifier) -> Option<String> {
        let (unproven, proof) = client_final.rsplit_once(",p=")?;
        let mut fields = unproven.split(',');
        if fields.next()?.strip_prefix("c=")? != BASE64.encode(&self.opening.binding)
            || fields.next()?.strip_prefix("r=")? != self.nonce
        {
            return None;
        }
        let transcript = format!("{},{},{unproven}", self.opening.message, self.challenge);
        let signature = password.check(transcript.as_bytes(), &BASE64.decode(proof).ok()?)?;
        Some(format!("v={}", BASE64.encode(signature)))
    }
}

pub fn new_nonce() -> String {
    BASE64.encode(rand::random::<[u8; 18]>())
}

fn malformed() -> Error {
    Error::invalid("malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_example_of_rfc_7677() {
        let salting = Salting::new(&BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap());
        let begin = |nonce| {
            let opening = Opening::new(PLAIN, "n,,n=user,r=rOprNGfwEbeRWgbNEkqO", None);
            opening.unwrap().answer(&salting, nonce).unwrap()
        };
        let exchange = begin("%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
        let last = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                    p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
        let password = salting.verifier_of(b"pencil");
        assert_eq!(
            exchange.finish(last, &password).as_deref(),
            Some("v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=")
        );
        assert_eq!(exchange.finish(last, &salting.verifier_of(b"pen")), None);
        assert_eq!(begin("another nonce").finish(last, &password), None);
    }

    #[test]
    fn channel_binding_cannot_be_stripped() {
        let accepts = |mechanism, header: &str, end_point| {
            Opening::new(mechanism, &format!("{header}n=,r=x"), end_point).is_ok()
        };
        let offered = Some(&b"hash"[..]);
        assert!(accepts(BOUND, BOUND_HEADER, offered) && accepts(PLAIN, "n,,", offered));
        assert!(accepts(PLAIN, "y,,", None) && !accepts(PLAIN, "y,,", offered));
        assert!(!accepts(BOUND, "n,,", offered) && !accepts(BOUND, BOUND_HEADER, None));
    }
}
