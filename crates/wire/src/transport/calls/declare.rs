//! How a protocol lists its calls.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::transport::Encoding;

/// The arguments of one call. [`service!`](crate::service) makes such a type for each.
pub trait Call: Serialize + DeserializeOwned {
    /// Stands for the call on the wire, so it outlasts a release.
    const NAME: &str;
    /// Of both the arguments and the answer.
    const ENCODING: Encoding;
    type Answer: Serialize + DeserializeOwned + 'static;
}

/// Is shown each call of a protocol.
pub trait CallVisitor {
    fn visit<C: Call>(&mut self);
}

/// Declares a protocol's calls: a `Client` that makes them, a `Service` trait that answers them,
/// and `serve`, which connects that trait to an [`Incoming`](crate::Incoming).
///
/// Calls and arguments go by their names, so their order is free. A call is
/// [tagged](Encoding::Tagged) unless it ends in `as Compact`. A node that does not know a call
/// answers `Unavailable`.
#[macro_export]
macro_rules! service {
    (@encoding) => { $crate::transport::Encoding::Tagged };
    (@encoding $encoding:ident) => { $crate::transport::Encoding::$encoding };
    ($protocol:expr; $(
        $(#[$doc:meta])*
        fn $call:ident($($(#[$serde:meta])* $name:ident: $type:ty),* $(,)?)
            -> $answer:ty $(as $encoding:ident)?;
    )*) => {
        pub const PROTOCOL: $crate::Protocol = $protocol;

        $(
            #[allow(non_camel_case_types)]
            #[derive(serde::Serialize, serde::Deserialize)]
            struct $call { $($(#[$serde])* $name: $type),* }

            impl $crate::transport::calls::Call for $call {
                const NAME: &str = stringify!($call);
                const ENCODING: $crate::transport::Encoding = $crate::service!(@encoding $($encoding)?);
                type Answer = $answer;
            }
        )*

        /// Lists the calls, for the test that pins their formats.
        pub fn visit_calls(visitor: &mut impl $crate::transport::calls::CallVisitor) {
            $(visitor.visit::<$call>();)*
        }

        /// Makes this protocol's calls. Clones share a connection, which reopens when needed.
        #[derive(Clone)]
        pub struct Client(pub(crate) $crate::transport::calls::Caller);

        impl Client {
            pub fn new(dialer: &$crate::Dialer, node: silt_base::NodeName) -> Self {
                Self(dialer.caller(node, PROTOCOL))
            }

            /// The same client with another limit on each call's time.
            #[must_use]
            pub fn with_timeout(&self, timeout: std::time::Duration) -> Self {
                Self(self.0.with_timeout(timeout))
            }

            /// The protocol version on which the two ends have agreed.
            pub async fn version(&self) -> silt_base::Result<$crate::transport::Version> {
                self.0.version().await
            }

            $($(#[$doc])*
            pub async fn $call(&self, $($name: $type),*) -> silt_base::Result<$answer> {
                self.0.call(&$call { $($name),* }).await
            })*
        }

        /// Answers this protocol's calls. Each method must check what `caller` is allowed.
        pub trait Service: Send + Sync + 'static {
            $($(#[$doc])*
            fn $call(&self, caller: &$crate::Principal, $($name: $type),*)
                -> impl Future<Output = silt_base::Result<$answer>> + Send;)*
        }

        /// Answers calls until the connection ends. A call that has begun runs to its end.
        pub async fn serve(incoming: $crate::Incoming, service: std::sync::Arc<impl Service>) {
            let caller = std::sync::Arc::new(incoming.principal);
            $crate::transport::calls::serve(incoming.stream, incoming.version, |request| {
                let (service, caller) = (service.clone(), caller.clone());
                match request.name() {
                    $(stringify!($call) => request.answer(|$call { $($name),* }| async move {
                        service.$call(&caller, $($name),*).await
                    }),)*
                    _ => request.refuse_as_unknown(),
                }
            })
            .await
        }
    };
}
