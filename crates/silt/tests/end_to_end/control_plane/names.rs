//! Deleting, expiring, resetting and restoring branches, and deleting tenants.

use futures::future::join_all;
use silt_api::{CreateBranch, CreateTenant, RestoreBranch, StartCompute, UpdateBranch};
use silt_base::ErrorKind::{Conflict, NotFound, Unavailable};
use silt_testkit::{Session, until};

use super::{Shop, assert_fails, steps};

#[tokio::test]
async fn children_outlive_their_deleted_parents() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    shop.fork("parent", "main", None).await.unwrap();
    shop.write("parent", 2).await;
    shop.fork("child", "parent", None).await.unwrap();
    shop.write("parent", 3).await;
    let (url, open) = (shop.url("parent", None).await.unwrap(), shop.connect("parent").await);

    shop.api.delete_branch("shop", "parent").await.unwrap();
    shop.api.set_protected("shop", "main", false).await.unwrap();
    shop.api.remove_branch("shop", "main", true).await.unwrap();
    assert!(open.try_rows("insert into steps values (4)").await.is_err());
    assert!(Session::try_connect(&url).await.is_err());
    assert_fails(shop.api.branch("shop", "parent").await, NotFound, "shop/parent");
    assert_fails(shop.api.reset_branch("shop", "child").await, Conflict, "was deleted");

    // Neither parent was ever uploaded, so the child reads their logs.
    shop.cool(&["child"]).await;
    assert_eq!(shop.steps("child").await, "1,2");
    shop.api.cleanup("shop", "child").await.unwrap();
    shop.cool(&["child"]).await;
    assert_eq!(shop.steps("child").await, "1,2");

    shop.fork("parent", "child", None).await.unwrap();
    assert!(Session::try_connect(&url).await.is_err(), "the old password opens a namesake");
    for branch in ["child", "parent"] {
        assert!(!shop.objects().is_empty());
        shop.api.delete_branch("shop", branch).await.unwrap();
    }
    until("the whole chain is reclaimed", async || shop.objects().is_empty()).await;
}

#[tokio::test]
async fn a_branch_goes_when_its_time_is_up_unless_that_is_put_off() {
    let shop = Shop::start().await;
    for name in ["spared", "doomed"] {
        let wanted = CreateBranch { ttl_seconds: Some(3600), ..CreateBranch::fork(name, "main") };
        shop.api.create_branch("shop", &wanted).await.unwrap();
    }
    shop.write("doomed", 1).await;
    shop.fork("heir", "doomed", None).await.unwrap();
    let unchanged = shop.api.update_branch("shop", "spared", &UpdateBranch::default()).await;
    assert!(unchanged.unwrap().expires_at.is_some());
    assert!(shop.cluster.json("branch expire shop/spared").await["expires_at"].is_null());
    shop.cluster.silt("branch expire shop/doomed --ttl 1s").await;
    until("it expires", async || shop.api.branch("shop", "doomed").await.is_err()).await;
    let left = shop.api.all_branches("shop", "").await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| &*it.name)), ["heir", "main", "spared"]);
    assert_eq!(shop.steps("heir").await, "1");
}

#[tokio::test]
async fn a_reset_keeps_the_url_and_fences_the_old_writer() {
    let shop = Shop::start().await;
    shop.write("main", 1).await;
    let before = shop.fork("work", "main", None).await.unwrap();
    let url = before.url.unwrap();
    let old = Session::connect(&url).await;
    old.execute("insert into steps values (2)").await;
    shop.fork("child", "work", None).await.unwrap();
    shop.write("main", 3).await;

    let after = shop.api.reset_branch("shop", "work").await.unwrap();
    assert_ne!(after.timeline, before.timeline);
    assert!(old.try_rows("insert into steps values (4)").await.is_err());
    assert_eq!(steps(&Session::connect(&url).await).await, "1,3");
    assert_eq!(shop.steps("child").await, "1,2");
    assert_fails(shop.api.reset_branch("shop", "main").await, Conflict, "no parent");
}

#[tokio::test]
async fn a_restore_keeps_the_old_state_and_the_past_of_both() {
    let shop = Shop::start().await;
    let mut after = Vec::new();
    for step in 1..=4 {
        after.push(shop.write("main", step).await);
    }
    let url = shop.url("main", None).await.unwrap();
    let wanted = RestoreBranch { at: after[1].into(), keep_as: None };
    let kept = shop.api.restore_branch("shop", "main", &wanted).await.unwrap().kept.name;
    Session::connect(&url).await.execute("insert into steps values (5)").await;
    shop.write(&kept, 6).await;
    shop.api.cleanup("shop", "main").await.unwrap();

    assert_eq!(shop.steps("main").await, "1,2,5");
    assert_eq!(shop.steps(&kept).await, "1,2,3,4,6");
    assert_eq!(shop.steps_at("main", after[0]).await, "1");
    assert_eq!(shop.steps_at(&kept, after[2]).await, "1,2,3");
    let wanted = RestoreBranch { keep_as: Some(kept), ..wanted };
    assert_fails(shop.api.restore_branch("shop", "main", &wanted).await, Conflict, "already");
}

#[tokio::test]
async fn a_name_stays_until_its_writer_is_fenced_and_a_new_controller_finishes() {
    let shop = Shop::start().await;
    shop.fork("work", "main", None).await.unwrap();
    shop.write("work", 1).await;
    shop.write("main", 2).await;
    for node in ["acceptor-1", "acceptor-2"] {
        shop.cluster.kill_node(node).await;
    }
    let impatient = shop.api.retrying_for(Default::default());
    assert_fails(impatient.delete_branch("shop", "work").await, Unavailable, "fenced");
    assert_eq!(shop.api.all_branches("shop", "work").await.unwrap().len(), 1);

    shop.cluster.kill_node("controller-1").await;
    for node in ["controller-1", "acceptor-1"] {
        shop.cluster.start_node(node).await;
    }
    until("it is gone", async || shop.api.all_branches("shop", "work").await.unwrap().is_empty())
        .await;
}

#[tokio::test]
async fn racing_requests_make_one_branch_and_one_compute() {
    let shop = Shop::start().await;
    let forks = join_all((0..16).map(|_| shop.fork("work", "main", None))).await;
    assert_eq!(forks.iter().flatten().count(), 1);
    let wakes = (0..16).map(|_| shop.api.start_compute("shop", "work", StartCompute::default()));
    let ids = Vec::from_iter(join_all(wakes).await.into_iter().map(|woken| woken.unwrap().id));
    assert_eq!(ids, [ids[0]; 16]);
}

#[tokio::test]
async fn deleting_a_tenant_fences_its_writers_and_returns_the_space() {
    let shop = Shop::start().await;
    shop.fork("work", "main", None).await.unwrap();
    let past = shop.write("work", 1).await;
    assert_eq!(shop.steps_at("work", past).await, "1");
    let open = shop.connect("work").await;
    shop.api.cleanup("shop", "work").await.unwrap();
    assert!(shop.api.storage("shop").await.unwrap().bytes > 0);

    shop.api.remove_tenant("shop", true).await.unwrap();
    assert!(open.try_rows("insert into steps values (2)").await.is_err());
    shop.api.create_tenant(&CreateTenant::named("shop")).await.unwrap();
    assert_eq!(shop.api.all_branches("shop", "").await.unwrap().len(), 1);
    until("its objects are gone", async || shop.objects().is_empty()).await;
    assert!(shop.connect("main").await.try_rows("select from steps").await.is_err());
}

#[tokio::test]
async fn a_deleted_branch_leaves_no_statistics_on_its_compute_host() {
    let shop = Shop::start().await;
    let has_file = |timeline: silt_base::TimelineId| {
        shop.cluster.dir_of("compute-1").join(format!("statistics/{timeline}")).exists()
    };
    let main = shop.api.branch("shop", "main").await.unwrap().timeline;
    let work = shop.fork("work", "main", None).await.unwrap().timeline;
    shop.write("work", 1).await;
    shop.cool(&["main", "work"]).await;
    assert!(has_file(work));
    shop.api.delete_branch("shop", "work").await.unwrap();
    silt_testkit::until("its statistics are gone", async || !has_file(work)).await;
    assert!(has_file(main));
}

#[tokio::test]
async fn a_reset_and_a_restore_start_the_time_to_live_again() {
    let (shop, hour) = (Shop::start().await, std::time::Duration::from_secs(3600));
    let deadline = async |name| shop.api.branch("shop", name).await.unwrap().expires_at;
    shop.cluster.silt("branch create shop/pr --ttl 1h").await;
    let restore =
        format!("branch restore shop/pr --keep-as old --at {}", shop.write("pr", 1).await);
    for (command, renewed) in [(&*restore, &["pr", "old"][..]), ("branch reset shop/pr", &["pr"])] {
        let before = silt_api::Timestamp::now();
        shop.cluster.silt(command).await;
        for name in renewed {
            let due = deadline(name).await.unwrap();
            assert!(before + hour <= due && due <= silt_api::Timestamp::now() + hour, "{name}");
        }
    }

    // A time to live that has been lifted does not come back, and one that is renewed still ends.
    for command in ["protect", "unprotect", "reset"] {
        shop.cluster.silt(&format!("branch {command} shop/pr")).await;
    }
    assert_eq!(deadline("pr").await, None);
    shop.cluster.silt("branch create shop/brief --ttl 5s").await;
    shop.api.reset_branch("shop", "brief").await.ok();
    silt_testkit::until("it expires", async || shop.api.branch("shop", "brief").await.is_err())
        .await;
}
