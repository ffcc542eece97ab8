//! Calls over real sockets.

#![allow(clippy::unwrap_used)]

use std::net::SocketAddr;
use std::sync::mpsc::channel;
use std::time::Duration;

use bytes::Bytes;
use stratus_rpc::{Arrival, Authority, Config, Inbound, Lane, Link, LinkError, Payload, Responder};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::mpsc::Receiver;
use tokio::time::sleep;

const QUICK_TICK: Duration = Duration::from_millis(50);

fn config() -> Config {
    Config::new("127.0.0.1:0".parse().unwrap(), Authority::generate().unwrap(), 1)
}

fn quick() -> Config {
    Config { tick: QUICK_TICK, ..config() }
}

fn pair(config: &Config) -> (Link, Link, Receiver<Arrival>) {
    let (callee, arrivals) = Link::bind(config).unwrap();
    (Link::bind(config).unwrap().0, callee, arrivals)
}

async fn request(arrivals: &mut Receiver<Arrival>) -> (Bytes, Responder) {
    match arrivals.recv().await.unwrap() {
        Arrival::Request(request, responder) => (request, responder),
        Arrival::Abandoned(ticket) => panic!("{ticket:?} was abandoned"),
    }
}

async fn echo(mut arrivals: Receiver<Arrival>) {
    while let Some(arrival) = arrivals.recv().await {
        if let Arrival::Request(request, responder) = arrival {
            responder.answer(request);
        }
    }
}

fn pattern(seed: usize, length: usize) -> Bytes {
    (0..length).map(|i| ((i + seed) % 251) as u8).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_of_many_calls_gets_its_own_answer_while_others_are_cancelled() {
    let (caller, callee, arrivals) = pair(&config());
    tokio::spawn(echo(arrivals));
    let lengths = [0, 1, 20, 16_384, 65_537, 262_144, 300_000, 1_100_000, 17_000_000];
    let mut calls = Vec::new();
    for seed in 0..72 {
        let lane = if seed % 2 == 0 { Lane::Control } else { Lane::Bulk };
        let sent = pattern(seed, lengths[seed % lengths.len()]);
        calls.push((caller.call(callee.address(), lane, sent.clone()), sent));
        if seed % 5 == 4 {
            drop(calls.swap_remove(calls.len() - 2));
        }
    }
    for (call, sent) in calls {
        assert!(call.await.unwrap() == sent);
    }
    assert!(caller.traffic().sent_bytes > 17_000_000);
    assert_eq!(caller.traffic().connections, 2);
}

#[tokio::test]
async fn a_request_may_be_parked_for_far_longer_than_a_peer_may_be_silent() {
    let (caller, callee, mut arrivals) = pair(&quick());
    let call = caller.call(callee.address(), Lane::Bulk, vec![1]);
    let (_, responder) = request(&mut arrivals).await;
    sleep(20 * QUICK_TICK).await;
    responder.answer(vec![2]);
    assert_eq!(call.await.unwrap(), [2].as_slice());
}

#[tokio::test]
async fn a_dropped_call_is_abandoned_at_the_callee() {
    let (caller, callee, mut arrivals) = pair(&config());
    let call = caller.call(callee.address(), Lane::Bulk, vec![1]);
    let (_, responder) = request(&mut arrivals).await;
    drop(call);
    let arrival = arrivals.recv().await;
    assert!(matches!(arrival, Some(Arrival::Abandoned(ticket)) if ticket == responder.ticket()));
}

#[tokio::test]
async fn the_requests_of_a_caller_that_is_gone_are_abandoned() {
    let (caller, callee, mut arrivals) = pair(&config());
    let call = caller.call(callee.address(), Lane::Bulk, vec![1]);
    let _parked = request(&mut arrivals).await;
    drop(caller);
    assert!(matches!(arrivals.recv().await, Some(Arrival::Abandoned(_))));
    assert!(matches!(call.await, Err(LinkError::Local(_))));
}

#[tokio::test]
async fn a_dropped_responder_ends_the_call() {
    let (caller, callee, mut arrivals) = pair(&config());
    let call = caller.call(callee.address(), Lane::Control, vec![1]);
    drop(request(&mut arrivals).await);
    assert_eq!(call.await, Err(LinkError::Unanswered));
}

#[tokio::test]
async fn a_peer_that_stops_serving_is_gone_although_it_drops_its_responders() {
    let (caller, callee, mut arrivals) = pair(&config());
    let call = caller.call(callee.address(), Lane::Control, vec![1]);
    let parked = request(&mut arrivals).await;
    callee.stop_serving();
    drop((parked, arrivals));
    assert_eq!(call.await, Err(LinkError::Gone));
    assert_eq!(caller.call(callee.address(), Lane::Control, vec![2]).await, Err(LinkError::Gone));
}

#[tokio::test]
async fn a_peer_that_stops_is_gone_and_is_reached_again_once_it_is_back() {
    let config = config();
    let (caller, callee, mut arrivals) = pair(&config);
    let address = callee.address();
    let call = caller.call(address, Lane::Control, vec![1]);
    let _parked = request(&mut arrivals).await;
    drop(callee);
    assert_eq!(call.await, Err(LinkError::Gone));
    assert_eq!(caller.call(address, Lane::Control, vec![1]).await, Err(LinkError::Gone));

    let (_callee, arrivals) = Link::bind(&Config { listen: address, ..config }).unwrap();
    tokio::spawn(echo(arrivals));
    assert!(caller.call(address, Lane::Control, vec![1]).await.is_ok());
}

#[tokio::test]
async fn a_peer_that_never_shakes_hands_is_silent() {
    let (caller, _) = Link::bind(&quick()).unwrap();
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = caller.call(paused.local_addr().unwrap(), Lane::Control, vec![1]);
    assert_eq!(call.await, Err(LinkError::Silent));
}

#[tokio::test]
async fn a_peer_that_is_cut_off_is_silent() {
    let (caller, callee, mut arrivals) = pair(&quick());
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = caller.call(relay.local_addr().unwrap(), Lane::Control, vec![1]);
    let mut near = relay.accept().await.unwrap().0;
    let mut far = TcpStream::connect(callee.address()).await.unwrap();
    let _parked = tokio::select! {
        parked = request(&mut arrivals) => parked,
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => unreachable!(),
    };
    assert_eq!(call.await, Err(LinkError::Silent));
}

#[tokio::test]
async fn calls_that_are_cancelled_in_turn_do_not_keep_a_silent_connection() {
    let (caller, _) = Link::bind(&quick()).unwrap();
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for _ in 0..40 {
        let call = caller.call(paused.local_addr().unwrap(), Lane::Consensus, vec![1]);
        drop(tokio::time::timeout(QUICK_TICK, call).await);
    }
    let paused = paused.into_std().unwrap();
    assert!(paused.incoming().map_while(Result::ok).count() > 1, "it never connected again");
}

#[tokio::test]
async fn a_connection_that_was_cut_under_a_cancelled_call_is_not_kept() {
    let (caller, callee, mut arrivals) = pair(&quick());
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let call = caller.call(relay.local_addr().unwrap(), Lane::Control, vec![1]);
    let mut near = relay.accept().await.unwrap().0;
    let mut far = TcpStream::connect(callee.address()).await.unwrap();
    let _parked = tokio::select! {
        parked = request(&mut arrivals) => parked,
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => unreachable!(),
    };
    drop(call);
    // An idle connection is kept for 120 ticks.
    for _ in 0..20 {
        sleep(QUICK_TICK).await;
    }
    assert_eq!(caller.traffic().connections, 0);
}

#[tokio::test]
async fn a_response_that_its_caller_does_not_read_is_soon_freed() {
    let config = config();
    let (caller, _) = Link::bind(&config).unwrap();
    let (callee, mut arrivals) = Link::bind(&Config { tick: QUICK_TICK, ..config }).unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _call = caller.call(relay.local_addr().unwrap(), Lane::Bulk, vec![1]);
    let mut near = relay.accept().await.unwrap().0;
    let mut far = TcpStream::connect(callee.address()).await.unwrap();
    let (_, responder) = tokio::select! {
        parked = request(&mut arrivals) => parked,
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => unreachable!(),
    };
    let response = Bytes::from(vec![0; 64 << 20]);
    responder.answer(response.clone());
    // This thread also makes the link's ticks. An idle connection is closed after 240.
    for _ in 0..100 {
        sleep(QUICK_TICK).await;
        if response.is_unique() {
            return;
        }
    }
    panic!("the callee still holds the response");
}

#[tokio::test]
async fn a_large_request_that_stops_arriving_is_counted_and_soon_freed() {
    let config = config();
    let (caller, _) = Link::bind(&config).unwrap();
    let (callee, _arrivals) = Link::bind(&Config { tick: QUICK_TICK, ..config }).unwrap();
    let (relay, bytes) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), 64 << 20);
    let _call = caller.call(relay.local_addr().unwrap(), Lane::Bulk, vec![0; bytes]);
    let mut near = relay.accept().await.unwrap().0;
    let mut far = TcpStream::connect(callee.address()).await.unwrap();
    let unfinished_bytes = callee.unfinished_bytes();
    let begun = async {
        while unfinished_bytes() != bytes as u64 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = begun => {}
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => unreachable!(),
    }
    // This thread also makes the link's ticks. An idle connection is closed after 240.
    for _ in 0..100 {
        sleep(QUICK_TICK).await;
        if unfinished_bytes() == 0 {
            return;
        }
    }
    panic!("the callee still holds the request");
}

#[tokio::test]
async fn a_node_that_was_paused_does_not_blame_its_peers() {
    let (caller, callee, mut arrivals) = pair(&quick());
    let call = caller.call(callee.address(), Lane::Control, vec![1]);
    let (_, responder) = request(&mut arrivals).await;
    std::thread::sleep(20 * QUICK_TICK);
    sleep(2 * QUICK_TICK).await;
    responder.answer(vec![2]);
    assert!(call.await.is_ok());
}

#[tokio::test]
async fn an_idle_connection_is_closed_at_both_ends() {
    let config = config();
    let (caller, _) = Link::bind(&Config { tick: QUICK_TICK / 10, ..config.clone() }).unwrap();
    let (callee, arrivals) = Link::bind(&config).unwrap();
    tokio::spawn(echo(arrivals));
    drop(caller.call(callee.address(), Lane::Control, vec![1]).await);
    while caller.traffic().connections + callee.traffic().connections > 0 {
        sleep(QUICK_TICK).await;
    }
}

#[tokio::test]
async fn consensus_is_heard_while_the_links_own_thread_is_stuck() {
    let apart = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (inbound, arrivals) = Inbound::new(apart.handle().clone());
    apart.spawn(echo(arrivals));
    let (caller, callee, others) = pair(&Config { consensus: Some(inbound), ..config() });
    caller.call(callee.address(), Lane::Consensus, vec![1]).await.unwrap();

    let (call, (done, stuck)) =
        (caller.call(callee.address(), Lane::Consensus, vec![2]), channel());
    apart.spawn(async move { done.send(call.await) });
    assert_eq!(stuck.recv().unwrap().unwrap(), [2].as_slice());
    assert!(others.is_empty());
    apart.shutdown_background();
}

async fn refusal(from: &Config, to: SocketAddr) -> String {
    let (caller, _) = Link::bind(from).unwrap();
    match caller.call(to, Lane::Control, vec![1]).await {
        Err(LinkError::Foreign(why)) => why,
        other => panic!("not refused: {other:?}"),
    }
}

#[tokio::test]
async fn another_cluster_and_another_wire_version_are_refused() {
    let ours = config();
    let (callee, arrivals) = Link::bind(&ours).unwrap();
    let address = callee.address();
    assert!(refusal(&config(), address).await.contains("another cluster"));
    let newer = Config { wire_version: 2, ..ours };
    assert!(refusal(&newer, address).await.contains("another wire version"));
    assert!(arrivals.is_empty());
}

#[tokio::test]
async fn the_public_certificate_without_its_key_gets_no_request_through() {
    let ours = config();
    let (callee, arrivals) = Link::bind(&ours).unwrap();
    let mut impostor = config();
    impostor.authority.certificate_pem = ours.authority.certificate_pem;
    let (caller, _) = Link::bind(&impostor).unwrap();
    assert!(caller.call(callee.address(), Lane::Control, vec![1]).await.is_err());
    assert!(arrivals.is_empty());
}

#[tokio::test]
async fn calls_beyond_the_limits_are_refused_unsent() {
    let (caller, callee, _arrivals) = pair(&config());
    let call = |request: Payload| caller.call(callee.address(), Lane::Bulk, request);
    let huge = std::iter::repeat_n(pattern(0, 1 << 20), 1025).collect();
    assert_eq!(call(huge).await, Err(LinkError::TooLarge(1025 << 20)));
    let _open: Vec<_> = (0..16_384).map(|_| call(Payload::default())).collect();
    assert_eq!(call(Payload::default()).await, Err(LinkError::Busy));
}

#[tokio::test]
async fn bulk_calls_take_more_connections_only_while_they_overlap() {
    let (caller, callee, arrivals) = pair(&Config { bulk_connections: 3, ..config() });
    tokio::spawn(echo(arrivals));
    let call = |lane| caller.call(callee.address(), lane, vec![1]);
    for _ in 0..5 {
        call(Lane::Bulk).await.unwrap();
    }
    assert_eq!(caller.traffic().connections, 1);
    for open in [[Lane::Bulk; 5], [Lane::Control; 5]].map(|lanes| lanes.map(call)) {
        for call in open {
            assert_eq!(call.await.unwrap(), [1][..]);
        }
    }
    assert_eq!(caller.traffic().connections, 3 + 1);
}
