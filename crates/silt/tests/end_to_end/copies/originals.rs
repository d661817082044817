//! Originals that no row brings: those in the schema, and those of an earlier copy.

use silt_testkit::Cluster;

use super::Hosted;
use super::masking::{folders_with, import};

const USERS: &str = "create table users (email text, name text, phone bigint, plan text, town text);
    insert into users values ('hunter@example.com', 'Ada O''Hunter', 447700912345, 'month', 'New York'),
        ('other@example.com', 'New York', 1000, 'month', 'York');";

fn rules(phone: &str) -> String {
    format!(
        "[public.users]\nemail = 'hash'\nname = 'hide'\nplan = 'hash'\ntown = 'keep'\nphone = '{phone}'"
    )
}

#[tokio::test]
async fn a_value_that_the_schema_quotes_is_masked_there_too() {
    let schema = format!(
        r"{USERS} comment on table users is 'für Ada O''Hunter, who has 447700912345.';
        create table tickets (assignee text default 'Hunter@example.com', size int default 1000);
        create function is_banned(text) returns bool language sql as $$ select $1 = 'hunter@example.com' $$;
        create view chosen as select date_trunc('month', '2020-02-02'::timestamp)::date from users
            where phone = 447700912345 and town = 'New York' and is_banned(email);
        create function footer() returns text language sql as $$ select E'To:\nhunter@example.com' $$;
        create function split() returns text language sql as $$ select 'other@example.com FOR VALUES FROM (' $$;
        create table ranges (email text) partition by range (email);
        create table rest partition of ranges for values from ('other@example.com') to (maxvalue);
        alter database postgres set application_name = 'hunter@example.com'"
    );
    let (cluster, source) = tokio::join!(Cluster::start_embedded(), Hosted::with(&schema));
    let refusal = import(&cluster, &source, &rules("hash"), "").await.failure();
    let (_, fatal) = refusal.split_once("nothing was copied").expect(&refusal);
    assert!(fatal.contains("is_banned") && !fatal.contains("comment"), "{refusal}");
    let named = ["function footer", "function split", "attach rest"].map(|it| fatal.contains(it));
    assert_eq!(named, [true, true, false], "{refusal}");
    let said = import(&cluster, &source, &rules("hash"), "--partial").await;
    for note in [
        "out a value of public.users.email in function is_banned",
        "out the masking of a value of public.users.plan in view chosen",
    ] {
        assert!(said.stderr.contains(note), "{note}: {said:?}");
    }
    said.success();
    let copy = cluster.connect("shop/main").await;
    assert_eq!(copy.value("table chosen").await, "2020-02-01");
    let ticket = "insert into tickets default values returning is_banned(lower(assignee)), size";
    assert_eq!(copy.value(ticket).await, "t|1000");
    cluster.silt(&format!("tenant export shop/main --to {}/export", cluster.dir().display())).await;
    assert!(folders_with(&cluster, ", who has ").contains("export"));
    for original in ["hunter", "Hunter", "447700912345"] {
        assert_eq!(folders_with(&cluster, original).first(), None, "{original}");
    }
}

#[tokio::test]
async fn what_only_looks_like_a_masked_value_or_arrives_anyway_stays_in_the_schema() {
    let schema = r#"create table users (name text, email text, tags text[], notes jsonb);
        insert into users (name) values ('0123456789'), ('30 Days'), ('a@example.com'), ('b@example.com');
        insert into users values ('', 'gone@example.com', '{x,a@example.com}', '{"to": "b@example.com"}');
        create function probe() returns text language sql as $$
            select translate('a0b5c9', '0123456789', '') || interval '30 Days' from users
            where email = 'gone@example.com' and 'a@example.com' = any (tags)
                and notes->>'to' = 'b@example.com' $$"#;
    let rules = "[public.users]\nname = 'hash'\nemail = { value = 'gone@example.com' }
        tags = 'keep'\nnotes = 'keep'";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    import(&cluster, &source, rules, "").await.success();
    assert_eq!(cluster.connect("shop/main").await.value("select probe()").await, "abc30 days");
}

#[tokio::test]
async fn the_rules_are_recorded_whatever_is_set_for_app() {
    let schema = format!(
        "{USERS} create role own; create role app in role own; alter role app set role = own;
        alter role app set default_transaction_read_only = on"
    );
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(&schema));
    // Postgres 15 writes large objects even in a read-only transaction.
    import(&cluster, &source, &rules("keep"), "--postgres 18").await.success();
    let refusal = import(&cluster, &source, &rules("hide"), "--refresh").await.failure();
    assert!(refusal.contains("users.phone"), "{refusal}");
}

#[tokio::test]
async fn a_stricter_refresh_waits_for_a_choice() {
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(USERS));
    cluster.silt(&source.import("")).await;
    let refresh = async |phone, choice| {
        import(&cluster, &source, &rules(phone), &format!("--refresh {choice}")).await
    };
    assert!(refresh("keep", "").await.failure().contains("public.users.email"));
    refresh("keep", "--keep-earlier-copies").await.success();

    let refusal = refresh("hide", "").await.failure();
    assert!(refusal.contains("users.phone") && !refusal.contains("users.email"), "{refusal}");
    let phones = "select count(phone) from users";
    assert_eq!(cluster.connect("shop/main").await.number(phones).await, 2);
    refresh("keep", "").await.success();

    source.superuser.execute("alter table users rename to people").await;
    let renamed = async |column, rule| {
        let rules = rules(rule).replace("users", "people").replace("phone", column);
        import(&cluster, &source, &rules, "--refresh").await
    };
    assert!(renamed("phone", "hide").await.failure().contains("users.phone"));
    source.superuser.execute("alter table people rename phone to mobile").await;
    assert!(renamed("mobile", "hide").await.failure().contains("users.phone"));
    renamed("mobile", "keep").await.success();
}
