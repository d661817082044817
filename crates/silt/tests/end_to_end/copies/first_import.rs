//! A first import cleans up after itself, but harms nothing that others have made meanwhile.

use std::process::Stdio;

use silt_testkit::{Cluster, Signal, send_signal};

use super::{Hosted, sleeping_load};

/// Its row is loaded only while no role `hold` exists.
const HELD_UP: &str = "create role hold;
    create function is_let_in() returns boolean language plpgsql as $$ begin
        while current_database() = 'app'
            and exists (select from pg_catalog.pg_roles where rolname = 'hold')
        loop perform pg_catalog.pg_sleep(0.05); end loop;
        return true;
    end $$;
    create table orders (id int check (public.is_let_in())); insert into orders values (1)";

#[tokio::test]
async fn a_failed_first_import_deletes_its_tenant_only_if_nobody_has_used_it() {
    let (source, cluster) = tokio::join!(Hosted::with(HELD_UP), Cluster::start());
    for meanwhile in [
        &[][..],
        &["psql shop/main -c select"],
        &["branch create shop/fork"],
        &["tenant delete shop --purge", "tenant create shop"],
    ] {
        let mut command = cluster.command(&source.import(""));
        let import = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        sleeping_load(&cluster).await;
        send_signal(import.id().unwrap(), Signal::STOP);
        for line in meanwhile {
            cluster.silt(line).await;
        }
        for signal in [Signal::INT, Signal::CONT] {
            send_signal(import.id().unwrap(), signal);
        }
        let outcome = import.wait_with_output().await.unwrap();
        assert!(!outcome.status.success());
        let stays = cluster.try_silt("tenant show shop").await.code == Some(0);
        assert_eq!(stays, !meanwhile.is_empty(), "after {meanwhile:?}");
        if stays {
            assert!(String::from_utf8_lossy(&outcome.stderr).contains("not deleted"));
            cluster.silt("tenant delete shop --purge").await;
        }
    }
}

#[tokio::test]
async fn a_first_import_that_a_refresh_has_overtaken_leaves_main_alone() {
    let (source, cluster) = tokio::join!(Hosted::with(HELD_UP), Cluster::start());
    let (line, refresh) = (source.import(""), source.import("--refresh --unmasked"));
    let overtake = async {
        let (_, on_its_branch) = sleeping_load(&cluster).await;
        source.superuser.execute("drop role hold").await;
        cluster.silt(&refresh).await;
        cluster.connect("shop/main").await.execute("insert into orders values (2)").await;
        on_its_branch.execute("drop role hold").await;
    };
    let (first, ()) = tokio::join!(cluster.try_silt(&line), overtake);
    assert_eq!(cluster.connect("shop/main").await.number("select count(*) from orders").await, 2);
    assert!(first.failure().contains("replaced meanwhile"));
}

#[tokio::test]
async fn a_first_import_keeps_what_was_written_to_main_meanwhile() {
    let (source, cluster) = tokio::join!(Hosted::with(HELD_UP), Cluster::start());
    let line = source.import("");
    let write = async {
        let (_, on_its_branch) = sleeping_load(&cluster).await;
        cluster.connect("shop/main").await.execute("create table work as select 7").await;
        on_its_branch.execute("drop role hold").await;
    };
    tokio::join!(cluster.silt(&line), write);
    assert_eq!(cluster.connect("shop/main").await.number("table orders").await, 1);
    assert_eq!(cluster.connect("shop/main-before-import").await.number("table work").await, 7);
}
