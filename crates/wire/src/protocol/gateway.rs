//! What a gateway can be told. One of Silt 0.3 takes no calls.

use super::control::{Login, Lookup};
use crate::{Protocol, Role};

crate::service! {
    Protocol { role: Role::Gateway, number: 0 };

    /// From a controller that has just committed a fork and its writer: what a look-up of `login`
    /// would have found then. It spares that fork's first logins the question.
    fn offer_login(login: Login, lookup: Lookup) -> ();
}
