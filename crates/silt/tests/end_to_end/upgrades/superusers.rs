//! The hosts of 0.3 log in as `admin`, so a superuser gets another name only after the upgrade.

use silt_testkit::Session;

use super::release::Upgraded;
use crate::branches::import_sources::primary;

const WHO: &str = "select current_user, current_setting('is_superuser')";

#[tokio::test]
async fn the_superuser_is_called_admin_until_the_upgrade_is_finished() {
    let (Upgraded { cluster, .. }, (source, session)) =
        tokio::join!(Upgraded::from("version-6"), primary(1));
    let from = format!("postgresql:///postgres?user=postgres&host={}", source.root().display());
    let import = |tenant, options| format!("tenant import {tenant} --from {from} {options}");
    let [files, copy] = [import("files", ""), import("copy", "--logical")];
    tokio::join!(cluster.silt(&files), cluster.silt(&copy));
    assert_eq!(cluster.connect("files/main --admin").await.value(WHO).await, "admin|on");
    let url = cluster.url("copy/main --admin").await;
    assert_eq!(Session::connect(&url).await.value(WHO).await, "admin|on");

    session.execute("create role admin login").await;
    let refresh = import("copy", "--refresh --unmasked");
    for line in [&import("other", ""), &refresh] {
        assert!(cluster.try_silt(line).await.failure().contains("silt upgrade finish"));
    }
    cluster.silt("upgrade finish").await;
    cluster.silt(&refresh).await;
    assert_eq!(Session::connect(&url).await.value(WHO).await, "silt_admin|on");

    // What an import of 0.3 made of a source that had a superuser `admin`.
    let earlier =
        "update pg_authid set rolname = 'first_admin', rolcanlogin = false where oid = 10;
        create role admin superuser login";
    cluster.connect("files/main --admin").await.execute(earlier).await;
    assert_eq!(cluster.connect("files/main --admin").await.value(WHO).await, "admin|on");
}
