//! Each role gets the same answers from a copy as from its source.

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use silt_testkit::{Cluster, Session};

use super::Hosted;
use super::parts::{self, Part};

/// What the parts leave open.
#[derive(Debug, Clone, Copy)]
struct Choices {
    owner: &'static str,
    guest: &'static str,
    zone: &'static str,
    /// Or else the database's.
    is_servers_zone: bool,
}

const PLAIN: Choices = Choices { owner: "shop", guest: "web", zone: "UTC", is_servers_zone: false };

async fn answer(session: &Session, question: &str) -> Option<Vec<String>> {
    let rows = session.try_rows(&format!("begin; {question}")).await;
    session.execute("rollback").await;
    let mut rows = rows.ok()?;
    rows.sort();
    Some(rows)
}

async fn compare(cluster: &Cluster, tenant: &str, choices: Choices, parts: &[&Part]) {
    let Choices { owner, guest, zone, is_servers_zone } = choices;
    let fill = |text: &str| text.replace("OWNER", owner).replace("GUEST", guest);
    let power = if owner == "dba" { "superuser" } else { "" };
    let mut roles = format!(
        "create role analyst login; create role {owner} login {power}; create role {guest} login;
        grant connect on database postgres to {guest};
        alter role reader bypassrls; alter database postgres owner to {owner}; set timezone = '{zone}';"
    );
    if !is_servers_zone {
        roles += "alter database postgres set timezone from current";
    }
    let servers_zone = format!("timezone={}", if is_servers_zone { zone } else { "UTC" });
    let source = Hosted::start("UTF8", &[&servers_zone], &roles).await;
    for part in parts {
        // An enum's values cannot be used until they are committed.
        for statements in fill(part.statements).split("commit;") {
            source.superuser.execute(statements).await;
        }
        source.superuser.execute("reset role").await;
    }
    let said = cluster.try_silt(&format!("tenant import {tenant} --from {}", source.url())).await;
    assert_eq!(said.code, Some(0), "{tenant}, {choices:?}: {}", said.stderr);

    let (url, mut answered) = (cluster.url(&format!("{tenant}/main")).await, 0);
    // A superuser's own sessions lose their rights by design.
    for role in ["analyst", owner, guest].into_iter().filter(|it| *it != "dba") {
        let original = Session::connect(&super::url(&source.server, role)).await;
        let copy = Session::connect(&url.replacen("//app.", &format!("//{role}."), 1)).await;
        for question in parts.iter().flat_map(|it| it.questions).map(|it| fill(it)) {
            let (wanted, got) =
                tokio::join!(answer(&original, &question), answer(&copy, &question));
            assert_eq!(got, wanted, "{tenant}, {choices:?}, as {role}: {question}");
            answered += usize::from(got.is_some());
        }
    }
    assert!(answered >= parts.len());
}

#[tokio::test]
async fn sources_made_from_a_seed_answer_each_role_as_their_copies_do() {
    let cluster = &Cluster::start().await;
    let first = std::env::var("SEED").map_or(0, |it| it.parse().unwrap());
    let rounds = (first..first + 4).map(async |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let pairs =
            [("shop", "web"), ("shop", "app"), ("app", "web"), ("dba", "web"), ("dba", "app")];
        let (owner, guest) = *pairs.choose(random).unwrap();
        let zone = ["UTC", "Asia/Tokyo", "America/Lima"].choose(random).unwrap();
        let choices = Choices { owner, guest, zone, is_servers_zone: random.random() };
        let mut parts = parts::ALL;
        parts.shuffle(random);
        let count = random.random_range(parts.len() / 2..=parts.len());
        compare(cluster, &format!("seed-{seed}"), choices, &parts[..count]).await;
    });
    join_all(rounds).await;
}

#[tokio::test]
async fn values_are_computed_under_the_settings_of_the_source() {
    let (cluster, tokyo) = (Cluster::start().await, Choices { zone: "Asia/Tokyo", ..PLAIN });
    tokio::join!(
        compare(&cluster, "database", tokyo, &[&parts::DAYS, &parts::WORDS, &parts::BACKSLASHES]),
        compare(&cluster, "server", Choices { is_servers_zone: true, ..tokyo }, &[&parts::DAYS]),
    );
}

#[tokio::test]
async fn functions_of_indexes_and_columns_find_what_they_found_in_the_source() {
    compare(&Cluster::start().await, "shop", PLAIN, &[&parts::SHORT_NAMES]).await;
}

#[tokio::test]
async fn row_security_shows_app_and_the_views_of_a_superuser_what_it_did() {
    let cluster = &Cluster::start().await;
    let rounds = [("app", "web"), ("dba", "web"), ("shop", "app")].map(async |(owner, guest)| {
        compare(cluster, owner, Choices { owner, guest, ..PLAIN }, &[&parts::SUPERUSERS_VIEWS])
            .await;
    });
    join_all(rounds).await;
}

#[tokio::test]
async fn the_owner_of_the_database_its_revocations_and_grantors_come_along() {
    compare(&Cluster::start().await, "shop", PLAIN, &[&parts::GRANTS]).await;
}

#[tokio::test]
async fn what_was_added_to_an_extension_comes_along() {
    compare(&Cluster::start().await, "shop", PLAIN, &[&parts::MEMBERS]).await;
}

#[tokio::test]
async fn materialized_views_may_read_one_another() {
    compare(&Cluster::start().await, "shop", PLAIN, &[&parts::CHAINS]).await;
}

#[tokio::test]
async fn rows_find_their_partition_by_the_hash_of_an_enum() {
    compare(&Cluster::start().await, "shop", PLAIN, &[&parts::HASHED_ENUM]).await;
}
