//! An image that arrives in pieces: out of order, twice, too late, or never.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, stream};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use silt_api::ImportPart::{Piece, Stashed};
use silt_api::{FinishImport, IMPORT_KEPT_FOR, ImageFrame, ImportTenant, Timestamp};
use silt_base::{ErrorKind, ImageId, Key, Membership, PostgresVersion, Result, planted};
use silt_layers::ImageWriter;
use silt_objects::{first_members_path, image_prefix, list};

use super::fixture::{Fixture, START, kind};
use crate::Controller;
use crate::branches::BranchPath;
use crate::rows::{Held, RequestId, Tenant, Timeline, Transfer, TransferId};
use crate::transfers::Transfers;

async fn begin() -> (Fixture, ImageId) {
    let fixture = Fixture::with_objects(Arc::new(InMemory::new())).await;
    let wanted = ImportTenant { name: "copy".into(), shards: None };
    let id = fixture.controller.transfers.begin_import(wanted).await.unwrap().id;
    (fixture, id)
}

fn frames(blocks: Range<u32>) -> Bytes {
    let entries = blocks.map(|block| ImageFrame::Entry(Key { block, ..Key::MIN }, "page".into()));
    ImageFrame::body_of(entries).into()
}

fn body(frames: Bytes) -> impl Stream<Item = Result<Bytes>> + Unpin {
    stream::iter([Ok(frames)])
}

async fn finish(transfers: &Transfers, id: ImageId, pieces: u32) -> Result<Tenant> {
    let wanted = FinishImport {
        name: "copy".into(),
        database: "app".into(),
        shards: None,
        history_seconds: None,
        pieces,
        position: START,
        postgres: PostgresVersion::V15,
    };
    transfers.finish_import(id, &wanted, RequestId::new(2)).await
}

async fn count(transfers: &Transfers, id: ImageId, folder: &str) -> usize {
    list(&transfers.objects, &image_prefix(id).join(folder)).await.unwrap().len()
}

#[tokio::test]
async fn pieces_may_come_twice_in_any_order_and_to_any_controller() {
    let (fixture, id) = begin().await;
    let other = fixture.another_controller();
    other.bootstrap.check_catalog().await.unwrap();
    let (one, other) = (&fixture.controller.transfers, &other.transfers);
    other.import_part(id, Piece(1), body(frames(5..9))).await.unwrap();
    one.import_part(id, Piece(1), body(frames(5..9))).await.unwrap();
    one.import_part(id, Piece(0), body(frames(0..5).slice(..40))).await.unwrap_err();
    assert_eq!(one.resume_import(id).await.unwrap().pieces, [1]);
    assert_eq!(count(one, id, "layers").await, 1);

    let mut of_dead_controller =
        ImageWriter::new(one.objects.clone(), id, silt_base::ClusterVersion::LARGE_TENANTS);
    of_dead_controller.put(Key::MIN, b"page").await.unwrap();
    of_dead_controller.into_piece().await.unwrap();
    one.import_part(id, Piece(0), body(frames(0..5))).await.unwrap();
    let tenant = finish(one, id, 2).await.unwrap();
    assert_eq!(finish(one, id, 2).await.unwrap().facts.id, tenant.facts.id);
    one.cancel_import(id).await;
    assert_eq!(count(one, id, "layers").await, 2);
}

#[tokio::test]
async fn no_tenant_is_made_of_pieces_that_are_missing_left_over_or_out_of_order() {
    let (fixture, id) = begin().await;
    let transfers = &fixture.controller.transfers;
    transfers.import_part(id, Piece(0), body(frames(0..5))).await.unwrap();
    transfers.import_part(id, Piece(1), body(frames(4..9))).await.unwrap();
    for (pieces, reason) in [(0, "more"), (1, "more"), (2, "order"), (u32::MAX, "not arrived")] {
        let refusal = finish(transfers, id, pieces).await.unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }
}

#[tokio::test]
async fn a_piece_lists_a_stashed_layer_again_or_copies_a_part_and_the_rest_is_deleted() {
    let (fixture, id) = begin().await;
    let transfers = &fixture.controller.transfers;
    for batch in 0..3 {
        let pages = frames(batch * 10..batch * 10 + 10);
        transfers.import_part(id, Stashed(batch), body(pages)).await.unwrap();
    }
    let key = |block| Key { block, ..Key::MIN };
    let of = |batch, first, last| ImageFrame::Stashed(batch, key(first), key(last));
    let encode = |frames: Vec<_>| Bytes::from(ImageFrame::body_of(frames));
    let read = async |frames| transfers.read_stash(id, encode(frames).into()).await;
    assert_eq!(read(vec![of(0, 8, 9), of(1, 10, 12)]).await.unwrap(), frames(8..13));
    for beyond in [of(0, 8, 10), of(1, 12, 11), of(3, 30, 30)] {
        assert_eq!(kind(read(vec![beyond]).await), Some(ErrorKind::Invalid));
    }

    // The second sending is discarded, and must leave the layer that it shares with the first.
    for _ in 0..2 {
        let changed = ImageFrame::Entry(key(13), "changed".into());
        let piece = encode(vec![of(0, 0, 9), of(1, 10, 12), changed, of(1, 14, 17)]);
        transfers.import_part(id, Piece(0), body(piece)).await.unwrap();
    }
    assert_eq!(count(transfers, id, "layers").await, 4);
    finish(transfers, id, 1).await.unwrap();
    assert_eq!([count(transfers, id, "layers").await, count(transfers, id, "stash").await], [2, 0]);
    let scrub = silt_layers::scrub_image(&transfers.objects, id).await.unwrap();
    assert_eq!((scrub.layers, scrub.problems), (2, vec![]));
}

#[test]
fn an_abandoned_import_goes_with_a_piece_that_was_still_arriving() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    // Otherwise a day would have to be seen to pass.
    planted::with("deadlines-trust-one-clock", || runtime.block_on(abandon_an_import()));
}

async fn abandon_an_import() {
    let (fixture, id) = begin().await;
    let (transfers, lease) = (&fixture.controller.transfers, TransferId::of_import(id));
    transfers.import_part(id, Piece(0), body(frames(0..5))).await.unwrap();
    let expire_after = async |idle| {
        let renewed_at = Some(Timestamp::now() - idle);
        fixture.put(&Transfer { id: lease, holds: Held::Image(id), renewed_at }).await;
        transfers.leases.expire(lease).await
    };
    assert_eq!(kind(expire_after(IMPORT_KEPT_FOR / 2).await), Some(ErrorKind::Busy));

    let late = expire_after(IMPORT_KEPT_FOR * 2).map(|expiry| expiry.map(|()| frames(5..9)));
    let outcome = transfers.import_part(id, Piece(1), Box::pin(late.into_stream())).await;
    assert_eq!(kind(outcome), Some(ErrorKind::Superseded));
    assert_eq!(kind(finish(transfers, id, 1).await), Some(ErrorKind::Superseded));
    assert_eq!(list(&transfers.objects, &image_prefix(id)).await.unwrap(), []);
}

#[tokio::test]
async fn an_old_catalog_keeps_the_image_of_an_import_that_has_become_a_tenant() {
    let (fixture, id) = begin().await;
    let transfers = &fixture.controller.transfers;
    transfers.import_part(id, Piece(0), body(frames(0..5))).await.unwrap();
    let backup = fixture.back_up().await;
    finish(transfers, id, 1).await.unwrap();
    let stored = async || list(&transfers.objects, &image_prefix(id)).await.unwrap();
    let image = stored().await;

    let leases = fixture.accept(&backup).await.transfers.leases;
    let (lease, renewed_at) = (TransferId::of_import(id), None);
    leases.give_up(lease).await;
    fixture.put(&Transfer { id: lease, holds: Held::Image(id), renewed_at }).await;
    leases.expire(lease).await.ok();
    assert_eq!(stored().await, image);
}

#[tokio::test]
async fn an_old_catalog_adopts_an_import_that_was_written_unless_its_record_is_damaged() {
    for is_damaged in [false, true] {
        let (fixture, id) = begin().await;
        let Controller { transfers, branches, history, .. } = &fixture.controller;
        transfers.import_part(id, Piece(0), body(frames(0..5))).await.unwrap();
        let backup = fixture.back_up().await;
        let tenant = &finish(transfers, id, 1).await.unwrap();
        let main = branches.timeline(BranchPath { tenant, name: "main" }).await.unwrap();
        let main = Timeline { membership: Some(Membership::UNKNOWN), ..main };
        history.search.store_first_members(&main, None).await.unwrap();
        let (objects, path) = (&transfers.objects, first_members_path(main.tenant.id, main.id));
        let mut object = objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
        object[100] ^= u8::from(is_damaged);
        objects.put(&path, object.into()).await.unwrap();

        let Controller { rows, tenants, .. } = fixture.accept(&backup).await;
        assert_eq!(tenants.get("copy").await.is_err(), is_damaged);
        let lease = rows.get(&Transfer::at(TransferId::of_import(id))).await.unwrap();
        assert_eq!(lease.is_some(), is_damaged, "a lease's end deletes the image");
    }
}
