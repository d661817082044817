//! The forwarder among nodes that the tests play, so that they decide which answer comes when.

mod stage;

use std::time::Duration;

use futures::future::join_all;
use silt_base::planted;
use silt_login::forwarding::Answer;
use silt_login::messages::{Message, tag};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use self::stage::{Acceptor, Asked, Ends, Gateway, Stage, WAL_END, hold, message, ready};
use crate::Options;

async fn stage() -> Stage {
    Stage::new(Gateway::Current, Options::default()).await
}

/// The question that each acceptor got first.
async fn first_questions(stage: &Stage) -> Vec<Asked> {
    join_all(stage.acceptors.iter().map(Acceptor::next)).await
}

/// What the client sees if the host says that its compute is over, as soon as it is asked.
async fn seen_if_deposed(stage: &mut Stage, ends: &mut Ends) -> String {
    let depose = async {
        let (_, login) = stage.next_fallback().await;
        stage.answer(login, Answer::Over("deposed".into())).await;
        std::future::pending().await
    };
    tokio::select! {
        seen = ends.seen() => seen,
        never = depose => never,
    }
}

#[derive(Clone, Copy, Debug)]
enum Trap {
    RoundFromBeforeTheRequest,
    OneAcceptorTwice,
    AnotherSessionsAnswers,
    AcceptorsHaveMoreWal,
}

const TRAPS: [Trap; 4] = [
    Trap::RoundFromBeforeTheRequest,
    Trap::OneAcceptorTwice,
    Trap::AnotherSessionsAnswers,
    Trap::AcceptorsHaveMoreWal,
];

async fn seen_in(trap: Trap, options: Options) -> String {
    let mut stage = Stage::new(Gateway::Current, options).await;
    let (mut ends, mut other) = (stage.connect().await, stage.connect().await);
    ends.request().await;
    let asked = first_questions(&stage).await;
    let [a, b, _] = &stage.acceptors[..] else { unreachable!() };
    let answers = match trap {
        Trap::RoundFromBeforeTheRequest => {
            ends.reply(&[ready()]).await;
            assert_eq!(ends.seen().await, "Z", "a reply with no `Hold` waits for nothing");
            ends.request().await;
            [asked[0].yes(WAL_END), asked[1].yes(WAL_END)]
        }
        Trap::OneAcceptorTwice => [asked[0].yes(WAL_END), asked[0].yes(WAL_END)],
        Trap::AnotherSessionsAnswers => {
            other.request().await;
            let of_the_other = async |acceptor: &Acceptor| loop {
                let next = acceptor.next().await;
                if next.from != asked[0].from {
                    break next.yes(WAL_END);
                }
            };
            [of_the_other(a).await, of_the_other(b).await]
        }
        Trap::AcceptorsHaveMoreWal => [asked[0].yes(WAL_END), asked[1].yes(WAL_END + 1)],
    };
    a.send(&answers[0], &asked[0]).await;
    b.send(&answers[1], &asked[1]).await;
    ends.reply(&[hold(true), message(b'D', b"stale"), ready()]).await;
    seen_if_deposed(&mut stage, &mut ends).await
}

#[tokio::test]
async fn a_held_reply_needs_a_majority_that_this_session_asked_after_its_request() {
    for trap in TRAPS {
        assert_eq!(seen_in(trap, Options::default()).await, "57P01", "{trap:?}");
    }
}

#[tokio::test]
async fn a_forwarder_that_skips_its_round_is_caught() {
    let options = planted::with("forwarder-skips-its-round", Options::default);
    let mut stage = Stage::new(Gateway::Current, options).await;
    let mut ends = stage.connect().await;
    ends.request().await;
    ends.reply(&[hold(true), message(b'D', b"stale"), ready()]).await;
    assert_eq!(seen_if_deposed(&mut stage, &mut ends).await, "D");
}

#[tokio::test]
async fn two_acceptors_release_a_reply_with_no_word_from_the_host() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    let session = async {
        for _ in 0..20 {
            ends.request().await;
            ends.reply(&[hold(true), ready()]).await;
            assert_eq!(ends.seen().await, "Z");
        }
    };
    tokio::select! {
        () = session => {}
        () = stage.acceptors[0].agree_for_ever() => {}
        () = stage.acceptors[2].agree_for_ever() => {}
    }
    assert_eq!(stage.forwarder.statistics().term_ports.count, 20);
}

#[tokio::test]
async fn transaction_control_asks_no_round_unless_its_reply_is_held() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    for control in ["begin", "COMMIT;"] {
        ends.request_for(control).await;
        ends.reply(&[ready()]).await;
        assert_eq!(ends.seen().await, "Z");
    }
    for acceptor in &stage.acceptors {
        assert!(timeout(Duration::from_millis(20), acceptor.next()).await.is_err());
    }

    ends.request().await;
    for (acceptor, asked) in stage.acceptors.iter().zip(first_questions(&stage).await) {
        acceptor.send(&asked.yes(WAL_END), &asked).await;
    }
    ends.reply(&[ready()]).await;
    assert_eq!(ends.seen().await, "Z");
    ends.request_for("commit").await;
    ends.reply(&[hold(true), message(b'N', b"stale"), ready()]).await;
    assert_eq!(seen_if_deposed(&mut stage, &mut ends).await, "57P01");
}

#[tokio::test]
async fn a_reply_that_comes_long_after_its_round_needs_a_new_one() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    ends.request().await;
    for (acceptor, asked) in stage.acceptors.iter().zip(first_questions(&stage).await) {
        acceptor.send(&asked.yes(WAL_END), &asked).await;
    }
    sleep(Duration::from_millis(110)).await;
    ends.reply(&[hold(true), ready()]).await;
    assert_eq!(seen_if_deposed(&mut stage, &mut ends).await, "57P01");
}

#[tokio::test]
async fn the_outcome_is_unknown_if_a_commit_may_be_among_what_is_dropped() {
    for (commits_nothing, requests, code) in
        [(true, 1, "57P01"), (false, 1, "08007"), (true, 2, "08007")]
    {
        let mut stage = stage().await;
        let mut ends = stage.connect().await;
        for _ in 0..requests {
            ends.request().await;
        }
        let hosts_own = Message::fatal("57P02", "the compute failed").encode();
        ends.reply(&[message(b'N', b"free"), hold(commits_nothing), ready(), hosts_own]).await;
        assert_eq!(ends.seen().await, "N");
        assert_eq!(seen_if_deposed(&mut stage, &mut ends).await, code);
        assert!(ends.client.read_u8().await.is_err(), "something follows the error");
    }
}

#[tokio::test]
async fn the_hosts_round_serves_only_the_replies_that_had_come_before_it_was_asked() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    ends.request().await;
    ends.reply(&[hold(true), ready()]).await;
    let (_, login) = stage.next_fallback().await;
    ends.request().await;
    ends.reply(&[hold(true), message(b'D', b"stale"), ready()]).await;
    // So that the forwarder has read it.
    sleep(Duration::from_millis(20)).await;
    stage.answer(login, stage.confirmed()).await;
    assert_eq!(ends.seen().await, "Z");
    assert_eq!(seen_if_deposed(&mut stage, &mut ends).await, "57P01");
}

#[tokio::test]
async fn a_reply_waits_for_a_silent_host_only_while_its_backend_is_there() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    ends.request().await;
    ends.reply(&[hold(false), ready()]).await;
    let (_, login) = stage.next_fallback().await;
    stage.answer(login, Answer::Unconfirmed("the host is silent".into())).await;
    let _unanswered = stage.next_fallback().await;
    assert!(timeout(Duration::from_millis(2500), ends.seen()).await.is_err());
    ends.backend.shutdown().await.unwrap();
    assert_eq!(ends.seen().await, "08007");
}

#[tokio::test]
async fn silent_term_ports_cost_one_fallback_and_are_used_again_once_they_answer() {
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    ends.request().await;
    ends.reply(&[hold(true), ready()]).await;
    let (wants_holds, login) = stage.next_fallback().await;
    stage.answer(login, stage.confirmed()).await;
    assert_eq!((wants_holds, ends.seen().await.as_str()), (false, "Z"));
    assert!(!stage.connect().await.has_pass, "a new session would wait for them too");
    assert!(stage.forwarder.statistics().slow_because.unwrap().contains("UDP: a at 127.0.0.1:"));

    let acceptors = std::mem::take(&mut stage.acceptors);
    let requests = async {
        loop {
            ends.request().await;
            ends.reply(&[ready()]).await;
            assert_eq!(ends.seen().await, "Z");
            sleep(Duration::from_millis(5)).await;
        }
    };
    let switches_back = async {
        while let (false, login) = stage.next_fallback().await {
            stage.answer(login, stage.confirmed()).await;
        }
    };
    tokio::select! {
        () = switches_back => {}
        () = requests => {}
        _ = join_all(acceptors.iter().map(Acceptor::agree_for_ever::<()>)) => {}
    }
}

#[tokio::test]
async fn a_session_that_began_without_a_pass_gets_one_later() {
    let mut stage = stage().await;
    stage.has_passes = false;
    let mut ends = stage.connect().await;
    let acceptors = std::mem::take(&mut stage.acceptors);
    let session = async {
        for has_ports in [false, true] {
            let (wants_holds, login) = tokio::select! {
                asked = stage.next_fallback() => asked,
                never = async {
                    loop {
                        ends.request().await;
                        sleep(Duration::from_millis(100)).await;
                    }
                } => never,
            };
            assert_eq!(wants_holds, has_ports);
            stage.answer(login, stage.confirmed()).await;
        }
        ends.request().await;
        ends.reply(&[hold(true), ready()]).await;
        assert_eq!(ends.seen().await, "Z");
    };
    tokio::select! {
        done = timeout(Duration::from_secs(20), session) => done.unwrap(),
        _ = join_all(acceptors.iter().map(Acceptor::agree_for_ever::<()>)) => {}
    }
    assert_eq!(stage.forwarder.statistics().term_ports.count, 1);
}

#[tokio::test]
async fn a_held_flood_is_not_buffered_and_stops_no_request() {
    const ROWS: usize = 1024;
    let mut stage = stage().await;
    let mut ends = stage.connect().await;
    ends.request().await;
    ends.reply(&[hold(true)]).await;
    let (_, login) = stage.next_fallback().await;
    let row = message(b'D', &[0; 64 << 10]);
    let (mut from_forwarder, mut to_forwarder) = tokio::io::split(ends.backend);
    let mut flood = Box::pin(async {
        for _ in 0..ROWS {
            to_forwarder.write_all(&row).await.unwrap();
        }
    });
    assert!(timeout(Duration::from_millis(500), &mut flood).await.is_err(), "64 MB were taken");
    let (request, mut arrived) = (message(b'd', &vec![7; 16 << 20]), vec![0; (16 << 20) + 5]);
    let carried =
        tokio::join!(ends.client.write_all(&request), from_forwarder.read_exact(&mut arrived));
    assert!(matches!(carried, (Ok(()), Ok(_))) && arrived == request);

    stage.answer(login, stage.confirmed()).await;
    let read = async {
        for _ in 0..ROWS {
            assert!(
                Message::read_up_to(&mut ends.client, row.len()).await.unwrap().encode() == row
            );
        }
    };
    tokio::join!(flood, read);
}

#[tokio::test]
async fn an_older_gateway_gives_ordinary_sessions_and_no_login_ahead_starts_a_backend() {
    let mut stage = Stage::new(Gateway::Older, Options::default()).await;
    for (user, packet) in [
        ("web", &b"user\0web.t.b\0\0"[..]),
        ("app.t.b", b"user\0app.t.b\0\0"),
        ("ann.lee", b"user\0ann.lee\0options\0 -c silt.branch=t/b\0\0"),
    ] {
        let (mut ends, sent) = stage.connect_as(user).await;
        assert_eq!(&sent[8..], packet);
        ends.request().await;
        ends.reply(&[ready()]).await;
        assert_eq!(ends.seen().await, "Z");
    }
    assert!(stage.forwarder.statistics().slow_because.unwrap().contains("older release"));
}

#[tokio::test]
async fn neither_a_client_nor_a_gateway_gets_anything_without_its_password() {
    // The branch's own is not the forwarder's.
    let (_, verdict) = stage().await.log_in("app", Some("pencil")).await;
    assert_eq!(verdict.field(b'C'), Some("28P01"));

    let stage = Stage::new(Gateway::Impostor, Options::default()).await;
    let (mut client, _) = stage.log_in("app", None).await;
    let refusal = Message::read(&mut client).await.unwrap();
    assert_eq!(refusal.tag, tag::ERROR);
    assert!(refusal.field(b'M').unwrap().contains("does not know the branch's password"));
}
