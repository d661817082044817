//! Earlier releases took `PASSWORD 'dev'` and ignored it, so an upgrade must not make it a login.

use silt_testkit::until;

use super::release::Upgraded;
use crate::security::role_passwords::opens;

#[tokio::test]
async fn only_passwords_that_are_set_after_the_upgrade_count() {
    let Upgraded { cluster, .. } = Upgraded::from("version-6").await;
    let early = cluster.create_tenant("logins").await;
    early.execute("CREATE ROLE old LOGIN PASSWORD 'dev'; CREATE ROLE new LOGIN").await;
    let url = cluster.url("logins/main").await;
    assert!(!opens(&url, "old", "dev").await);

    // The writer from before the upgrade goes on.
    cluster.silt("upgrade finish").await;
    let change = "ALTER ROLE old CONNECTION LIMIT 5; ALTER ROLE new PASSWORD 'new'";
    cluster.connect("logins/main").await.execute(change).await;
    until("the gateway has learnt the version", async || opens(&url, "new", "new").await).await;
    assert!(!opens(&url, "old", "dev").await);
}
