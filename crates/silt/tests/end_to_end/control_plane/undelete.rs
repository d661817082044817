//! Production survives a leaked token and a slip of the hand.

use std::time::Duration;

use silt_api::{CreateTenant, RestoreBranch, Timestamp, UpdateBranch};
use silt_base::ErrorKind::{Conflict, Denied, NotFound};
use silt_testkit::{Session, until};

use super::{Shop, assert_fails, steps};

#[tokio::test]
async fn a_protected_branch_is_not_deleted_reset_or_given_a_time_to_live() {
    let shop = Shop::start().await;
    shop.cluster.silt("branch create shop/staging --ttl 1h").await;
    assert!(shop.cluster.json("branch protect shop/staging").await["expires_at"].is_null());
    for branch in ["main", "staging"] {
        let expire = UpdateBranch::expire_after(Some(1));
        assert_fails(shop.api.update_branch("shop", branch, &expire).await, Conflict, "protected");
        assert_fails(shop.api.reset_branch("shop", branch).await, Conflict, "protected");
        for purge in [false, true] {
            assert_fails(
                shop.api.remove_branch("shop", branch, purge).await,
                Conflict,
                "protected",
            );
        }
    }
    shop.write("staging", 1).await;
    shop.cluster.silt("branch unprotect shop/staging").await;
    shop.cluster.silt("branch reset shop/staging").await;
    shop.cluster.silt("branch undelete shop/staging --as before-reset").await;
    assert_eq!([shop.steps("staging").await, shop.steps("before-reset").await], ["", "1"]);
}

#[tokio::test]
async fn main_comes_back_with_its_history_whatever_a_tenant_s_token_does() {
    let shop = Shop::start().await;
    let (first, url) = (shop.write("main", 1).await, shop.url("main", None).await.unwrap());
    shop.write("main", 2).await;
    let thief = shop.api.with_token(Some(&shop.token("").await));
    let restore = RestoreBranch { at: first.into(), keep_as: Some("latest".into()) };
    thief.restore_branch("shop", "main", &restore).await.unwrap();
    let third = shop.write("main", 3).await;
    shop.write("main", 4).await;
    let open = shop.connect("main").await;

    thief.set_protected("shop", "main", false).await.unwrap();
    for branch in ["main", "latest"] {
        assert_fails(thief.remove_branch("shop", branch, true).await, Denied, "operator");
        assert!(thief.remove_branch("shop", branch, false).await.unwrap().purge_at.is_some());
        assert_fails(thief.remove_branch("shop", branch, true).await, Denied, "operator");
    }
    assert!(open.try_rows("insert into steps values (5)").await.is_err());
    assert!(Session::try_connect(&url).await.is_err());
    let deleted = shop.api.deleted_branches("shop").await.unwrap();
    assert_eq!(deleted.len(), 2);
    for it in deleted {
        assert_fails(
            thief.purge_deleted_branch("shop", &it.name, &it.id).await,
            Denied,
            "operator",
        );
    }

    for branch in ["main", "latest"] {
        shop.cluster.silt(&format!("branch undelete shop/{branch}")).await;
        shop.api.cleanup("shop", branch).await.unwrap();
    }
    shop.cool(&["main", "latest"]).await;
    shop.write("main", 6).await;
    assert_eq!(steps(&Session::connect(&url).await).await, "1,3,4,6");
    assert_eq!(shop.steps_at("main", third).await, "1,3");
    assert_eq!(shop.steps("latest").await, "1,2");
}

#[tokio::test]
async fn the_space_returns_with_a_purge_or_when_the_time_is_up() {
    let shop = Shop::start().await;
    let undelete = async |name| shop.api.undelete_branch("shop", name, &Default::default()).await;
    shop.fork("pr", "main", None).await.unwrap();
    assert!(shop.api.remove_branch("shop", "pr", false).await.unwrap().purge_at.is_none());
    assert_fails(undelete("pr").await, NotFound, "no deleted branch");

    shop.fork("staging", "main", None).await.unwrap();
    shop.write("staging", 1).await;
    shop.api.cleanup("shop", "staging").await.unwrap();
    shop.cluster.silt("branch protect shop/staging").await;
    for line in ["unprotect shop/staging", "delete shop/staging"] {
        shop.cluster.silt(&format!("branch {line}")).await;
    }
    let id = &shop.api.deleted_branches("shop").await.unwrap()[0].id;
    shop.cluster.silt(&format!("branch delete shop/staging --purge --id {id}")).await;
    assert_fails(undelete("staging").await, NotFound, "no deleted branch");

    shop.cluster.silt("tenant update shop --undelete-window 1s").await;
    shop.cluster.silt("branch unprotect shop/main").await;
    assert!(shop.cluster.silt("branch delete shop/main").await.contains("undelete"));
    until("all is reclaimed", async || shop.objects().is_empty()).await;
    assert_fails(undelete("main").await, NotFound, "no deleted branch");
}

#[tokio::test]
async fn a_deleted_tenant_comes_back_whole_until_it_is_purged() {
    let shop = Shop::start().await;
    let first = shop.write("main", 1).await;
    shop.write("main", 2).await;
    shop.fork("work", "main", None).await.unwrap();
    let (url, token) = (shop.url("work", None).await.unwrap(), shop.token("").await);
    let open = Session::connect(&url).await;
    open.execute("insert into steps values (3)").await;
    shop.api.cleanup("shop", "work").await.unwrap();

    shop.cluster.silt("tenant delete shop").await;
    assert!(open.try_rows("insert into steps values (4)").await.is_err());
    assert!(Session::try_connect(&url).await.is_err());
    shop.api.create_tenant(&CreateTenant::named("shop")).await.unwrap();
    assert!(shop.cluster.try_silt("tenant undelete shop").await.failure().contains("already"));
    shop.cluster.silt("tenant delete shop --purge").await;
    assert!(shop.cluster.silt("tenant list --deleted").await.contains("shop"));

    shop.cluster.silt("tenant undelete shop").await;
    // The task that would have finished the deletion falls due meanwhile.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(steps(&Session::connect(&url).await).await, "1,2,3");
    assert_eq!(shop.steps_at("main", first).await, "1");
    assert!(shop.api.with_token(Some(&token)).branch("shop", "main").await.unwrap().protected);

    for line in ["branch unprotect shop/main", "branch delete shop/main"] {
        shop.cluster.silt(line).await;
    }
    shop.cluster.silt("tenant update shop --undelete-window 1s").await;
    shop.cluster.silt("tenant delete shop").await;
    until("all is reclaimed", async || shop.objects().is_empty()).await;
    assert!(shop.cluster.try_silt("tenant undelete shop").await.failure().contains("no deleted"));
}

#[tokio::test]
async fn a_repeated_purge_spares_what_was_deleted_under_the_name_before() {
    let shop = Shop::start().await;
    shop.fork("work", "main", None).await.unwrap();
    shop.write("work", 1).await;
    for line in ["branch protect shop/work", "branch unprotect shop/work"] {
        shop.cluster.silt(line).await;
    }
    for (kind, name) in [("branch", "shop/work"), ("tenant", "shop")] {
        for verb in ["delete", "create", "delete --purge"] {
            shop.cluster.silt(&format!("{kind} {verb} {name}")).await;
        }
        let refusal = shop.cluster.try_silt(&format!("{kind} delete --purge {name}")).await;
        assert!(refusal.failure().contains("--id"));
        shop.cluster.silt(&format!("{kind} undelete {name}")).await;
        assert_eq!(shop.steps("work").await, "1");
    }
}

#[tokio::test]
async fn what_a_change_keeps_gets_its_whole_time_however_long_the_change_waited() {
    let shop = Shop::start().await;
    let first = shop.write("main", 1).await;
    shop.cluster.create_tenant("whole").await.execute("create table kept ()").await;
    for line in ["create shop/mortal --ttl 1h", "create shop/work", "protect shop/work"] {
        shop.cluster.silt(&format!("branch {line}")).await;
    }
    shop.cluster.silt("branch unprotect shop/work").await;
    tokio::join!(shop.write("work", 2), shop.write("mortal", 2));

    let away = ["acceptor-2", "acceptor-3"];
    away.iter().for_each(|node| shop.cluster.pause_node(node));
    let restore = RestoreBranch { at: first.into(), keep_as: Some("keeper".into()) };
    let changes = async {
        tokio::try_join!(
            shop.api.remove_tenant("whole", false),
            shop.api.remove_branch("shop", "work", false),
            shop.api.restore_branch("shop", "mortal", &restore),
        )
    };
    let outage = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let end = Timestamp::now();
        away.iter().for_each(|node| shop.cluster.resume_node(node));
        end
    };
    let (changes, end) = tokio::join!(changes, outage);
    changes.unwrap();

    let hours = |count| end + Duration::from_hours(count);
    assert!(shop.api.deleted_tenants("").await.unwrap()[0].purge_at >= hours(24));
    assert!(shop.api.deleted_branches("shop").await.unwrap()[0].purge_at >= hours(24));
    assert!(shop.api.branch("shop", "keeper").await.unwrap().expires_at >= Some(hours(1)));
}

#[tokio::test]
async fn a_branch_that_is_restored_before_it_is_written_keeps_its_times() {
    let shop = Shop::start().await;
    let time = shop.timed_write("main", 1).await;
    for change in ["unprotect", "delete", "undelete"] {
        shop.cluster.silt(&format!("branch {change} shop/main")).await;
    }
    shop.restore("main", time, "old").await.unwrap();
    // So that the timeline which it left is reclaimed.
    tokio::time::sleep(Duration::from_secs(3)).await;
    shop.write("old", 2).await;
    assert_eq!(shop.shown("main", time).await.unwrap(), "1");
}
