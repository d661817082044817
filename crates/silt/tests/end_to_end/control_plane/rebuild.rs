//! `silt rebuild`: a cluster comes back from object storage and its secrets.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use silt_api::{At, CreateTenant, RestoreBranch};
use silt_base::Lsn;
use silt_testkit::{Builder, Cluster, Session, files_under, run, until};

use super::{Shop, steps};

impl Shop {
    async fn with(builder: Builder) -> Self {
        let builder = builder.setting("SILT_LOG_UPLOAD_AGE", "1h");
        let shop = Self::start_with(builder, CreateTenant::named("shop")).await;
        shop.write("main", 1).await;
        shop
    }

    async fn nodes(&self, prefix: &str) -> Vec<String> {
        let status = self.cluster.json("status").await;
        let names =
            status["nodes"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap());
        names.filter(|name| name.starts_with(prefix)).map(String::from).collect()
    }

    /// Kills the nodes whose names start with `prefix`, and deletes their disks.
    async fn destroy(&self, prefix: &str) {
        for node in self.nodes(prefix).await {
            self.cluster.kill_node(&node).await;
            fs::remove_dir_all(self.cluster.dir_of(&node)).unwrap();
        }
    }

    /// On etcd, the new catalog is in the empty `namespace`.
    async fn rebuild(&self, namespace: &str, arguments: &str) -> String {
        let mut command = self.cluster.command(&format!("rebuild {arguments}"));
        run(command.env("SILT_ETCD_NAMESPACE", namespace)).await.success()
    }

    /// Garbage collection of uploaded history waits for the backup.
    async fn until_backed_up(&self) {
        self.api.update_tenant("shop", &history(0)).await.unwrap();
        self.api.cleanup("shop", "main").await.unwrap();
    }
}

fn history(seconds: u64) -> silt_api::UpdateTenant {
    silt_api::UpdateTenant { history_seconds: Some(seconds), ..Default::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_has_lost_every_disk_comes_back_with_all_that_was_uploaded() {
    for builder in [Cluster::builder().embedded(), Cluster::builder().distributed()] {
        let shop = Shop::with(builder).await;
        let early = shop.api.lsn("shop", "main").await.unwrap();
        for fork in ["written", "unwritten", "deleted"] {
            shop.fork(fork, "main", None).await.unwrap();
        }
        shop.write("written", 2).await;
        shop.write("main", 3).await;
        shop.write("main", 4).await;
        shop.cool(&["main", "written"]).await;
        shop.api.upload("shop", "written").await.unwrap();
        shop.api.remove_branch("shop", "deleted", true).await.unwrap();
        shop.until_backed_up().await;
        shop.write("main", 5).await;
        let url = shop.url("written", None).await.unwrap();
        let refusal = shop.cluster.try_silt("rebuild").await.failure();
        assert!(refusal.contains("is running"), "{refusal}");
        shop.destroy("").await;

        let listing = shop.rebuild("second/", "").await;
        assert!(
            listing.contains("shop/main") && listing.contains("Nothing was changed"),
            "{listing}"
        );
        shop.cluster.silt("rescue --accept-loss").await;
        assert_eq!(shop.steps("main").await, "1,3,4");
        assert_eq!(steps(&Session::connect(&url).await).await, "1,2");
        assert_eq!(shop.steps("unwritten").await, "1");
        assert!(shop.api.branch("shop", "deleted").await.is_err());
        shop.fork("past", "main", Some(early)).await.unwrap();
        assert_eq!(shop.steps("past").await, "1");

        shop.write("main", 6).await;
        shop.cool(&["main"]).await;
        shop.until_backed_up().await;
        shop.destroy("").await;
        shop.rebuild("third/", "--accept-loss").await;
        assert_eq!(shop.steps("main").await, "1,3,4,6");
        shop.cluster.silt("scrub").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn losing_the_catalog_under_load_loses_no_commit() {
    for builder in [Cluster::builder().embedded(), Cluster::builder().distributed()] {
        let shop = Shop::with(builder).await;
        shop.until_backed_up().await;
        let (url, is_over) = (shop.url("main", None).await.unwrap(), AtomicBool::new(false));
        let write = async {
            let (mut acknowledged, mut session) = (Vec::new(), None);
            for step in (2..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let Some(open) = &session else {
                    session = Session::try_connect(&url).await.ok();
                    continue;
                };
                match open.try_rows(&format!("insert into steps values ({step})")).await {
                    Ok(_) => acknowledged.push(step.to_string()),
                    Err(_) => session = None,
                }
            }
            acknowledged
        };
        let lose = async {
            for number in 0..10 {
                shop.fork(&format!("fork-{number}"), "main", None).await.unwrap();
                shop.write(&format!("fork-{number}"), 0).await;
            }
            shop.destroy("controller").await;
            assert!(shop.rebuild("second/", "").await.contains("Nothing to rescue"));
            shop.write("main", 0).await;
            is_over.store(true, Ordering::Relaxed);
        };
        let (acknowledged, ()) = tokio::join!(write, lose);

        shop.cool(&["main"]).await;
        let kept = shop.connect("main").await.rows("select step from steps").await;
        let kept = std::collections::HashSet::<_>::from_iter(kept);
        assert!(acknowledged.len() > 10 && acknowledged.iter().all(|step| kept.contains(step)));
        // The last forks may be lost with the catalog, but none is back without its commit.
        for fork in (0..10).map(|number| format!("fork-{number}")) {
            if shop.api.branch("shop", &fork).await.is_ok() {
                assert!(shop.steps(&fork).await.starts_with("0,1"), "{fork}");
            }
        }
    }
}

/// Runs `meanwhile`, loses the catalog and all that its backup got since, and rebuilds.
async fn lose_changes(shop: &Shop, meanwhile: impl AsyncFnOnce()) {
    shop.until_backed_up().await;
    let backup = shop.cluster.dir().join("objects/catalog-backup");
    let before = files_under(&backup);
    meanwhile().await;
    shop.destroy("controller").await;
    let is_new = |path: &&Path| !before.iter().any(|old| old == path);
    files_under(&backup)
        .iter()
        .map(|it| &**it)
        .filter(is_new)
        .try_for_each(fs::remove_file)
        .unwrap();
    shop.rebuild("", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wal_that_moved_after_the_last_backup_is_found_and_moves_on() {
    let shop = Shop::with(Cluster::builder().embedded()).await;
    lose_changes(&shop, async || {
        shop.cluster.silt("up --detach --acceptors 6").await;
        for node in ["acceptor-1", "acceptor-2", "acceptor-3"] {
            shop.cluster.silt(&format!("node drain {node}")).await;
        }
        shop.write("main", 2).await;
        shop.cool(&["main"]).await;
    })
    .await;

    // The catalog has the first three as members. From there, it would move the WAL as generation
    // 2 and 3, which the acceptors know as others.
    shop.cluster.silt("up --detach --acceptors 9").await;
    for number in [4, 5, 6, 1, 2, 3] {
        shop.cluster.silt(&format!("node drain acceptor-{number}")).await;
    }
    shop.write("main", 3).await;
    shop.cool(&["main"]).await;
    for number in 1..=6 {
        shop.destroy(&format!("acceptor-{number}")).await;
    }
    assert_eq!(shop.steps("main").await, "1,2,3");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_branch_that_was_deleted_or_restored_after_the_last_backup_takes_no_write() {
    let shop = Shop::with(Cluster::builder().embedded()).await;
    let mut heads = Vec::<Lsn>::new();
    for fork in ["deleted", "restored"] {
        shop.fork(fork, "main", None).await.unwrap();
        heads.push(shop.write(fork, 2).await);
    }
    lose_changes(&shop, async || {
        shop.write("restored", 3).await;
        let back = RestoreBranch { at: At::Position(heads[1]), keep_as: None };
        shop.api.restore_branch("shop", "restored", &back).await.unwrap();
        shop.api.remove_branch("shop", "deleted", true).await.unwrap();
    })
    .await;

    let api = shop.cluster.api().await.retrying_for(Duration::ZERO);
    for fork in ["deleted", "restored"] {
        assert!(Session::try_connect(&shop.url(fork, None).await.unwrap()).await.is_err());
    }
    shop.fork("again", "restored", Some(heads[1])).await.unwrap();
    assert_eq!(shop.steps("again").await, "1,2");
    for fork in ["deleted", "restored"] {
        until("it is deleted", async || api.remove_branch("shop", fork, true).await.is_ok()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn splits_that_the_backup_lacks_are_made_again_and_their_old_layers_freed() {
    let shop = Shop::with(Cluster::builder().embedded()).await;
    shop.fork("before", "main", None).await.unwrap();
    shop.write("before", 9).await;
    shop.api.upload("shop", "before").await.unwrap();
    lose_changes(&shop, async || {
        for (step, count) in [(2, 2), (3, 6)] {
            shop.api.split_tenant("shop", count).await.unwrap();
            shop.write("main", step).await;
            shop.api.upload("shop", "main").await.unwrap();
        }
        shop.write("main", 4).await;
    })
    .await;
    assert_eq!(shop.api.tenant("shop").await.unwrap().shards, 6);
    shop.write("main", 5).await;
    shop.cool(&["main"]).await;
    shop.until_backed_up().await;
    let layers = shop.cluster.tenant_objects().into_iter().map(|it| it.display().to_string());
    assert_eq!(Vec::from_iter(layers.filter(|it| it.contains("-of-2/"))), [""; 0]);

    // No shard of the last split has a manifest of its own when every disk is lost.
    shop.api.split_tenant("shop", 12).await.unwrap();
    shop.api.upload("shop", "main").await.unwrap();
    shop.destroy("").await;
    shop.rebuild("", "--accept-loss").await;
    assert_eq!(shop.steps("main").await, "1,2,3,4,5");
    assert_eq!(shop.steps("before").await, "1,9");
    shop.cluster.amcheck("shop/main").await;
    shop.cluster.silt("scrub").await;
}
