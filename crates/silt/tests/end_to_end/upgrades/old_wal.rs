//! An upgrade uploads the WAL that the earlier release left, whatever fails meanwhile.

use std::fs;

use silt_api::{MIGRATIONS_PENDING, TIMELINES_TO_UPLOAD};
use silt_testkit::{Cluster, eventually, until};

use super::release::{FIRST_RELEASE, TENANTS, Upgraded};
use crate::log::rescue::lose_two_disks;

const UNFINISHED: &str = "The upgrade is not finished";
const SERVERS: [&str; 2] = ["pageserver-1", "pageserver-2"];

/// Only the migration uploads.
async fn start_without(nodes: &[&str]) -> Upgraded {
    let builder = Cluster::builder().setting("SILT_LOG_UPLOAD_AGE", "1h");
    let builder = builder.setting("SILT_TIMELINE_IDLE", "1h").setting("SILT_GONE_AFTER", "1h");
    Upgraded::start(builder.without_starting(nodes), FIRST_RELEASE).await
}

async fn until_finished(cluster: &Cluster) {
    let pending = async || cluster.try_figure("controller-1", MIGRATIONS_PENDING).await;
    until("the upgrade is finished", async || pending().await == Some(0)).await;
    assert!(!cluster.silt("status").await.contains(UNFINISHED));
}

/// Nothing of the earlier release's WAL is left but in object storage.
async fn check_after_losing_every_copy(upgraded: &Upgraded) {
    let cluster = &upgraded.cluster;
    for node in SERVERS.into_iter().chain(["acceptor-3", "compute-1"]) {
        cluster.kill_node(node).await;
        fs::remove_dir_all(cluster.dir_of(node)).unwrap();
    }
    lose_two_disks(cluster).await;
    for node in SERVERS.into_iter().chain(["acceptor-3", "compute-1"]) {
        cluster.start_node(node).await;
    }
    for tenant in TENANTS {
        let rescue = format!("rescue {tenant} --accept-loss");
        until("it is rescued", async || cluster.try_silt(&rescue).await.code == Some(0)).await;
    }
    upgraded.check_heads().await;
}

#[tokio::test]
async fn an_upgrade_uploads_all_wal_so_that_no_rescue_has_to_judge_it() {
    let upgraded = start_without(&[]).await;
    until_finished(&upgraded.cluster).await;
    check_after_losing_every_copy(&upgraded).await;
}

#[tokio::test]
async fn the_upload_resumes_however_often_it_is_killed() {
    let upgraded = start_without(&SERVERS).await;
    let cluster = &upgraded.cluster;
    let left = async || cluster.try_figure("controller-1", TIMELINES_TO_UPLOAD).await;
    assert!(eventually("it has begun", left).await > 0);
    for node in SERVERS {
        cluster.start_node(node).await;
    }
    // Each kill follows a new object, so it falls between an upload's steps, or between two uploads.
    let mut kills = 0;
    until("the upgrade is finished", async || {
        let objects = cluster.tenant_objects().len();
        let is_pending = async || cluster.figure("controller-1", MIGRATIONS_PENDING).await > 0;
        while cluster.tenant_objects().len() == objects {
            if !is_pending().await {
                return true;
            }
        }
        for node in ["controller-1", SERVERS[kills % 2]] {
            cluster.kill_node(node).await;
            cluster.start_node(node).await;
        }
        kills += 1;
        false
    })
    .await;
    assert!(kills > 0);
    until_finished(cluster).await;
    check_after_losing_every_copy(&upgraded).await;
}

#[tokio::test]
async fn wal_without_a_majority_stays_and_is_shown_until_it_can_be_uploaded() {
    let upgraded = start_without(&["acceptor-1", "acceptor-2"]).await;
    let cluster = &upgraded.cluster;
    let is_shown = async || {
        let status = cluster.silt("status").await;
        status.contains(UNFINISHED) && status.contains("timelines is not uploaded")
    };
    until("it is shown", is_shown).await;
    for node in ["acceptor-1", "acceptor-2"] {
        cluster.start_node(node).await;
    }
    until_finished(cluster).await;
    check_after_losing_every_copy(&upgraded).await;
}

#[tokio::test]
async fn one_missing_acceptor_and_page_server_stop_neither_the_upload_nor_a_branch() {
    let upgraded = start_without(&["acceptor-1", "pageserver-1"]).await;
    // With no word from the third, the two cannot rule out that they run on old copies of their disks.
    for node in ["acceptor-2", "acceptor-3"] {
        let vouch = format!("node vouch {node}");
        let is_done = async || upgraded.cluster.try_silt(&vouch).await.code == Some(0);
        until("it is vouched for", is_done).await;
    }
    until_finished(&upgraded.cluster).await;
    upgraded.check_heads().await;
}
