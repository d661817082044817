//! Until the upgrade is finished, making a token for one branch commits nothing on that branch.

use silt_api::{At, CreateBranch, Timestamp};
use silt_base::ErrorKind;

use super::release::Upgraded;

#[tokio::test]
async fn a_token_forks_its_idle_source_at_a_time_since_it_was_made() {
    let Upgraded { cluster, .. } = Upgraded::from("version-3").await;
    let session = cluster.create_tenant("new").await;
    session.execute("create table secrets as select 1").await;
    let before_masking = Timestamp::now();
    session.execute("delete from secrets").await;
    cluster.silt("compute stop new/main").await;
    let token = cluster.silt("token create --tenant new --forks-only --from main").await;
    let api = cluster.api().await.with_token(Some(&token));
    let fork_at = async |time| {
        let wanted = CreateBranch { at: Some(At::Time(time)), ..CreateBranch::fork("pr", "main") };
        api.create_branch("new", &wanted).await
    };
    assert_eq!(fork_at(before_masking).await.unwrap_err().kind(), ErrorKind::Denied);
    fork_at(Timestamp::now()).await.unwrap();
    assert_eq!(cluster.connect("new/pr").await.number("select count(*) from secrets").await, 0);
}
