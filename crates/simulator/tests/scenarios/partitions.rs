//! Networks that half work. Commits must go on while the fault lasts.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::ledger::{Cause, Holders, NodeHealth};
use stratus_protocol::{Error, Request};
use stratus_simulator::{HostId, Loss, Slowness, World};

const PARTITIONED: NodeHealth = NodeHealth::Degraded(Cause::Partitioned);

/// A cluster on quick hardware, so that only the network makes a node late.
fn scene(seed: u64, machines: usize, batches: usize) -> Scene {
    let mut world = World::new(seed);
    world.set_budgets(1 << 30, 1 << 30);
    world.set_times(SECOND / 200, SECOND / 100_000);
    let mut scene = Scene::in_world(world, seed, machines, |_| {});
    (0..batches).for_each(|batch| _ = scene.observe(&batch.to_string()));
    scene.world.run(scene.sim, 2).unwrap();
    scene
}

fn hosts_but(scene: &Scene, left_out: &[HostId]) -> Vec<HostId> {
    scene.world.hosts().into_iter().filter(|host| !left_out.contains(host)).collect()
}

fn workers(scene: &Scene) -> Vec<HostId> {
    let is_worker = |host: &HostId| !scene.world.ledger().voters.contains(&host.address());
    let mut workers = Vec::from_iter(scene.world.hosts().into_iter().filter(is_worker));
    workers.sort_by_key(|&host| scene.member(host).id);
    workers
}

fn separate(scene: &mut Scene, some: &[HostId], others: &[HostId]) {
    scene.world.cut(some, others);
    scene.world.cut(others, some);
}

/// Asks the node on `host` for ten more commits, and waits for them.
fn commit_more(scene: &mut Scene, host: HostId) {
    let (sim, until) = (scene.sim, scene.simulation().until + 10);
    scene.world.until("a run is accepted", |world| {
        world.pass(SECOND / 10);
        matches!(world.call_once(host, Request::Run { sim, until }, 5 * SECOND), Some(Ok(_)))
    });
    scene.world.until("it commits", |it| it.ledger().simulations[&sim].committed == Some(until));
}

#[test]
fn a_leader_whose_port_is_closed_hands_over() {
    each_seed(|seed| {
        let mut scene = scene(seed, [3, 5, 8][seed as usize % 3], 2);
        let (leader, follower) = (scene.world.leader().unwrap(), scene.follower());
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[leader]);
        commit_more(&mut scene, follower);
    });
}

#[test]
fn a_leader_that_reaches_only_the_voters_hands_over() {
    each_seed(|seed| {
        let mut scene = scene(seed, 11, 24);
        let (leader, workers) = (scene.world.leader().unwrap(), workers(&scene));
        separate(&mut scene, &[leader], &workers);
        commit_more(&mut scene, workers[0]);
    });
}

#[test]
fn a_leader_that_only_its_own_rack_can_call_does_not_move_the_votes_there() {
    each_seed(|seed| {
        let mut scene = scene(seed, 13, 0);
        let rack = [workers(&scene), vec![scene.world.leader().unwrap()]].concat();
        let others = hosts_but(&scene, &rack);
        scene.world.lose(Loss::Calls, &others, &rack);
        scene.world.until("it hands over", |it| it.leader().is_some_and(|it| !rack.contains(&it)));
    });
}

#[test]
fn a_leader_that_one_voter_cannot_call_and_the_other_cannot_copy_from_hands_over() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3, 2);
        let leader = scene.world.leader().unwrap();
        let followers = hosts_but(&scene, &[leader]);
        scene.world.lose(Loss::Calls, &followers[..1], &[leader]);
        scene.world.lose(Loss::Calls, &[leader], &followers[1..]);
        commit_more(&mut scene, followers[1]);
    });
}

#[test]
fn a_node_that_reaches_all_but_the_leader_serves_its_clients_again() {
    each_seed(|seed| {
        let mut scene = scene(seed, [3, 5, 8][seed as usize % 3], 2);
        let leader = scene.world.leader().unwrap();
        let cut_off = *hosts_but(&scene, &[leader]).last().unwrap();
        separate(&mut scene, &[leader], &[cut_off]);
        commit_more(&mut scene, cut_off);
        scene.world.pass(60 * SECOND);
        let settled = scene.world.leader();
        for _ in 0..60 {
            scene.world.pass(SECOND);
            assert_eq!(scene.world.leader(), settled);
        }
    });
}

#[test]
fn leadership_stays_put_while_the_silent_machines_are_really_dead() {
    each_seed(|seed| {
        let mut scene = scene(seed, 11, 24);
        let (sim, leader) = (scene.sim, scene.world.leader());
        workers(&scene).into_iter().for_each(|host| scene.world.cut_power(host));
        scene.world.call_once(leader.unwrap(), Request::Run { sim, until: 9 }, 60 * SECOND);
        for _ in 0..120 {
            scene.world.pass(SECOND);
            assert_eq!(scene.world.leader(), leader);
        }
    });
}

#[test]
fn a_cluster_that_has_too_few_machines_does_not_blame_its_disks() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3, 0);
        let leader = scene.world.leader().unwrap();
        scene.world.lose(Loss::Calls, &hosts_but(&scene, &[leader]), &scene.world.hosts());
        scene.world.until("they are down", |it| it.ledger().members.alive() == 1);
        scene.world.pass(5 * SECOND);
        let tag = Request::Tag { sim: scene.sim, tag: "kept".into(), iteration: 2 };
        for request in [Request::Fork(scene.fork(2)), tag] {
            let reply = scene.world.call_once(leader, request, 60 * SECOND);
            let is_true =
                matches!(&reply, Some(Err(Error::Unavailable(why))) if !why.contains("disk"));
            assert!(is_true, "{reply:?}");
        }
    });
}

#[test]
fn a_leader_that_loses_large_packets_is_blamed_although_the_others_were_late_more_often() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3, 2);
        let (all, leader) = (scene.world.hosts(), scene.world.leader().unwrap());
        let followers = hosts_but(&scene, &[leader]);
        for &host in followers.iter().cycle().take(8) {
            scene.world.set_paused(host, true);
            scene.world.pass(2 * SECOND);
            scene.world.set_paused(host, false);
            scene.world.pass(12 * SECOND);
        }
        scene.world.set_paused(followers[0], true);
        scene.world.lose(Loss::Above(600), &all, &[leader]);
        scene.world.lose(Loss::Above(600), &[leader], &all);
        scene.world.call_once(leader, Request::Run { sim: scene.sim, until: 4 }, SECOND);
        scene.world.pass(6 * SECOND);
        scene.world.set_paused(followers[0], false);
        commit_more(&mut scene, followers[1]);
        let node = scene.member(leader).id;
        scene.world.until("it is blamed", |it| it.ledger().member(node).health != NodeHealth::Up);
    });
}

#[test]
fn two_racks_that_cannot_reach_each_other_stop_nothing_while_a_third_reaches_both() {
    each_seed(|seed| {
        let mut scene = scene(seed, 15, 24);
        let (leader, workers) = (scene.world.leader().unwrap(), workers(&scene));
        separate(&mut scene, &workers[..5], &workers[5..]);
        commit_more(&mut scene, leader);
        // A client in either rack reads cells that only the other rack holds.
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        for host in [workers[0], workers[5]] {
            let read = Request::Read { sim, iteration: 0, region, field: None, if_stored: false };
            scene.world.call_once(host, read, 120 * SECOND).unwrap().unwrap();
        }
    });
}

#[test]
fn a_node_stays_excluded_for_as_long_as_its_links_fail_and_no_longer() {
    each_seed(|seed| {
        let mut scene = scene(seed, 5, 2);
        let (leader, victim) = (scene.world.leader().unwrap(), scene.follower());
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[victim]);
        commit_more(&mut scene, leader);
        let node = scene.member(victim).id;
        scene.world.until("it is blamed", |it| it.ledger().member(node).health == PARTITIONED);
        for _ in 0..60 {
            scene.world.pass(SECOND);
            assert_eq!(scene.member(victim).health, PARTITIONED);
        }
        scene.world.heal();
        scene.world.until("it is back", |it| it.ledger().member(node).health == NodeHealth::Up);
    });
}

#[test]
fn a_new_anchor_whose_two_holders_cannot_be_called_is_computed_again() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        scene.start_running(50);
        scene.world.until("50 commits", |it| it.ledger().simulations[&sim].committed == Some(50));
        let anchor = &scene.world.ledger().checkpoints[&scene.simulation().state(50)];
        let hosts = |holders: Holders| Vec::from_iter(holders.iter().map(|&it| scene.host_of(it)));
        let pairs = Vec::from_iter(anchor.all_holders().map(hosts));
        let pair = pairs.into_iter().find(|it| it.len() == 2 && !it.contains(&leader)).unwrap();
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &pair);
        commit_more(&mut scene, leader);
    });
}

#[test]
fn a_request_does_not_wait_for_a_forwarder_that_hangs() {
    each_seed(|seed| {
        let mut scene = scene(seed, 11, 0);
        let (leader, workers) = (scene.world.leader().unwrap(), workers(&scene));
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        let read = Request::Read { sim, iteration: 0, region, field: None, if_stored: false };
        // The reader can call only the leader and two more voters, and finds that out.
        let mut forwarders = hosts_but(&scene, &[workers.clone(), vec![leader]].concat());
        forwarders.truncate(2);
        let others = hosts_but(&scene, &[forwarders.clone(), vec![leader]].concat());
        scene.world.lose(Loss::Calls, &workers[..1], &others);
        for _ in 0..10 {
            scene.world.call_once(workers[0], read.clone(), 120 * SECOND);
        }
        forwarders.into_iter().for_each(|host| scene.world.hang(host));
        scene.world.call_once(workers[0], read, 120 * SECOND).unwrap().unwrap();
    });
}

#[test]
fn a_new_node_joins_although_its_first_seed_hangs() {
    each_seed(|seed| {
        let mut scene = scene(seed, 5, 0);
        scene.world.hang(HostId(0));
        let new = scene.world.add_host(5);
        scene.world.until("it joins", |world| world.is_ready(new));
    });
}

#[test]
fn a_node_that_cannot_be_called_finds_the_successor_of_a_leader_that_hangs() {
    each_seed(|seed| {
        let mut scene = scene(seed, 9, 0);
        let (leader, worker) = (scene.world.leader().unwrap(), workers(&scene)[0]);
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[worker]);
        scene.world.hang(leader);
        commit_more(&mut scene, worker);
    });
}

#[test]
fn a_request_does_not_wait_at_an_address_that_its_node_has_left() {
    each_seed(|seed| {
        let mut scene = scene(seed, 3, 2);
        let moved = hosts_but(&scene, &[scene.world.leader().unwrap()]);
        scene.start_running(1_000_000);
        // It depends on the order of the two joins, so it is tried several times.
        for _ in 0..6 {
            scene.world.swap_addresses(moved[0], moved[1]);
            moved.iter().for_each(|&host| scene.world.start(host));
            scene.world.until("they are back", |it| moved.iter().all(|&host| it.is_ready(host)));
            let goal = scene.simulation().committed.map(|newest| newest + 10);
            let goes_on = (0..200).any(|_| {
                scene.world.pass(SECOND / 10);
                scene.simulation().committed >= goal
            });
            assert!(goes_on, "the run waits for a long poll to end");
        }
    });
}

#[test]
fn a_leader_whose_entries_are_too_large_to_arrive_is_replaced_although_it_hears_reports() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 0);
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        let others = hosts_but(&scene, &[leader]);
        // Late reports raise the timeout, so that a connection which jams makes no node silent.
        others[..2].iter().for_each(|&host| scene.world.set_paused(host, true));
        scene.world.pass(4 * SECOND);
        scene.world.heal();
        scene.world.pass(2 * SECOND);
        scene.world.lose(Loss::Above(300), &[leader], &others);
        let tag = Request::Untag { sim, tag: "long".repeat(100) };
        scene.world.call_once(leader, tag, SECOND);
        let index = Some(scene.world.ledger().index);
        scene.world.until("the others have the entry", |world| {
            others.iter().all(|&host| world.index_at(host) >= index)
        });
    });
}

#[test]
fn holders_that_cannot_be_called_are_awaited_no_longer_than_dead_ones() {
    each_seed(|seed| {
        let mut world = World::new(seed);
        world.set_budgets(1 << 30, 1 << 30);
        // With this reach, rebuilding a block would cost too much.
        let mut scene = Scene::in_world(world, seed, 8, |it| it.model.reach.neighbours = [0, 6, 6]);
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        // These iterations make a replay seem to take many minutes.
        scene.world.set_times(SECOND / 200, SECOND / 4);
        (1..=20).for_each(|iteration| scene.world.run(sim, iteration).unwrap());
        scene.world.set_times(SECOND / 200, SECOND / 100_000);
        let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(20)];
        let hosts = |holders: Holders| Vec::from_iter(holders.iter().map(|&it| scene.host_of(it)));
        let pairs = Vec::from_iter(commit.all_holders().map(hosts));
        let pair = pairs.into_iter().find(|it| it.len() == 2 && !it.contains(&leader)).unwrap();
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &pair);
        commit_more(&mut scene, leader);
    });
}

#[test]
fn a_cut_after_a_calm_is_not_delayed_by_the_handovers_for_earlier_cuts() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 0);
        let mut led_s = [0; 14];
        for seconds in &mut led_s {
            let (leader, worker) = (scene.world.leader().unwrap(), workers(&scene)[0]);
            separate(&mut scene, &[leader], &[worker]);
            for _ in 0..60 {
                scene.world.pass(SECOND);
                *seconds += u32::from(scene.world.leader() == Some(leader));
            }
            assert!(scene.member(worker).is_reachable());
            scene.world.heal();
            scene.world.pass(90 * SECOND);
        }
        // A voter that remembered one handover would wait 3 s longer.
        assert!(led_s.iter().all(|&it| it < led_s[0] + 3), "leaders stayed for {led_s:?} s");
    });
}

#[test]
fn a_long_iteration_does_not_keep_voters_handing_over_as_if_work_waited() {
    each_seed(|seed| {
        let mut scene = scene(seed, 9, 0);
        let (sim, workers) = (scene.sim, workers(&scene));
        for (&voter, &worker) in hosts_but(&scene, &workers).iter().zip(workers.iter().cycle()) {
            separate(&mut scene, &[voter], &[worker]);
        }
        scene.world.set_times(SECOND / 100, 10 * SECOND);
        scene.world.call(Request::Run { sim, until: 1000 }).unwrap();
        scene.world.pass(600 * SECOND);
        let mut leaders = Vec::new();
        for _ in 0..300 {
            scene.world.pass(SECOND);
            leaders.extend(scene.world.leader());
        }
        leaders.dedup();
        assert!(leaders.len() <= 6, "{leaders:?} led within five minutes");
    });
}

#[test]
fn work_goes_on_through_cuts_that_leave_no_calm_and_the_node_returns_when_they_end() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 2);
        for round in 0..16 {
            let (leader, worker) = (scene.world.leader().unwrap(), workers(&scene)[0]);
            let follower = hosts_but(&scene, &[leader, worker])[0];
            separate(&mut scene, &[leader], &[worker]);
            scene.world.pass(30 * SECOND);
            scene.observe(&format!("cut {round}"));
            commit_more(&mut scene, follower);
            scene.world.read(scene.sim, scene.simulation().until).unwrap();
            scene.world.heal();
            scene.world.pass(20 * SECOND);
            assert!(scene.member(worker).is_reachable());
        }
    });
}

#[test]
fn many_handovers_do_not_delay_one_that_work_waits_for() {
    each_seed(|seed| {
        let mut scene = scene(seed, 11, 24);
        let workers = workers(&scene);
        for (&voter, &worker) in hosts_but(&scene, &workers).iter().zip(&workers) {
            separate(&mut scene, &[voter], &[worker]);
        }
        scene.world.pass(1200 * SECOND);
        let leader = scene.world.leader().unwrap();
        let voter = hosts_but(&scene, &[&workers[..], &[leader]].concat())[0];
        separate(&mut scene, &[leader], &workers);
        commit_more(&mut scene, voter);
    });
}

/// Commit 4 is kept only by a lease, and no node can call the holders of one of its blocks. Returns
/// the leader, once the ledger shows that they are cut off.
fn cut_off_a_leased_block(scene: &mut Scene) -> HostId {
    let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
    scene.world.call(Request::SetRetention { sim, retention: 100 }).unwrap();
    scene.world.run(sim, 4).unwrap();
    let lease = Request::TakeLease { sim, iteration: Some(4), reader: None, user: None };
    scene.world.call(lease.clone()).unwrap();
    scene.world.run(sim, 6).unwrap();
    // With a third copy of its commit, the head need not go back and compute 4 on its way.
    scene.world.call(Request::Tag { sim, tag: "head".into(), iteration: 6 }).unwrap();
    let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(4)];
    let spares_leader = |it: &Holders| it.iter().all(|&node| scene.host_of(node) != leader);
    let pair = commit.all_holders().find(|it| it.len() == 2 && spares_leader(it)).unwrap();
    let hosts = Vec::from_iter(pair.iter().map(|&it| scene.host_of(it)));
    scene.world.lose(Loss::Calls, &scene.world.hosts(), &hosts);
    commit_more(scene, leader);
    scene.world.call_once(leader, read_of_4(scene, true), SECOND);
    scene.world.until("they are blamed", |it| {
        pair.iter().all(|&node| it.ledger().member(node).health == PARTITIONED)
    });
    scene.world.call_once(leader, lease, 5 * SECOND).unwrap().unwrap();
    let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(4)];
    assert!(commit.all_holders().any(|holders| holders == pair));
    leader
}

fn read_of_4(scene: &Scene, if_stored: bool) -> Request {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    Request::Read { sim, iteration: 4, region, field: None, if_stored }
}

#[test]
fn a_leased_commit_whose_holders_cannot_be_called_is_computed_again_for_a_reader() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let leader = cut_off_a_leased_block(&mut scene);
        scene.world.call_once(leader, read_of_4(&scene, false), 60 * SECOND).unwrap().unwrap();
    });
}

#[test]
fn a_read_that_starts_no_replay_is_told_that_cut_off_holders_make_one_necessary() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let leader = cut_off_a_leased_block(&mut scene);
        let reply = scene.world.call_once(leader, read_of_4(&scene, true), 60 * SECOND);
        assert!(matches!(reply, Some(Err(Error::Conflict(_)))), "{reply:?}");
        assert!(!scene.simulation().leases[&4].wants_replay);
    });
}

/// In an idle cluster, only a lease keeps commit 4. Returns the holders of one of its blocks, and a
/// node that is none of them. The leader is not among the three.
fn lease_an_old_commit(scene: &mut Scene) -> ([HostId; 2], HostId) {
    let sim = scene.sim;
    scene.world.call(Request::SetRetention { sim, retention: 100 }).unwrap();
    scene.world.run(sim, 4).unwrap();
    let lease = Request::TakeLease { sim, iteration: Some(4), reader: None, user: None };
    scene.world.call(lease).unwrap();
    scene.world.run(sim, 6).unwrap();
    scene.world.call(Request::Tag { sim, tag: "head".into(), iteration: 6 }).unwrap();
    holders_and_reader(scene)
}

/// The holders of a block of commit 4, and another node. None of the three leads just now.
fn holders_and_reader(scene: &Scene) -> ([HostId; 2], HostId) {
    let leader = scene.world.leader().unwrap();
    let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(4)];
    let spares_leader = |it: &Holders| it.iter().all(|&node| scene.host_of(node) != leader);
    let pair = commit.all_holders().find(|it| it.len() == 2 && spares_leader(it)).unwrap();
    let [first, second] = [0, 1].map(|rank| scene.host_of(pair[rank]));
    ([first, second], hosts_but(scene, &[first, second, leader])[0])
}

fn is_read_within_three_attempts(scene: &mut Scene, host: HostId) -> bool {
    let read = read_of_4(scene, false);
    (0..3).any(|_| matches!(scene.world.call_once(host, read.clone(), 60 * SECOND), Some(Ok(_))))
}

#[test]
fn a_reader_in_an_idle_cluster_is_not_blamed_for_holders_that_nobody_can_call() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let (holders, reader) = lease_an_old_commit(&mut scene);
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &holders);
        assert!(is_read_within_three_attempts(&mut scene, reader));
    });
}

/// One holder of a block of commit 4 is dead, and the other cannot write. Returns a reader.
fn leave_a_leased_block_on_a_failing_disk(scene: &mut Scene, can_be_called: bool) -> HostId {
    let (sim, ([lost, last], reader)) = (scene.sim, lease_an_old_commit(scene));
    scene.world.fail_disk(last, Some(stratus_store::Failure::Writes));
    scene.world.run(sim, 8).unwrap();
    assert_eq!(scene.member(last).health, NodeHealth::Degraded(Cause::Disk));
    if !can_be_called {
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[last]);
    }
    scene.world.kill(lost);
    reader
}

#[test]
fn a_last_holder_whose_disk_fails_and_that_nobody_can_call_is_not_awaited() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let reader = leave_a_leased_block_on_a_failing_disk(&mut scene, false);
        assert!(is_read_within_three_attempts(&mut scene, reader), "it is not computed again");
    });
}

#[test]
fn a_last_holder_whose_disk_fails_serves_its_block_without_a_replay() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let reader = leave_a_leased_block_on_a_failing_disk(&mut scene, true);
        scene.world.call_once(reader, read_of_4(&scene, false), 60 * SECOND).unwrap().unwrap();
        assert!(!scene.simulation().leases[&4].wants_replay);
    });
}

/// Fails the writes of `host`, and sends batches until one of them has shown that.
fn fail_idle_disk(scene: &mut Scene, host: HostId) {
    scene.world.fail_disk(host, Some(stratus_store::Failure::Writes));
    let is_blamed = |batch| {
        scene.observe(&format!("{batch} for {host}"));
        scene.world.pass(SECOND);
        scene.member(host).health == NodeHealth::Degraded(Cause::Disk)
    };
    assert!((0..40).any(is_blamed));
}

#[test]
fn a_head_does_not_wait_for_a_last_holder_whose_disk_fails_and_that_nobody_can_call() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        scene.world.call(Request::SetRetention { sim, retention: 100 }).unwrap();
        scene.world.run(sim, 4).unwrap();
        let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(4)];
        let spares_leader = |it: &Holders| it.iter().all(|&node| scene.host_of(node) != leader);
        let pair = commit.all_holders().find(|it| it.len() == 2 && spares_leader(it)).unwrap();
        let [lost, last] = [0, 1].map(|rank| scene.host_of(pair[rank]));
        fail_idle_disk(&mut scene, last);
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[last]);
        scene.world.kill(lost);
        commit_more(&mut scene, leader);
    });
}

#[test]
fn a_commit_that_cannot_be_computed_again_is_kept_while_its_failing_holders_are_cut_off() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let (sim, leader) = (scene.sim, scene.world.leader().unwrap());
        scene.world.call(Request::SetRetention { sim, retention: 0 }).unwrap();
        scene.world.run(sim, 4).unwrap();
        let lease = Request::TakeLease { sim, iteration: Some(4), reader: None, user: None };
        scene.world.call(lease.clone()).unwrap();
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        let commit = &scene.world.ledger().checkpoints[&scene.simulation().state(4)];
        let spares_leader = |it: &Holders| it.iter().all(|&node| scene.host_of(node) != leader);
        let holders = commit.all_holders().find(spares_leader).unwrap();
        let hosts = Vec::from_iter(holders.iter().map(|&it| scene.host_of(it)));
        for &host in &hosts {
            scene.world.call(lease.clone()).unwrap();
            fail_idle_disk(&mut scene, host);
        }
        // The leader still reaches them, since they may be most of the voters.
        scene.world.lose(Loss::Calls, &hosts_but(&scene, &[leader]), &hosts);
        let reader = hosts_but(&scene, &[&hosts[..], &[leader]].concat())[0];
        for _ in 0..5 {
            scene.world.call_once(reader, read_of_4(&scene, false), 30 * SECOND);
            scene.world.pass(10 * SECOND);
        }
        scene.world.heal();
        scene.world.read(sim, 4).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_failed_link_to_the_last_holder_ends_no_lease_on_full_disks() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        lease_an_old_commit(&mut scene);
        let other = scene.world.create(scene.world.definition(scene.sim));
        for host in scene.world.hosts() {
            scene.world.fail_disk(host, Some(stratus_store::Failure::Writes));
        }
        scene.world.call(Request::Run { sim: other, until: 1 }).unwrap();
        scene.world.until("all but one are full", |it| it.ledger().full_disks() >= 7);
        // The leadership may have passed on since the disks failed.
        let ([lost, last], cut_off) = holders_and_reader(&scene);
        scene.world.kill(lost);
        separate(&mut scene, &[cut_off], &[last]);
        let leader = scene.world.leader().unwrap();
        for _ in 0..10 {
            scene.world.call_and_forget(cut_off, read_of_4(&scene, false), 30 * SECOND);
            scene.world.pass(4 * SECOND);
            scene.world.call_once(leader, read_of_4(&scene, true), 60 * SECOND).unwrap().unwrap();
        }
    });
}

#[test]
fn a_last_holder_that_is_slow_and_that_nobody_can_call_is_not_awaited() {
    each_seed(|seed| {
        let mut scene = scene(seed, 8, 1);
        let ([lost, last], reader) = lease_an_old_commit(&mut scene);
        let node = scene.member(last).id;
        scene.world.set_slowness(last, Slowness { disk: 2000, ..Slowness::NONE });
        scene.start_running(45);
        let slow = NodeHealth::Degraded(Cause::Slow);
        scene.world.until("it is slow", |it| it.ledger().member(node).health == slow);
        scene.world.lose(Loss::Calls, &scene.world.hosts(), &[last]);
        scene.world.kill(lost);
        assert!(is_read_within_three_attempts(&mut scene, reader), "it is not computed again");
    });
}
