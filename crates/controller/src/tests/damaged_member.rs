//! What one member of etcd has lost of a revocation or a rotation opens no door.

use std::sync::Arc;

use object_store::memory::InMemory;
use silt_api::{FIRST_BRANCH, Timestamp};
use silt_base::{ErrorKind, TokenId};
use silt_catalog::{Catalog, EtcdOptions};
use silt_testkit::{Etcd, eventually, until};
use silt_wire::ComputeMode;
use silt_wire::protocol::control::Service;
use silt_wire::{Principal, Role};

use super::fixture::{Fixture, heartbeat};
use crate::branches::BranchPath;
use crate::rows::{Node, RequestId};
use crate::tokens::Certainty;

/// From a row's key to the end of its value, in etcd's file.
const RECORD_BYTES_MAX: usize = 500;

pub async fn until_it_serves(member: &Etcd) {
    let endpoints = vec![member.url().to_owned()];
    let options = EtcdOptions { endpoints, namespace: String::new(), tls: None };
    let alone = Catalog::etcd(options).await.unwrap();
    until("the member serves", async || alone.get("ready").await.is_ok()).await;
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

/// A controller on three members. The first has a bit flipped in `key` wherever `change` set that
/// to a value with the bytes that it returns, and so shows the row as it was before.
async fn lose_write(
    key: impl Fn(&Fixture) -> String,
    change: impl AsyncFn(&Fixture) -> Vec<u8>,
) -> (Fixture, [Etcd; 3]) {
    let mut members = Etcd::start_members();
    for member in &members {
        until_it_serves(member).await;
    }
    let endpoints = members.iter().map(|member| member.url().to_owned()).collect();
    let fixture = Fixture::on(endpoints, Arc::new(InMemory::new())).await;
    let (key, value) = (key(&fixture), change(&fixture).await);
    // Once a later write is in the file, etcd does not replay this one.
    let (later, path) = ("a-later-write", members[0].database_file());
    let node = Node::heard(None, &heartbeat(Role::Gateway, later), Timestamp::now());
    fixture.put(&node).await;
    let file = || std::fs::read(&path).unwrap();
    until("it is stored", async || contains(&file(), later.as_bytes())).await;
    members[0].kill();
    let mut file = file();
    let is_record = |at: &usize| {
        file[*at..].starts_with(key.as_bytes())
            && contains(&file[*at..][..RECORD_BYTES_MAX], &value)
    };
    let records = Vec::from_iter((0..file.len()).filter(is_record));
    assert!(!records.is_empty());
    records.into_iter().for_each(|at| file[at] ^= 1);
    std::fs::write(&path, file).unwrap();
    members[0].restart();
    until_it_serves(&members[0]).await;
    (fixture, members)
}

#[tokio::test]
async fn a_damaged_member_revives_no_token() {
    let key = format!("token/{}", TokenId::FIRST);
    let revoke = async |fixture: &Fixture| {
        fixture.controller.tokens.revoke(TokenId::FIRST, RequestId::new(2)).await.unwrap();
        key.clone().into_bytes()
    };
    let (fixture, _members) = lose_write(|_| key.clone(), revoke).await;
    let (tokens, address) = (&fixture.controller.tokens, [127, 0, 0, 1].into());
    let answer = eventually("the catalog answers", async || {
        let answer = tokens
            .authenticate(TokenId::FIRST, silt_api::Timestamp(0), None, address, Certainty::Read)
            .await;
        Some(answer.map_err(|error| error.kind())).filter(|it| *it != Err(ErrorKind::Unavailable))
    });
    assert_eq!(answer.await, Err(ErrorKind::Denied));
}

#[tokio::test]
async fn a_damaged_member_revives_no_password() {
    let new = std::sync::OnceLock::new();
    let key = |fixture: &Fixture| format!("branch/{}/main", fixture.tenant.facts.id);
    let rotate = async |Fixture { controller, tenant, .. }: &Fixture| {
        let path = BranchPath { tenant, name: FIRST_BRANCH };
        let branch = controller.branches.rotate_passwords(path, RequestId::new(2)).await.unwrap();
        new.get_or_init(|| {
            controller.logins.password(&branch, "app", ComputeMode::Writer).unwrap()
        });
        crate::rows::encode(&branch.salt).split_off(1)
    };
    let (fixture, _members) = lose_write(key, rotate).await;
    let (gateway, login) = (Principal::Node(Role::Gateway), || "app.shop.main".parse().unwrap());
    let look_up = async || fixture.controller.password(&gateway, login()).await.ok();
    assert!(Some(&eventually("the catalog answers", look_up).await.password) == new.get());
}
