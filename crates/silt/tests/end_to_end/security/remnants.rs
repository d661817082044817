//! A token for one branch finds nothing of the values that SQL had masked there.

use std::time::Duration;

use futures::future::try_join_all;
use serde_json::json;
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

const TOKEN_FROM: &str = "token create --tenant shop --forks-only --from";
const STATISTICS: &str = "select count(*) from pg_stats where tablename in ('t', 'i')";

/// A table whose index works only with `helpers` on the search path.
fn indexed(schema: &str, helpers: &str) -> String {
    format!(
        "create schema {schema}; create schema if not exists {helpers};
        set search_path = {schema}, {helpers};
        create function {helpers}.tag(int) returns text immutable return '{schema}' || $1::text;
        create function f(int) returns text immutable language plpgsql as 'begin return tag($1); end';
        create table t with (autovacuum_enabled = off) as select generate_series(1, 100) n;
        create index i on t (f(n));
        analyze t"
    )
}

#[tokio::test]
async fn a_token_analyzes_and_rewrites_each_table_under_its_own_search_path() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&indexed("a", "helpers")).await;
    main.execute(&indexed("b", "b")).await;
    main.execute("alter database app set search_path = helpers").await;
    let other = "create role other; grant other to app; alter role other set search_path = '';
        alter schema b owner to other; alter table b.t owner to other";
    cluster.connect("shop/main --admin").await.execute(other).await;
    cluster.silt("branch create shop/masked").await;
    for branch in ["main", "masked"] {
        let session = cluster.connect(&format!("shop/{branch}")).await;
        cluster.silt(&format!("{TOKEN_FROM} {branch}")).await;
        assert_eq!(session.number(STATISTICS).await, 4);
        let rewritten = "select count(*) from pg_class where relname = 't' and relfilenode <> oid";
        assert_eq!(session.number(rewritten).await, if branch == "main" { 0 } else { 2 });
        session.execute("set enable_seqscan = off; set enable_bitmapscan = off").await;
        assert_eq!(session.number("select n from a.t where a.f(n) = 'a7'").await, 7);
        assert_eq!(session.number("select n from b.t where b.f(n) = 'b7'").await, 7);
    }
}

#[tokio::test]
async fn production_keeps_statistics_that_cannot_be_renewed_and_no_token_reads_them() {
    let cluster = Cluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.execute(&indexed("a", "a")).await;
    main.execute("drop function tag").await;
    let refusal = create_once(&cluster, "main").await.unwrap_err();
    assert!(refusal.contains("cannot analyze a.t"), "{refusal}");
    assert_eq!(main.number(STATISTICS).await, 2);
}

#[tokio::test]
async fn tokens_for_one_branch_can_be_made_at_once() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await;
    cluster.silt("branch create shop/masked").await;
    try_join_all([(); 3].map(|()| create_once(&cluster, "masked"))).await.unwrap();
}

/// An open bug: see the README's known issues.
#[tokio::test]
#[should_panic(expected = "function tag(integer) does not exist")]
async fn a_token_is_made_although_only_sessions_know_an_index_s_search_path() {
    let cluster = Cluster::start().await;
    cluster.create_tenant("shop").await.execute(&indexed("a", "helpers")).await;
    create_once(&cluster, "main").await.unwrap();
}

async fn create_once(cluster: &Cluster, branch: &str) -> Result<(), String> {
    let wanted = json!({"tenant": "shop", "forks_only": true, "from": branch});
    let api = cluster.api().await.retrying_for(Duration::ZERO);
    let token = api.create_token(&serde_json::from_value(wanted).unwrap()).await;
    token.map(drop).map_err(|error| error.to_string())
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
