//! Which `BEGIN`s the forwarder answers itself, and what it does if one then fails.

use silt_login::messages::{send, tag};
use tokio::io::AsyncReadExt;

use super::stage::{Ends, Stage, message, ready};

async fn connect(may_answer_begin: bool) -> (Stage, Ends) {
    let mut stage = super::stage().await;
    stage.may_answer_begin = may_answer_begin;
    let ends = stage.connect().await;
    (stage, ends)
}

/// Whether the client gets an answer ahead of a notice that the backend sends on reading `sql`.
async fn is_answered(ends: &mut Ends, sql: &str) -> bool {
    ends.request_for(sql).await;
    ends.reply(&[message(b'N', b"")]).await;
    let mut seen = String::new();
    while !seen.ends_with('N') {
        seen += &ends.seen().await;
    }
    assert!(["CZN", "N"].contains(&&*seen), "{seen}");
    seen != "N"
}

#[tokio::test]
async fn only_a_plain_begin_of_an_idle_session_is_answered_and_only_if_the_host_allows_it() {
    for sql in ["begin", "BEGIN;", "Begin Transaction", "START TRANSACTION"] {
        assert!(is_answered(&mut connect(true).await.1, sql).await, "{sql}");
    }
    for sql in ["begin read only", "begin; table t", "beginning", "commit"] {
        assert!(!is_answered(&mut connect(true).await.1, sql).await, "{sql}");
    }
    assert!(!is_answered(&mut connect(false).await.1, "begin").await);

    for (status, is_expected) in [(Some(b"I"), true), (Some(b"T"), false), (None, false)] {
        let (_stage, mut ends) = connect(true).await;
        ends.request().await;
        if let Some(status) = status {
            ends.reply(&[message(tag::READY, status)]).await;
            assert_eq!(ends.seen().await, "Z");
        }
        assert_eq!(is_answered(&mut ends, "begin").await, is_expected, "{status:?}");
    }
}

#[tokio::test]
async fn a_session_ends_if_a_begin_that_was_answered_fails() {
    for status in [b"I", b"E"] {
        let (_stage, mut ends) = connect(true).await;
        assert!(is_answered(&mut ends, "begin").await);
        ends.request().await;
        let failure = [message(tag::ERROR, b"C57014\0\0"), message(tag::READY, status), ready()];
        send(&mut ends.backend, &failure.concat()).await.unwrap();
        assert_eq!([ends.seen().await, ends.seen().await], ["57014", "57P01"]);
        assert!(ends.client.read_u8().await.is_err());
    }
}
