//! A controller may be killed at any step: each request takes effect once, and nothing is leaked.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use silt_api::{CreateTenant, RestoreBranch};
use silt_testkit::{Cluster, Session, eventually, until};

use super::{Shop, steps};

const KILLS: u32 = 12;
const CLIENTS: u32 = 4;

impl Shop {
    async fn connect_patiently(&self, branch: &str) -> Session {
        let url = eventually("there is a URL", async || self.url(branch, None).await.ok()).await;
        eventually("it wakes", async || Session::try_connect(&url).await.ok()).await
    }

    async fn check_and_write(&self, branch: &str, expected: &str, step: u32) {
        let session = self.connect_patiently(branch).await;
        assert_eq!(steps(&session).await, expected, "{branch}");
        session.execute(&format!("insert into steps values ({step})")).await;
    }

    /// Takes one name through all that can happen to it.
    async fn live_once(&self, name: &str) {
        let (child, kept) = (&format!("{name}-child"), &format!("{name}-kept"));
        self.fork(name, "main", None).await.unwrap();
        self.check_and_write(name, "1", 2).await;
        self.api.reset_branch("shop", name).await.unwrap();
        self.check_and_write(name, "1", 3).await;
        let at = self.api.lsn("shop", name).await.unwrap().into();
        self.check_and_write(name, "1,3", 4).await;
        self.api.upload("shop", name).await.unwrap();
        let restore = RestoreBranch { at, keep_as: Some(kept.clone()) };
        self.api.restore_branch("shop", name, &restore).await.unwrap();
        self.check_and_write(name, "1,3", 5).await;
        self.fork(child, name, None).await.unwrap();
        self.api.delete_branch("shop", name).await.unwrap();
        for (branch, expected) in [(child, "1,3,5"), (kept, "1,3,4")] {
            self.check_and_write(branch, expected, 6).await;
            self.api.delete_branch("shop", branch).await.unwrap();
        }
    }
}

#[tokio::test]
async fn branches_come_and_go_while_the_controller_is_killed_again_and_again() {
    let builder = Cluster::builder().setting("SILT_CLEANUP_PERIOD", "1s");
    let shop = &Shop::start_with(builder, CreateTenant::named("shop")).await;
    shop.write("main", 1).await;
    let is_over = &Cell::new(false);
    let kill = async {
        for _ in 0..KILLS {
            tokio::time::sleep(Duration::from_millis(rand::random_range(200..1500))).await;
            shop.cluster.kill_node("controller-1").await;
            shop.cluster.start_node("controller-1").await;
        }
        is_over.set(true);
    };
    let client = async |number| {
        while !is_over.get() {
            shop.live_once(&format!("work-{number}")).await;
        }
    };
    tokio::join!(kill, join_all((0..CLIENTS).map(client)));

    assert_eq!(shop.api.all_branches("shop", "").await.unwrap().len(), 1);
    let only_main = async || shop.api.scrub("shop").await.unwrap().timelines == 1;
    until("every other timeline is reclaimed", only_main).await;
    let main = shop.api.branch("shop", "main").await.unwrap().timeline.to_string();
    until("their objects are gone", async || shop.objects().iter().all(|it| it.contains(&main)))
        .await;
    let one_compute = async || shop.cluster.figure("compute-1", "computes").await <= 1;
    until("their computes are gone", one_compute).await;
}
