//! A record that an acceptor held through a restore brings back no timeline that was deleted.

use std::fs;

use silt_testkit::{files_under, until};

use super::Shop;
use super::backups::block_folder;

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];

#[tokio::test]
async fn neither_a_purged_branch_nor_the_state_before_a_reset_gets_its_name_back() {
    let shop = Shop::with_backup().await;
    let (cluster, records) = (&shop.cluster, shop.cluster.dir().join("objects/first-members"));
    shop.until_witnessed_by(&ACCEPTORS).await;
    let held = |node| files_under(&cluster.dir_of(node).join("held-records"));
    let until_each_holds = async |count| {
        let is_so = async || ACCEPTORS.into_iter().all(|node| held(node).len() == count);
        until("acceptors hold what object storage lacks", is_so).await;
    };
    let unblock = || {
        fs::remove_file(&records).unwrap();
        // A put may make the folder again at once.
        let aside = cluster.dir().join("first-members");
        for file in files_under(&aside) {
            let home = records.join(file.strip_prefix(&aside).unwrap());
            fs::create_dir_all(home.parent().unwrap()).unwrap();
            fs::rename(file, home).unwrap();
        }
        fs::remove_dir_all(aside).unwrap();
    };
    let mut stale = Vec::new();
    let mut keep = |files: Vec<_>| {
        stale.extend(files.into_iter().filter_map(|it| Some((fs::read(&it).ok()?, it))));
    };

    shop.fork("reset", "main", None).await.unwrap();
    shop.write("reset", 2).await;
    until("it is recorded", async || files_under(&records).len() == 2).await;
    until_each_holds(0).await;
    keep(files_under(&records));
    block_folder(cluster, "first-members");
    shop.fork("purged", "main", None).await.unwrap();
    shop.write("purged", 2).await;
    until_each_holds(1).await;
    keep(held(ACCEPTORS[0]));
    unblock();
    until_each_holds(0).await;

    shop.api.remove_branch("shop", "purged", true).await.unwrap();
    cluster.silt("branch reset shop/reset").await;
    until("both are reclaimed", async || files_under(&records).len() == 1).await;
    block_folder(cluster, "first-members");
    shop.write("reset", 3).await;
    until_each_holds(1).await;
    cluster.silt("down").await;
    unblock();
    // As if an acceptor had missed a release, and object storage a deletion.
    stale.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    shop.restore_catalog(true, &ACCEPTORS).await;
    until_each_holds(0).await;
    shop.api.branch("shop", "purged").await.expect_err("a purged branch is back");
    assert_eq!(shop.steps("reset").await, "1,3");
}
