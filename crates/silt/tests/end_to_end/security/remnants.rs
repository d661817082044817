//! A token for one branch finds nothing of the values that SQL had masked there.

use silt_api::CreateBranch;
use silt_testkit::{Cluster, Session};

const LOAD: &str = "create table users with (autovacuum_enabled = off) as
        select 'original-' || n as email, 'original-' || n as phone from generate_series(1, 200) n;
    create table cards with (autovacuum_enabled = off) as table users;
    create index on cards (lower(email));
    create statistics pairs on email, lower(phone) from cards;
    analyze users, cards";
const MASK: &str = "alter table users alter phone set statistics 0;
    update users set email = md5(email), phone = md5(phone);
    delete from cards";
const IN_STATISTICS: &str = "select count(*) from (select s::text from pg_stats s
    union all select s::text from pg_stats_ext s union all select s::text from pg_stats_ext_exprs s) a
    where s like '%original-%'";
const IN_FILES: &str = "select count(*) from pg_class where (relnamespace = 'public'::regnamespace
        or relname ~ '^pg_(statistic|toast_2619)') and relkind in ('r', 'i', 't')
    and position('original-' in pg_read_binary_file(pg_relation_filepath(oid))) > 0";

/// A superuser's session in a fork that a token for `branch` has made.
async fn fork_of_masked(cluster: &Cluster, branch: &str) -> Session {
    cluster.create_tenant("shop").await.execute(LOAD).await;
    cluster.silt("branch create shop/masked").await;
    let source = cluster.connect(&format!("shop/{branch}")).await;
    source.execute(MASK).await;
    source.execute("create database closed allow_connections false").await;
    let token =
        cluster.silt(&format!("token create --tenant shop --forks-only --from {branch}")).await;
    cluster.silt("tenant update shop --fork-superuser true").await;
    let ci = cluster.api().await.with_token(Some(&token));
    let fork = ci.create_branch("shop", &CreateBranch::fork("pr", branch)).await.unwrap();
    let fork = Session::connect(&fork.url.unwrap()).await;
    assert_eq!(fork.number(IN_STATISTICS).await, 0);
    assert_eq!(fork.value("select attname from pg_stats where tablename = 'users'").await, "email");
    assert_eq!(fork.number("select count(*) from pg_database where not datallowconn").await, 2);
    fork
}

#[tokio::test]
async fn a_token_for_a_masked_fork_finds_no_original_in_statistics_or_pages() {
    let cluster = Cluster::start().await;
    assert_eq!(fork_of_masked(&cluster, "masked").await.number(IN_FILES).await, 0);
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "dead rows remain")]
async fn a_token_for_production_finds_no_original_in_pages() {
    let cluster = Cluster::start().await;
    assert_eq!(
        fork_of_masked(&cluster, "main").await.number(IN_FILES).await,
        0,
        "dead rows remain"
    );
}
