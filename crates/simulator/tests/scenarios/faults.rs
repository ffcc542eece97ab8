//! Particular faults, most of which once broke a promise in some random run.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::ledger::NodeHealth;
use stratus_protocol::{Error, Request};
use stratus_simulator::{HostId, Slowness};
use stratus_store::Failure;

#[test]
fn a_commit_whose_two_copies_are_destroyed_is_recomputed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 12).unwrap();
        let state = scene.simulation().state(12);
        for node in scene.world.ledger().checkpoints[&state].holders(0).into_iter().take(2) {
            scene.world.destroy(scene.host_of(node));
        }
        scene.world.read(scene.sim, 12).unwrap();
        scene.world.recover();
    });
}

#[test]
fn work_is_refused_while_two_copies_cannot_be_made_and_resumes_by_itself() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let host = scene.follower();
        scene.world.set_disk_full(host, true);
        scene.world.call(Request::Run { sim: scene.sim, until: 5 }).unwrap();
        let (node, sim) = (scene.member(host).id, scene.sim);
        scene.world.until("it is late", |it| it.ledger().member(node).health != NodeHealth::Up);
        scene.world.call_once(host, Request::Sync, 60 * SECOND).unwrap().unwrap();
        let batch = Request::Observe {
            sim,
            id: "batch".into(),
            rows: scene.rows(5).into(),
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        let reply = scene.world.call_once(host, batch, 60 * SECOND);
        assert!(matches!(reply, Some(Err(Error::Unavailable(why))) if why.contains("disk")));
        scene.world.read(sim, 0).unwrap();
        scene.world.heal();
        scene.world.until("the run ends", |it| it.ledger().simulations[&sim].committed == Some(5));
    });
}

#[test]
fn a_commit_that_only_a_lease_keeps_can_be_read_but_not_tagged_or_forked() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(10));
        let sim = scene.sim;
        scene.observe("batch");
        scene.world.run(sim, 5).unwrap();
        scene
            .world
            .call(Request::TakeLease { sim, iteration: Some(5), reader: None, user: None })
            .unwrap();
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.read(sim, 5).unwrap();
        for request in
            [Request::Tag { sim, tag: "five".into(), iteration: 5 }, Request::Fork(scene.fork(5))]
        {
            assert!(matches!(scene.world.call(request), Err(Error::Expired(_))));
        }
    });
}

#[test]
fn one_starved_machine_does_not_count_twice_through_its_shard() {
    each_seed(|seed| {
        // The smaller crowd is not worth dividing if it lies where several blocks meet.
        for (count, must_be_divided) in [(20_000, false), (80_000, true)] {
            for host in (0..3).map(HostId) {
                let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(2));
                let crowd = scene.rows(1).repeat(count);
                scene.world.observe(scene.sim, "crowd", crowd).unwrap();
                scene.world.set_starved(host, true);
                scene.start_running(3);
                let plan = &scene.head().open[0].plan;
                let is_divided = plan.assignments.iter().any(|it| it.shards.len() > 1);
                assert!(is_divided || !must_be_divided, "there are no shards");
                scene.world.run(scene.sim, 3).unwrap();
            }
        }
    });
}

#[test]
fn a_shard_that_found_the_memory_taken_is_tried_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(2));
        let crowd = scene.rows(1).repeat(80_000);
        scene.world.observe(scene.sim, "crowd", crowd).unwrap();
        scene.world.hosts().into_iter().for_each(|host| scene.world.set_memory_taken(host, true));
        scene.start_running(3);
        let plan = &scene.head().open[0].plan;
        assert!(plan.assignments.iter().any(|it| it.shards.len() > 1), "there are no shards");
        scene.world.pass(5 * SECOND);
        scene.world.heal();
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn leadership_stays_put_when_every_voter_is_late() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.start_running(100);
        scene
            .world
            .hosts()
            .into_iter()
            .for_each(|it| scene.world.fail_disk(it, Some(Failure::Flushes)));
        scene.world.until("two are late", |it| {
            !it.ledger().has_machines(2, |member| member.is_schedulable())
        });
        scene.world.pass(10 * SECOND);
        let leader = scene.world.leader();
        for _ in 0..100 {
            scene.world.pass(SECOND / 10);
            assert_eq!(scene.world.leader(), leader);
        }
        scene.world.recover();
    });
}

#[test]
fn drained_nodes_hand_over_and_exit_the_leader_too() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        scene.observe("batch");
        scene.start_running(60);
        for _ in 0..4 {
            let host = scene.world.leader().unwrap();
            scene.world.drain(host);
            scene.world.until("it has left", |world| !world.hosts().contains(&host));
        }
        scene.world.recover();
    });
}

#[test]
fn a_node_with_nobody_to_hand_over_to_does_not_claim_to_be_drained() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.observe("batch");
        let hosts = scene.world.hosts();
        hosts.iter().for_each(|&host| scene.world.drain(host));
        scene.world.until("one gives up", |it| hosts.iter().any(|&host| !it.is_ready(host)));
        scene.world.recover();
    });
}

#[test]
fn a_node_that_missed_more_entries_than_are_kept_catches_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (host, leader) = (scene.follower(), scene.world.leader().unwrap());
        scene.start_running(20);
        scene.world.set_paused(host, true);
        for _ in 0..1100 {
            scene.world.call_once(leader, Request::Sync, 60 * SECOND).unwrap().unwrap();
        }
        scene.world.recover();
    });
}

#[test]
fn a_restarted_voter_that_is_drained_at_once_does_not_leave_with_its_vote() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (host, leader) = (scene.follower(), scene.world.leader().unwrap());
        scene.world.add_host(3);
        scene.world.kill(host);
        scene.world.until("it is missed", |it| !it.ledger().voters.contains(&host.address()));
        scene.world.kill(leader);
        scene.world.start(host);
        scene.world.drain(host);
        scene.world.until("it has left", |world| !world.hosts().contains(&host));
        scene.world.run(scene.sim, 3).unwrap();
    });
}

#[test]
fn a_node_that_is_heard_but_cannot_hear_is_given_no_more_work() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (host, leader) = (scene.follower(), scene.world.leader().unwrap());
        scene.world.cut(&[leader], &[host]);
        let node = scene.member(host).id;
        scene.world.until("it is down", |it| it.ledger().member(node).health == NodeHealth::Down);
        assert_eq!(scene.world.leader(), Some(leader));
        // The leader would now hand over to a voter that the node hears.
        scene.world.cut(&scene.world.hosts(), &[host]);
        scene.world.pass(60 * SECOND);
        assert_eq!(scene.member(host).health, NodeHealth::Down);
    });
}

/// A node repeats a report until it is acknowledged, and the leader ignores the repeats. So the
/// link fails in both directions first, and the report is new to the leader when it arrives.
#[test]
fn a_silent_node_that_is_then_heard_but_cannot_hear_is_given_no_more_work() {
    let scenario = |seed, silence| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (host, mut others) = (scene.last_follower(), scene.world.hosts());
        others.retain(|&it| it != host);
        scene.world.pass(5 * SECOND);
        scene.world.cut(&[host], &others);
        scene.world.pass(2 * SECOND);
        scene.world.cut(&others, &[host]);
        let node = scene.member(host).id;
        scene.world.until("it is silent", |it| !it.ledger().member(node).is_reachable());
        scene.world.pass(silence);
        scene.world.mend(&[host], &others);
        for _ in 0..1200 {
            scene.world.pass(SECOND / 20);
            assert!(!scene.member(host).is_reachable(), "after a silence of {silence:?}");
        }
        assert_eq!(scene.member(host).health, NodeHealth::Down);
    };
    each_seed(|seed| [1, 5, 60].into_iter().for_each(|seconds| scenario(seed, seconds * SECOND)));
}

#[test]
fn a_node_is_found_again_after_all_that_it_knew_have_been_replaced() {
    each_seed(|seed| replace_all_but_a_paused_node(seed, true, false));
}

#[test]
fn a_node_is_found_again_though_the_others_were_drained_before_their_successors_had_joined() {
    each_seed(|seed| replace_all_but_a_paused_node(seed, false, false));
}

#[test]
fn a_node_is_found_again_though_it_was_removed_and_all_that_it_knew_have_been_replaced() {
    each_seed(|seed| replace_all_but_a_paused_node(seed, true, true));
}

fn replace_all_but_a_paused_node(seed: u64, awaits_successors: bool, is_removed: bool) {
    let mut scene = Scene::new(seed, 4, |_| {});
    let mut old = scene.world.hosts();
    let lost = scene.last_follower();
    old.retain(|&host| host != lost);
    scene.world.set_paused(lost, true);
    for (host, machine) in old.into_iter().zip(10..) {
        let new = scene.world.add_host(machine);
        scene.world.until("it has joined", |world| !awaits_successors || world.is_ready(new));
        scene.world.drain(host);
        // With nobody to hand over to, a node stops and keeps its data. It is then started again,
        // and a signal does not outlive its process, so it has to be asked again.
        let mut was_ready = true;
        scene.world.until("it has left", |world| {
            if !awaits_successors && !was_ready && world.is_ready(host) {
                world.drain(host);
            }
            was_ready = world.is_ready(host);
            !world.hosts().contains(&host)
        });
    }
    let node = scene.member(lost).id;
    scene.world.until("it is down", |it| it.ledger().member(node).health == NodeHealth::Down);
    if is_removed {
        scene.world.call(Request::Remove { node }).unwrap();
    }
    scene.world.elect();
    scene.world.pass(10 * SECOND);
    scene.world.set_paused(lost, false);
    scene.world.until("it is back", |it| it.ledger().member(node).health == NodeHealth::Up);
}

#[test]
fn a_disk_that_hangs_holds_up_neither_commits_nor_readers() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 5).unwrap();
        scene.world.set_disk_hung(HostId(seed as usize % 4), true);
        scene.world.run(scene.sim, 10).unwrap();
        scene.world.read(scene.sim, 3).unwrap();
        scene.world.recover();
    });
}

#[test]
fn what_a_disk_that_hangs_holds_is_copied_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let host = HostId(seed as usize % 4);
        let node = scene.member(host).id;
        scene.world.set_disk_hung(host, true);
        scene.world.run(scene.sim, 10).unwrap();
        scene.world.until("it is down", |it| it.ledger().member(node).health == NodeHealth::Down);
        scene.world.await_repair();
    });
}

#[test]
fn a_node_that_takes_seconds_over_each_flush_or_step_is_passed_over() {
    each_seed(|seed| {
        let (disk, processor) = (
            Slowness { disk: 200, ..Slowness::NONE },
            Slowness { processor: 10_000, ..Slowness::NONE },
        );
        for slowness in [disk, processor] {
            let mut scene = Scene::new(seed, 5, |_| {});
            scene.world.set_times(SECOND / 50, SECOND / 100_000);
            scene.world.run(scene.sim, 5).unwrap();
            let host = scene.follower();
            scene.world.set_slowness(host, slowness);
            // At the slow node's pace, these iterations would exceed the progress timeout.
            scene.world.run(scene.sim, 400).unwrap();
        }
    });
}

#[test]
fn a_fork_survives_two_machines_destroyed_the_moment_it_begins() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.run(scene.sim, 7).unwrap();
        let (state, fork) = (scene.simulation().state(7), scene.fork(7));
        while scene.world.ledger().named("fork").is_none() {
            scene.world.call_once(HostId(0), Request::Fork(fork.clone()), SECOND / 1000);
        }
        for node in scene.world.ledger().checkpoints[&state].holders(0).into_iter().take(2) {
            scene.world.destroy(scene.host_of(node));
        }
        scene.world.call(Request::Delete { sim: scene.sim }).unwrap();
        let child = scene.world.ledger().named("fork").unwrap().id;
        scene.world.run(child, 9).unwrap();
    });
}

#[test]
fn disks_that_fill_with_open_iterations_give_them_up_and_the_run_goes_on() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.pass(5 * SECOND);
        // Iteration 0 has three copies, so this leaves room for about four iterations of two.
        let hosts = scene.world.hosts();
        let mean_bytes = hosts.iter().map(|&host| scene.world.stored_bytes(host)).sum::<u64>() / 5;
        for host in hosts {
            scene
                .world
                .set_disk_capacity(host, scene.world.stored_bytes(host) + mean_bytes * 8 / 3);
        }
        scene.world.run(scene.sim, 12).unwrap();
    });
}

#[test]
fn two_machines_of_five_take_no_batch_until_the_others_are_removed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, leader) = (scene.sim, scene.world.leader());
        let mut victims = scene.world.hosts();
        victims.retain(|&host| Some(host) != leader);
        let mut nodes = Vec::new();
        for &host in &victims[..3] {
            nodes.push(scene.member(host).id);
            scene.world.cut_power(host);
            scene.world.pass(16 * SECOND);
        }
        assert_eq!(scene.world.ledger().copies_wanted(), 3);
        let request = Request::Observe {
            sim,
            id: "a".into(),
            rows: scene.rows(3).into(),
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        let reply = scene.world.call_once(victims[3], request, 30 * SECOND);
        assert!(!matches!(reply, Some(Ok(_))), "{reply:?}");

        scene.world.start(victims[2]);
        scene.observe("a");
        for &node in &nodes[..2] {
            scene.world.call(Request::Remove { node }).unwrap();
        }
        scene.world.pass(16 * SECOND);
        scene.world.cut_power(victims[2]);
        scene.observe("b");
    });
}

/// Unlike two of five, these have a quorum. So only the rule on copies can refuse the batch.
#[test]
fn two_machines_of_four_take_no_batch_until_another_is_removed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (sim, leader) = (scene.sim, scene.world.leader());
        let mut others = scene.world.hosts();
        others.retain(|&host| Some(host) != leader);
        let nodes = [others[0], others[1]].map(|host| scene.member(host).id);
        for (&host, node) in others.iter().zip(nodes) {
            scene.world.cut_power(host);
            scene.world.pass(16 * SECOND);
            assert_eq!(scene.world.ledger().member(node).health, NodeHealth::Down);
        }
        let request = Request::Observe {
            sim,
            id: "a".into(),
            rows: scene.rows(3).into(),
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        let reply = scene.world.call_once(others[2], request, 30 * SECOND);
        assert!(!matches!(reply, Some(Ok(_))), "{reply:?}");

        scene.world.call(Request::Remove { node: nodes[0] }).unwrap();
        scene.observe("b");
    });
}

#[test]
fn folders_that_are_emptied_under_running_nodes_one_at_a_time_lose_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        for host in scene.world.hosts() {
            scene.observe(&format!("before {host}"));
            let (before, until) = (scene.member(host).disk, scene.head().done + 10);
            scene.start_running(until);
            scene.world.empty_folder(host);
            scene.world.run(scene.sim, until).unwrap();
            scene.world.until("it is back with a new disk", |world| {
                let mut members = world.ledger().members.iter();
                members.any(|it| it.address == host.address() && it.is_alive() && it.disk != before)
            });
            scene.world.pass(5 * SECOND);
            scene.world.await_repair();
        }
        scene.world.recover();
    });
}
