//! A certificate for one process on a client's machine.

use rcgen::KeyPair;
use silt_base::{Error, Result};

use super::{Identity, new_authority, random, server_parameters};
use crate::Role;

impl Identity {
    /// A new certificate for `names`, and its authority in PEM. The authority's key is forgotten,
    /// so whoever trusts it trusts nothing but this certificate.
    pub fn throwaway(names: Vec<String>) -> Result<(Self, String)> {
        let authority = new_authority(random()?).map_err(Error::internal)?;
        let key = KeyPair::generate().map_err(Error::internal)?;
        let certificate = server_parameters(Role::Gateway, names)
            .and_then(|parameters| parameters.signed_by(&key, &authority))
            .map_err(Error::invalid)?;
        let identity = Self::from_pem(certificate.pem().as_bytes(), key.serialize_pem().as_bytes());
        Ok((identity?, authority.pem()))
    }
}
