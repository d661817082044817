//! No original reaches the cluster, and what arrives still works as a database.

use std::collections::BTreeSet;

use silt_api::CreateBranch;
use silt_testkit::{Cluster, Outcome, files_under, run};

use super::Hosted;

/// Each original has `hunter` in it.
const SCHEMA: &str = "
    create table users (
        id int primary key, email varchar(40) not null unique check (email like '%@%'),
        code char(2) not null unique, ssn serial unique, birth_date date not null,
        status varchar(9) not null check (status in ('new', 'old')), profile jsonb not null,
        photo bytea, essay text, loud text generated always as (upper(email)) stored);
    insert into users select n, 'hunter' || n || '@example.com', to_hex(n), nextval('users_ssn_seq'),
        '1980-02-03', 'new', '[\"hunter\"]', 'hunter', repeat(E'hunter\\t\\\\é\\n', 1000)
    from generate_series(1, 200) n;
    create table logins (email text references users (email), at timestamptz) partition by hash (email);
    create table logins_0 partition of logins for values with (modulus 2, remainder 0);
    create table logins_1 partition of logins for values with (modulus 2, remainder 1);
    insert into logins select email, now() from users, generate_series(1, 3);
    create materialized view addresses as select email from users;
    select lo_from_bytea(0, 'hunter');
    analyze";

pub async fn import(cluster: &Cluster, source: &Hosted, rules: &str, options: &str) -> Outcome {
    let file = source.server.root().join("rules.toml");
    std::fs::write(&file, rules).unwrap();
    let line = source.import(&format!("--masking {} {options}", file.display()));
    run(cluster.command(&line).env("SILT_MASKING_KEY", "sixteen letters or more")).await
}

/// The cluster's top folders in which some file has `text`.
pub fn folders_with(cluster: &Cluster, text: &str) -> BTreeSet<String> {
    let has_it = |bytes: Vec<u8>| memchr::memmem::find(&bytes, text.as_bytes()).is_some();
    let mut files = files_under(cluster.dir());
    files.retain(|file| std::fs::read(file).is_ok_and(has_it));
    let folders = files.iter().filter_map(|it| it.strip_prefix(cluster.dir()).ok()?.iter().next());
    folders.map(|folder| folder.display().to_string()).collect()
}

#[tokio::test]
async fn every_file_of_the_cluster_lacks_the_originals() {
    let (cluster, source) = tokio::join!(Cluster::start_embedded(), Hosted::with(SCHEMA));
    let rules = cluster.silt(&format!("masking draft --from {}", source.url())).await;
    import(&cluster, &source, &rules, "").await.success();
    let first = "select email from users where id = 1";
    let masked = cluster.connect("shop/main").await.value(first).await;

    let additions = "alter table users add nickname text default 'hunter', add pet text;
        alter table users alter nickname drop default; update users set pet = 'hunter';
        alter table users alter pet set not null; create table diary as select 'hunter' as entry";
    source.superuser.execute(additions).await;
    let said = import(&cluster, &source, &rules, "--refresh").await;
    for what in ["public.users.nickname", "public.diary", "1 large objects"] {
        assert!(said.stderr.contains(what), "{what}: {said:?}");
    }
    said.success();

    let copy = cluster.connect("shop/main").await;
    assert_eq!(copy.value(first).await, masked);
    let joined =
        "select count(*) from users join logins using (email) join addresses using (email)";
    assert_eq!(copy.number(joined).await, 600);
    let hidden = "select distinct birth_date, status, profile, photo, nickname, pet, length(essay),
        (select count(*) from diary) from users";
    assert_eq!(copy.value(hidden).await, "1970-01-01|new|{}||||10000|0");
    assert_eq!(copy.value("select nextval('users_ssn_seq') > max(ssn) from users").await, "t");

    // Layers are compressed, so an export shows what their pages hold.
    cluster.api().await.upload("shop", "main").await.unwrap();
    cluster.silt(&format!("tenant export shop/main --to {}/export", cluster.dir().display())).await;
    let search = |when| {
        let found = folders_with(&cluster, &masked);
        assert!(found.len() > 1 && found.contains("export"), "{when}: {found:?}");
        for original in ["hunter", "HUNTER", "example.com", "sixteen letters"] {
            assert_eq!(folders_with(&cluster, original), BTreeSet::new(), "{when}: {original}");
        }
    };
    search("running");
    cluster.silt("compute stop shop/main").await;
    search("stopped");
}

#[tokio::test]
async fn a_token_for_main_follows_a_masked_refresh_and_no_unmasked_one() {
    let schema = "create table users as select 'hunter' as name";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let rules = "[public.users]\nname = 'hash'";
    import(&cluster, &source, rules, "").await.success();
    let token = cluster.silt("token create --tenant shop --forks-only --from main").await;
    let job = cluster.api().await.with_token(Some(&token));
    let fork = async |name| job.create_branch("shop", &CreateBranch::fork(name, "main")).await;

    import(&cluster, &source, rules, "--refresh").await.success();
    fork("masked").await.unwrap();

    cluster.silt(&source.import("--refresh --unmasked")).await;
    let reset = job.reset_branch("shop", "masked").await;
    for refusal in [fork("unmasked").await.unwrap_err(), reset.unwrap_err()] {
        assert!(refusal.to_string().contains("make a new token"), "{refusal}");
    }
}

#[tokio::test]
async fn a_rule_that_does_not_fit_the_source_is_refused_with_its_line() {
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(SCHEMA));
    for (rest, expected) in [
        ("emial = 'hash'", "line 3: public.users has no column emial"),
        ("[public.user]", "line 3: the source has no table public.user"),
        ("[public.logins_0]", "line 3: a partition follows the rules of public.logins"),
        ("profile = 'hash'", "line 3: public.users.profile is jsonb"),
        ("code = { value = 'a' }", "line 3: public.users.code is unique"),
        (
            "status = { value = 'far too long' }",
            "line 3: public.users.status is character varying(9)",
        ),
        ("birth_date = { value = 'never' }", "line 3: public.users.birth_date: invalid input"),
        (
            "[public.logins]\nemail = 'keep'",
            "line 4: public.logins.email refers to public.users.email",
        ),
    ] {
        let rules = format!("[public.users]\nid = 'keep'\n{rest}");
        let refusal = import(&cluster, &source, &rules, "").await.failure();
        assert!(refusal.contains(expected), "{refusal}");
    }
    let forgetful = cluster.try_silt(&source.import("--refresh")).await.failure();
    assert!(forgetful.contains("--masking <FILE>|--unmasked"), "{forgetful}");
}

#[tokio::test]
async fn no_key_makes_a_draft_keep_what_looks_personal() {
    let schema = "create table people (id int, ssn numeric primary key, card uuid unique,
            name text, birth_date date not null, profile jsonb not null,
            unique (name, birth_date), unique (id) include (profile));
        create table accounts (id uuid primary key, holder numeric references people);
        create table payments (card uuid references accounts)";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let rules = cluster.silt(&format!("masking draft --from {}", source.url())).await;
    let kept = Vec::from_iter(rules.lines().filter(|line| line.contains("= \"keep\"")));
    assert_eq!(kept, ["id = \"keep\"  # integer"]);
    let refusal = import(&cluster, &source, &rules, "").await.failure();
    assert!(refusal.contains("people.ssn cannot be hidden"), "{refusal}");
    let chosen = "[public.people]\nssn = 'keep'\nbirth_date = 'keep'\nprofile = 'hide'";
    import(&cluster, &source, chosen, "").await.success();
}

#[tokio::test]
async fn hiding_gives_what_the_constraints_allow() {
    let schema = r#"create type span as range (subtype = float8);
        create table t (code text primary key, name text unique nulls not distinct,
            spans span_multirange not null, facts jsonb check (facts is null or facts->>'a' is not null));
        insert into t values ('hunter', 'one', '{[1,2]}', '{"a": 1}'), ('other', 'two', '{}', null);
        alter table t add email text default 'hunter'; update t set email = code;
        create unique index on t (email) nulls not distinct where email is not null;
        create table u (code text not null references t); insert into u values ('hunter')"#;
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    let rules = "[public.t]\ncode = 'hide'\n[public.u]\ncode = 'hide'";
    // A hash at both ends would keep the join, and so tell what was hidden.
    let refusal = import(&cluster, &source, rules, "").await.failure();
    assert!(refusal.contains("public.u.code refers to public.t.code"), "{refusal}");
    import(&cluster, &source, "[public.t]\ncode = 'hide'", "").await.success();
    let row =
        "select distinct code = 'hunter', name = 'one', spans, facts is null, email is null from t";
    assert_eq!(cluster.connect("shop/main").await.value(row).await, "f|f|{}|t|t");
}
