//! A cluster that has been running for a long time.

use stratus_protocol::Request;
use stratus_protocol::ledger::MAX_DEPARTED;

use crate::scene::Scene;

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
        let plan = scene.head().plan.clone().unwrap();
        let leader = scene.world.leader();
        let node = plan.nodes().find(|&node| Some(scene.host_of(node)) != leader).unwrap();
        let host = scene.host_of(node);
        scene.world.set_paused(host, true);
        scene.world.until("it is silent", |it| !it.ledger().member(node).responds());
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
    scene.world.until("it is silent", |it| !it.ledger().member(node).responds());
    scene.world.call(Request::Remove { node }).unwrap();
    forget_departures(&mut scene);
    scene.world.set_paused(host, false);
    scene.world.until("it has left", |world| !world.hosts().contains(&host));
}
