//! The rules that close known holes in the design, each driven into its hole by hand.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_protocol::ledger::Fork;
use stratus_protocol::ledger::{Cause, NodeHealth};
use stratus_protocol::{Error, Request, Response};
use stratus_simulator::model::{ENDLESS, POISON, with_last_value};
use stratus_simulator::{HostId, Slowness};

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
fn nothing_opens_unasked_and_a_resent_batch_keeps_its_first_iteration() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(2));
        scene.world.run(scene.sim, 5).unwrap();
        scene.world.pass(10 * SECOND);
        let rows = scene.rows(10);
        let ack = scene.world.observe(scene.sim, "batch", rows.clone()).unwrap();
        assert_eq!(ack.first_iteration, 6);
        scene.world.run(scene.sim, 55).unwrap();
        scene.world.until("the batch is freed", |world| world.ledger().parcels.is_empty());
        assert_eq!(scene.world.observe(scene.sim, "batch", rows), Ok(ack));
        scene.world.run(scene.sim, 57).unwrap();
    });
}

#[test]
fn one_holder_alone_produces_a_commit_that_is_stored_as_differences() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 20).unwrap();
        let head = scene.world.ledger().head(scene.sim).unwrap().0;
        scene.world.hosts().into_iter().for_each(|host| scene.world.cut_power(host));
        scene.world.replace_disk(HostId(seed as usize % 3), None);
        scene.world.heal();
        scene.world.read(scene.sim, 20).unwrap();
        assert!(scene.world.ledger().runs.keys().eq([&head]), "something was recomputed");
        scene.world.run(scene.sim, 22).unwrap();
    });
}

#[test]
fn an_upload_is_kept_until_the_log_gives_it_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.world.pass(5 * SECOND);
        let (origin, leader) = (scene.follower(), scene.world.leader().unwrap());
        let before = scene.stored_bytes_but(origin);
        scene.world.cut(&[origin], &[leader]);
        let batch =
            Request::Observe { sim: scene.sim, id: "lost".into(), rows: scene.rows(5).into() };
        assert!(scene.world.call_once(origin, batch, 4 * SECOND).is_none());
        scene.world.cut_power(origin);
        scene.world.pass(SECOND);
        assert!(scene.stored_bytes_but(origin) > before && scene.member(origin).is_alive());
        scene.world.recover();
    });
}

#[test]
fn a_node_back_with_an_old_disk_is_listed_only_for_what_it_has() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let host = scene.follower();
        scene.world.run(scene.sim, 3).unwrap();
        let (old, before) = (scene.world.back_up(host), scene.member(host));
        scene.observe("batch");
        scene.world.run(scene.sim, 9).unwrap();
        scene.world.replace_disk(host, Some(old));
        scene.world.start(host);
        scene.world.until("it is back", |world| world.is_ready(host));
        let after = scene.member(host);
        assert!(after.id == before.id && after.incarnation > before.incarnation);
        assert!(scene.world.ledger().parcels.values().all(|it| !it.holders.contains(&after.id)));
        scene.world.await_repair();
    });
}

/// That it does not vote either is shown by the consensus crate's own simulation.
#[test]
fn a_restarted_node_answers_nothing_until_a_confirmed_leader_has_caught_it_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (host, all) = (scene.world.leader().unwrap(), scene.world.hosts());
        scene.world.run(scene.sim, 2).unwrap();
        scene.world.kill(host);
        scene.world.run(scene.sim, 4).unwrap();
        scene.world.cut(&all, &[host]);
        scene.world.start(host);
        let newest =
            Request::TakeLease { sim: scene.sim, iteration: None, reader: None, user: None };
        let reply = scene.world.call_once(host, newest.clone(), 60 * SECOND);
        assert!(matches!(reply, Some(Err(Error::Unavailable(_)))) && !scene.world.is_ready(host));
        scene.world.heal();
        let reply = scene.world.call_once(host, newest, 60 * SECOND);
        assert!(matches!(reply, Some(Ok(Response::Iteration(4)))));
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
fn a_failing_model_stops_its_simulation_and_a_fork_goes_on_without_the_batch() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.observe("good");
        scene.world.run(scene.sim, 3).unwrap();
        let bad = with_last_value(scene.rows(5), [POISON, ENDLESS][seed as usize % 2]);
        scene.world.observe(scene.sim, "bad", bad).unwrap();
        assert!(matches!(scene.world.run(scene.sim, 10), Err(Error::Failed(_))));
        assert_eq!(scene.simulation().failure.as_ref().unwrap().iteration, 4);
        let rows = scene.rows(5);
        assert!(matches!(scene.world.observe(scene.sim, "more", rows), Err(Error::Failed(_))));
        let fork = Fork { without: vec!["bad".into()], ..scene.fork(3) };
        let Ok(Response::Simulation(child)) = scene.world.call(Request::Fork(fork)) else {
            panic!()
        };
        scene.world.run(child, 10).unwrap();
        scene.world.read(scene.sim, 3).unwrap();
    });
}

#[test]
fn one_machine_that_runs_out_of_time_stops_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        scene.world.set_starved(HostId(seed as usize % 4), true);
        scene.world.run(scene.sim, 10).unwrap();
    });
}

#[test]
fn a_machine_that_runs_out_of_time_and_cannot_be_spared_stops_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let [starved, down] = [seed, seed + 1].map(|it| HostId(it as usize % 4));
        scene.world.kill(down);
        scene.world.set_starved(starved, true);
        scene.world.run(scene.sim, 10).unwrap();
    });
}

#[test]
fn leases_fit_a_budget_and_lapse_and_what_they_lose_is_recomputed_or_expired() {
    each_seed(|seed| {
        let mut scene =
            Scene::with_disk(seed, 3, 3 * Scene::STATE_BYTES + Scene::MODULE_BYTES, |_| {});
        for iteration in 1..=8 {
            scene.world.run(scene.sim, iteration).unwrap();
            scene
                .world
                .call(Request::TakeLease {
                    sim: scene.sim,
                    iteration: None,
                    reader: None,
                    user: None,
                })
                .unwrap();
        }
        scene.world.pass(SECOND);
        assert!(scene.simulation().leases.keys().eq(&[7, 8]));
        scene.world.read(scene.sim, 3).unwrap();
        let sim = scene.sim;
        scene.world.until("leases lapse", |it| it.ledger().simulations[&sim].leases.is_empty());
        scene.world.run(sim, 51).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert!(matches!(scene.world.read(sim, 3), Err(Error::Expired(_))));
    });
}

#[test]
fn a_replay_that_nobody_waits_for_is_given_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 45).unwrap();
        scene.world.set_times(SECOND / 1000, SECOND / 50);
        let (region, reader) = (scene.simulation().definition.grid.whole(), scene.follower());
        let read = Request::Read { sim, iteration: 44, region, field: None, if_stored: false };
        assert!(scene.world.call_once(reader, read, SECOND).is_none(), "the reader gives up");
        scene.world.until("it is replayed", |it| it.ledger().runs_of(sim).count() == 2);
        scene.world.until("the replay ends", |it| it.ledger().runs_of(sim).count() == 1);
        assert!(scene.simulation().leases.is_empty());
    });
}

#[test]
fn a_damaged_block_is_never_served() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 10).unwrap();
        scene
            .world
            .call(Request::Tag { sim: scene.sim, tag: "ten".into(), iteration: 10 })
            .unwrap();
        scene.world.run(scene.sim, 12).unwrap();
        scene.world.pass(5 * SECOND);
        scene.world.flip_bits(HostId(seed as usize % 3), 2000);
        scene.world.read(scene.sim, 10).unwrap();
        scene.world.await_repair();
    });
}

#[test]
fn the_window_shrinks_to_fit_the_disk() {
    each_seed(|seed| {
        let widest_window = |disk_bytes| {
            let mut scene = Scene::with_disk(seed, 3, disk_bytes, |_| {});
            let (sim, mut widest) = (scene.sim, 0);
            scene.start_running(20);
            scene.world.until("the run ends", |world| {
                let (_, head) = world.ledger().head(sim).unwrap();
                widest = head.open.len().max(widest);
                head.done == 20
            });
            widest
        };
        assert_eq!(widest_window(3 * Scene::STATE_BYTES + Scene::MODULE_BYTES), 1);
        assert!(widest_window(1 << 30) > 1);
    });
}

#[test]
fn the_window_stays_shut_for_a_while_after_disks_were_full() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.start_running(400);
        hosts.iter().for_each(|&host| scene.world.set_disk_full(host, true));
        scene
            .world
            .until("no two work", |it| !it.ledger().has_machines(2, |node| node.is_schedulable()));
        hosts.iter().for_each(|&host| scene.world.set_disk_full(host, false));
        let resumed = scene.head().opened() + 10;
        scene.world.until("it goes on", |it| it.ledger().head(sim).unwrap().1.done >= resumed);
        assert!(scene.head().open.len() <= 1);
        scene.world.until("it widens", |it| it.ledger().head(sim).unwrap().1.open.len() > 1);
    });
}

#[test]
fn disks_with_room_again_serve_no_probation_while_a_third_copy_needs_them() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let hosts = scene.world.hosts();
        let full = |world: &stratus_simulator::World| {
            let members = world.ledger().members.iter();
            members.filter(|member| member.health == NodeHealth::Degraded(Cause::Disk)).count()
        };
        scene.start_running(2000);
        hosts[2..].iter().for_each(|&host| scene.world.set_disk_full(host, true));
        scene.world.until("two are full", |world| full(world) == 2);
        hosts[2..].iter().for_each(|&host| scene.world.set_disk_full(host, false));
        scene.world.until("they have room", |world| full(world) == 0);
        assert!(scene.world.ledger().has_machines(3, |member| member.is_schedulable()));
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
