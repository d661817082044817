//! A run's fork is answered, started and logged in to before it is confirmed.

use std::time::Duration;

use silt_api::{CreateBranch, CreateTenant};
use silt_base::ErrorKind::Unavailable;
use silt_testkit::Session;

use super::backups::{block_editions, without_witnesses};
use super::{Shop, assert_fails, steps};

fn started(name: &str) -> CreateBranch {
    CreateBranch { start: true, ttl_seconds: Some(600), ..CreateBranch::fork(name, "main") }
}

#[tokio::test]
async fn only_a_client_that_asks_gets_a_fork_before_its_confirmation() {
    let shop = Shop::start_with(without_witnesses(), CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let (fork, confirmation) = shop.api.begin_fork("shop", &started("good")).await.unwrap();
    assert_eq!(steps(&Session::connect(&fork.url.unwrap()).await).await, "1");
    confirmation.await.unwrap();

    let (editions, api) = (block_editions(&shop.cluster), shop.api.retrying_for(Duration::ZERO));
    assert_fails(api.create_branch("shop", &started("plain")).await, Unavailable, "confirmed");
    let idle = api.begin_fork("shop", &CreateBranch::fork("idle", "main")).await;
    assert_fails(idle.map(drop), Unavailable, "confirmed");
    let (_, confirmation) = api.begin_fork("shop", &started("early")).await.unwrap();
    assert_fails(confirmation.await, Unavailable, "shop/early is not confirmed");

    // The client repeats its request, which finds the same fork.
    let (fork, confirmation) = shop.api.begin_fork("shop", &started("late")).await.unwrap();
    shop.cluster.kill_node("controller-1").await;
    std::fs::remove_file(editions).unwrap();
    shop.cluster.start_node("controller-1").await;
    confirmation.await.unwrap();
    assert_eq!(steps(&Session::connect(&fork.url.unwrap()).await).await, "1");
}
