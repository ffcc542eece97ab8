//! Work that has to move to other nodes, or start from another commit.

use std::collections::BTreeSet;

use stratus_protocol::Request;
use stratus_protocol::ledger::NodeHealth;
use stratus_simulator::{HostId, Loss, Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn a_node_takes_over_blocks_when_other_nodes_are_absent_though_as_many() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 9, |_| {});
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        let followers = scene.world.hosts().into_iter().filter(|&host| host != leader);
        let (voters, others): (Vec<_>, Vec<_>) =
            followers.partition(|host| scene.world.ledger().voters.contains(&host.address()));
        scene.world.set_times(SECOND / 1000, SECOND / 50);
        scene.start_running(1);
        let absent = |world: &World| world.ledger().head(sim).unwrap().1.open[0].absent.clone();
        for &host in &voters[..2] {
            let node = scene.member(host).id;
            scene.world.kill(host);
            scene.world.until("it is passed over", |world| absent(world).contains(&node));
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        scene.world.until("all know", |it| voters.iter().all(|&host| it.is_up_to_date(host)));

        // This entry ends the paused node's long poll, so it gets the later entries together.
        scene.world.set_paused(voters[2], true);
        scene.world.call_once(leader, Request::Untag { sim, tag: "none".into() }, SECOND);
        let killed: BTreeSet<_> = others.iter().map(|&host| scene.member(host).id).collect();
        others.iter().for_each(|&host| scene.world.kill(host));
        scene.world.until("it is placed again", |world| absent(world) == killed);
        scene.world.set_paused(voters[2], false);
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.run(sim, 1).unwrap();
    });
}

/// Returns the only holder of some block of the leased commit 10. It does not lead.
fn only_holder_of_a_leased_block(seed: u64) -> (Scene, HostId) {
    let mut scene = Scene::new(seed, 7, |definition| definition.retention = 100);
    let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
    scene.world.run(sim, 10).unwrap();
    scene
        .world
        .call(Request::TakeLease { sim, iteration: Some(10), reader: None, user: None })
        .unwrap();
    scene.world.run(sim, 20).unwrap();
    let (leased, leading) = (scene.simulation().state(10), scene.member(leader).id);
    let holders = scene.world.ledger().checkpoints[&leased].all_holders().collect::<Vec<_>>();
    let holders = holders.into_iter().find(|holders| !holders.contains(&leading)).unwrap();
    scene.world.destroy(scene.host_of(holders[0]));
    scene.world.until("it is down", |it| it.ledger().member(holders[0]).health == NodeHealth::Down);
    scene.world.await_repair();

    let holder = scene.host_of(holders[1]);
    (scene, holder)
}

#[test]
fn a_replay_starts_from_an_earlier_commit_if_the_only_holder_of_a_block_is_cut_off() {
    each_seed(|seed| {
        let (mut scene, holder) = only_holder_of_a_leased_block(seed);
        let (leader, mut others) = (scene.world.leader().unwrap(), scene.world.hosts());
        others.retain(|&host| host != leader && host != holder);
        scene.world.cut(&[holder], &others);
        scene.world.cut(&others, &[holder]);
        scene.world.read(scene.sim, 15).unwrap();
    });
}

#[test]
fn a_replay_starts_from_an_earlier_commit_if_the_only_holder_of_a_block_is_cut_off_from_forwarders()
{
    each_seed(|seed| {
        let (mut scene, holder) = only_holder_of_a_leased_block(seed);
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[holder]);
        scene.world.read(scene.sim, 15).unwrap();
    });
}

#[test]
fn an_open_iteration_keeps_its_batches_and_shards_when_its_nodes_change() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |it| it.model.lifetime = Some(4));
        scene.observe_a_crowd();
        scene.start_running(4);
        let plan = scene.head().open[0].plan.clone();
        let divided = plan.assignments.iter().find(|it| it.shards.len() > 1).unwrap();
        let (helper, started) = (scene.host_of(divided.shards[1]), scene.simulation().started);
        scene.world.set_paused(helper, true);
        assert!(scene.observe("late").first_iteration > started);
        scene.world.add_host(9);
        scene.world.run(scene.sim, 8).unwrap();
        scene.world.recover();
    });
}

#[test]
fn halos_that_went_to_a_paused_node_are_asked_for_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe("batch");
        scene.start_running(30);
        let (host, sim) = (scene.follower(), scene.sim);
        // The others run as far ahead of it as the window allows, and then it stops altogether.
        scene.world.set_slowness(host, Slowness { processor: 100, disk: 100, ..Slowness::NONE });
        scene.world.pass(SECOND / 10);
        scene.world.set_paused(host, true);
        scene.world.until("the run ends", |it| it.ledger().simulations[&sim].committed == Some(30));
        scene.world.recover();
    });
}

#[test]
fn a_node_that_is_removed_while_it_drains_joins_again_and_hands_over() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        let (node, before) = (scene.member(host).id, scene.member(host).incarnation);
        scene.world.set_paused(host, true);
        scene.world.drain(host);
        scene.world.until("it is silent", |it| !it.ledger().member(node).is_reachable());
        scene.world.call(Request::Drain { node }).unwrap();
        scene.world.call(Request::Remove { node }).unwrap();
        scene.world.set_paused(host, false);
        scene.world.until("it has left in a new incarnation", |it| {
            let member = it.ledger().member(node);
            member.incarnation != before && member.health == NodeHealth::Gone
        });
    });
}
