//! Nodes of different releases, over real sockets.

mod calls;
mod versions;
mod waiting;

use std::sync::Arc;

use silt_base::NodeName;
use tokio::net::TcpListener;

use super::{Dialer, Greeter, Incoming, Protocol, Version, Versions};
use crate::security::{ClusterSecrets, HandshakeQueue};
use crate::{Directory, NodeEntry, Role};

const ANY_PROTOCOL: Protocol = Protocol { role: Role::Acceptor, number: 0 };

fn range(oldest: u32, newest: u32) -> Versions {
    Versions { oldest: Version(oldest), newest: Version(newest) }
}

struct Server {
    name: NodeName,
    address: String,
    secrets: ClusterSecrets,
}

impl Server {
    async fn start<Done: Future<Output = ()> + Send>(
        versions: Versions,
        handle: impl Fn(Incoming) -> Done + Send + Sync + 'static,
    ) -> Self {
        let (name, role) = ("server".parse().unwrap(), ANY_PROTOCOL.role);
        let secrets = ClusterSecrets::generate(&[]).unwrap();
        let greeter = Greeter { name, role, secrets: secrets.of(role), tls: None, versions };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (shared, mut handshakes) = (Arc::new((greeter, handle)), HandshakeQueue::default());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (shared, stranger) = (shared.clone(), handshakes.enter().await);
                tokio::spawn(async move {
                    if let Ok(incoming) = shared.0.accept(socket, stranger).await {
                        shared.1(incoming).await;
                    }
                });
            }
        });
        Self { name, address, secrets }
    }

    fn dialer(&self, versions: Versions) -> Dialer {
        let (directory, address) = (Directory::default(), self.address.clone());
        directory.learn([(self.name, NodeEntry { role: ANY_PROTOCOL.role, address })]);
        Dialer::new(directory, &self.secrets.of(Role::Gateway), false).unwrap().speaking(versions)
    }
}
