//! What cluster version 9 stored for a primary and its agents means the same today.

use silt_testkit::run;

use super::release::Upgraded;
use crate::security::role_passwords::opens;

#[tokio::test]
async fn settings_passwords_slots_replicas_reports_and_tokens_last() {
    let upgraded = Upgraded::from("version-9").await;
    let Upgraded { cluster, answers } = &upgraded;
    let primary = answers.primary.as_ref().unwrap();

    let main = cluster.connect("grown/main").await;
    assert_eq!(main.value("SHOW work_mem").await, "7MB");
    let changes = "SELECT data FROM pg_logical_slot_get_changes('feed', NULL, NULL)";
    let inserts = |mut changes: Vec<String>| {
        changes.retain(|change| change.contains("INSERT"));
        changes
    };
    assert_eq!(inserts(main.rows(changes).await), inserts(primary.changes.clone()));
    upgraded.check_url(&primary.replica_url, &answers.heads["grown/main"]).await;

    let url = &answers.urls["grown/main"];
    assert!(opens(url, "reader", "own").await);
    assert!(!opens(url, "voided", "voided").await);
    assert!(opens(&cluster.url("imported/main").await, "reader", "imported").await);

    let report = cluster.silt("branch report grown/asleep --json").await;
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    for part in ["tables", "locks", "complete"] {
        assert_eq!(report[part], primary.report[part], "{part}");
    }
    assert_eq!(cluster.connect("grown/asleep").await.value("SHOW max_connections").await, "300");

    let api_url = cluster.api_urls().await;
    let may_open = async |branch: &str| {
        let mut command = cluster.command(&format!("url grown/{branch}"));
        command.env("SILT_URL", &api_url).env("SILT_TOKEN", &primary.made_token);
        run(&mut command).await.code == Some(0)
    };
    assert!(may_open("asleep").await && !may_open("main").await);
    cluster.silt(&format!("token revoke {}", primary.maker_id)).await;
    assert!(!may_open("asleep").await);
}
