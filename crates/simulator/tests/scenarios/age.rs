//! A cluster that has been running for a long time.

use std::time::{Duration, Instant};

use stratus_protocol::Requester;
use stratus_protocol::ledger::{CHECKSUM_PERIOD, Command, Entry, Fork, MAX_DEPARTED, Worklist};
use stratus_protocol::{Ledger, Request, Response, SimId, Term};

use crate::scene::{SECOND, Scene};

/// Wipes one new node again and again, until every earlier departure is forgotten.
fn forget_departures(scene: &mut Scene) {
    let host = scene.world.add_host(40);
    for _ in 0..MAX_DEPARTED + 2 {
        scene.world.until("it has joined", |world| world.is_ready(host));
        scene.world.replace_disk(host, None);
        scene.world.start(host);
    }
}

#[test]
fn work_goes_on_under_a_plan_that_names_a_forgotten_node_which_then_returns() {
    for seed in 0..2 {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 3).unwrap();
        let plan = scene.world.ledger().plan_of(scene.head()).unwrap().clone();
        let leader = scene.world.leader();
        let node = plan.nodes().find(|&node| Some(scene.host_of(node)) != leader).unwrap();
        let host = scene.host_of(node);
        scene.world.set_paused(host, true);
        scene.world.until("it is silent", |it| !it.ledger().member(node).is_reachable());
        scene.world.call(Request::Remove { node }).unwrap();
        forget_departures(&mut scene);
        let ledger = scene.world.ledger();
        assert!(ledger.members.remembered(node).is_none() && ledger.members.len() == 6);
        assert!(ledger.place(plan, 0).absent.contains(&node));
        scene.world.run(scene.sim, 6).unwrap();
        scene.world.set_paused(host, false);
        scene.world.until("it has joined as a new node", |it| it.ledger().members.len() == 7);
        assert_ne!(scene.member(host).id, node);
        scene.world.recover();
    }
}

#[test]
fn a_draining_node_that_is_forgotten_still_leaves() {
    let mut scene = Scene::new(0, 6, |_| {});
    let host = scene.follower();
    let node = scene.member(host).id;
    scene.world.set_paused(host, true);
    scene.world.drain(host);
    scene.world.until("it is silent", |it| !it.ledger().member(node).is_reachable());
    scene.world.call(Request::Remove { node }).unwrap();
    forget_departures(&mut scene);
    scene.world.set_paused(host, false);
    scene.world.until("it has left", |world| !world.hosts().contains(&host));
}

fn fork(scene: &mut Scene, name: &str, iteration: u64) -> SimId {
    let fork = Fork { name: name.into(), ..scene.fork(iteration) };
    let Ok(Response::Simulation(id)) = scene.world.call(Request::Fork(fork)) else { panic!() };
    id
}

/// The time to apply some entries: the minimum of several tries, to exclude scheduling noise.
fn time_to_apply_entries(ledger: &Ledger) -> Duration {
    let mut ledger = ledger.clone();
    let mut time = |_| {
        let began = Instant::now();
        for _ in 0..100 {
            let (basis, commands) =
                (ledger.index, vec![Requester::CLUSTER.proposal(Command::Sync)]);
            ledger.apply(Entry { mark: (Term(0), 0), basis, decisions: Vec::new(), commands });
        }
        began.elapsed()
    };
    (0..20).map(&mut time).min().unwrap()
}

#[test]
fn idle_simulations_are_not_looked_at_while_another_runs() {
    let mut scene = Scene::new(0, 4, |_| {});
    let alone = time_to_apply_entries(scene.world.ledger());
    for n in 0..200 {
        fork(&mut scene, &format!("idle-{n}"), 0);
    }
    let beside_idle = time_to_apply_entries(scene.world.ledger());
    assert!(beside_idle < alone * 10, "{alone:?} became {beside_idle:?}");
    let mut worklist = Worklist::default();
    assert_eq!(worklist.take(scene.world.ledger()).len(), 201);
    scene.start_running(10);
    assert_eq!(scene.world.ledger().active_runs().count(), 1);
    scene.world.run(scene.sim, 10).unwrap();
    assert_eq!(worklist.take(scene.world.ledger()).len(), 1);
    assert_eq!(worklist.take(scene.world.ledger()).len(), 0);
}

#[test]
fn an_idle_fork_outlives_its_parent_and_is_repaired() {
    let mut scene = Scene::new(1, 6, |_| {});
    scene.world.run(scene.sim, 3).unwrap();
    let child = fork(&mut scene, "child", 3);
    scene.world.call(Request::Delete { sim: scene.sim }).unwrap();
    let base = scene.world.ledger().simulations[&child].base;
    let holder = scene.world.ledger().checkpoints[&base].holders(0)[0];
    scene.world.destroy(scene.host_of(holder));
    scene.world.until("it is down", |it| !it.ledger().member(holder).is_alive());
    scene.world.until("it is repaired", |it| it.ledger().has_copies(base, 3));
    scene.world.run(child, 5).unwrap();
    scene.world.recover();
}

#[test]
fn a_replica_that_diverges_raises_an_alarm_and_is_replaced() {
    for seed in 0..3 {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (host, sim) = (scene.follower(), scene.sim);
        let before = scene.member(host);
        scene.world.tamper(Some((host, b"a-tag-to-damage")));
        let tag = Request::Tag { sim, tag: "a-tag-to-damage".into(), iteration: 0 };
        let leader = scene.world.leader().unwrap();
        scene.world.call_once(leader, tag, 60 * SECOND).unwrap().unwrap();
        scene.world.until("it has the entry", |world| world.is_up_to_date(host));
        scene.world.tamper(None);
        scene.world.pass(CHECKSUM_PERIOD + SECOND);
        for until in [3, 6] {
            scene.world.run(sim, until).unwrap();
            scene.world.pass(CHECKSUM_PERIOD + SECOND);
        }
        let Ok(Response::Status(status)) = scene.world.call(Request::Status) else { panic!() };
        for node in status.nodes {
            assert_eq!(node.counters.ledger_mismatches, u64::from(node.node == before.id));
        }
        assert!(scene.member(host).incarnation > before.incarnation, "it has joined again");
        scene.world.recover();
    }
}

#[test]
fn nodes_that_are_behind_the_tail_of_the_log_restart_together() {
    let mut scene = Scene::new(0, 7, |_| {});
    scene.observe("batch");
    scene.world.run(scene.sim, 3).unwrap();
    for _ in 0..1100 {
        scene.world.call(Request::Sync).unwrap();
    }
    let hosts = scene.world.hosts();
    hosts.iter().for_each(|&host| scene.world.cut_power(host));
    scene.world.recover();
}
