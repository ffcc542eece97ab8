//! How the leader detects and handles nodes that are slow or pause briefly.

use std::sync::Arc;

use stratus_protocol::ledger::{Cause, NodeHealth};
use stratus_protocol::{Request, Response};
use stratus_simulator::{HostId, Slowness, World};

use crate::scene::{SECOND, Scene, each_seed};

/// Pauses a host most of the time, until it is marked slow. The period is not a round number, or
/// the simulated voters would find the host paused at every check.
fn stutter_until_slow(scene: &mut Scene, host: HostId) {
    for _ in 0..100 {
        scene.world.set_paused(host, true);
        scene.world.pass(SECOND * 48 / 1000);
        scene.world.set_paused(host, false);
        scene.world.pass(SECOND * 15 / 1000);
        if scene.member(host).health == NodeHealth::Degraded(Cause::Slow) {
            return;
        }
    }
    panic!("it was never found slow");
}

#[test]
fn a_node_that_is_mostly_stopped_is_found_without_work_and_taken_back_afterwards() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        stutter_until_slow(&mut scene, host);
        scene
            .world
            .until("all work", |it| it.ledger().has_machines(5, |member| member.is_schedulable()));
    });
}

#[test]
fn a_slow_leader_of_many_sheds_its_work_at_once_and_its_office_only_later() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 25, |_| {});
        scene.world.pass(5 * SECOND);
        let leader = scene.world.leader().unwrap();
        stutter_until_slow(&mut scene, leader);
        // This is shorter than a slow verdict lasts, and much longer than a leadership transfer.
        scene.world.pass(SECOND / 2);
        assert_eq!(scene.member(leader).health, NodeHealth::Degraded(Cause::Slow));
        assert_eq!(scene.world.leader(), Some(leader));
        scene
            .world
            .until("it hands over", |it| it.leader().is_some_and(|successor| successor != leader));
    });
}

#[test]
fn pauses_that_keep_ending_by_themselves_are_waited_out() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 14, |_| {});
        let voters = scene.world.ledger().voters.clone();
        let mut hosts = scene.world.hosts();
        hosts.retain(|host| !voters.contains(&host.address()));
        for &host in &hosts {
            scene.world.set_paused(host, true);
            scene.world.pass(2 * SECOND);
            scene.world.set_paused(host, false);
            scene.world.pass(SECOND);
        }
        let were_late = hosts.iter().map(|&host| scene.member(host).times_late > 0);
        assert_eq!(were_late.collect::<Vec<_>>(), [true, true, false, false, false, false, false]);
    });
}

#[test]
fn a_node_that_keeps_falling_silent_is_not_given_its_work_back_at_once() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        for expected in [NodeHealth::Up, NodeHealth::Degraded(Cause::Slow)] {
            scene.world.set_paused(host, true);
            scene.world.pass(3 * SECOND);
            scene.world.set_paused(host, false);
            scene.world.pass(SECOND);
            assert_eq!(scene.member(host).health, expected);
        }
        scene
            .world
            .until("all work", |it| it.ledger().has_machines(5, |member| member.is_schedulable()));
    });
}

#[test]
fn a_slow_disk_is_found_by_its_uploads_before_any_iteration_waits_for_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let host = scene.last_follower();
        scene.world.set_times(SECOND / 50, SECOND / 100_000);
        scene.world.set_slowness(host, Slowness { disk: 1000, ..Slowness::NONE });
        for batch in 0..20 {
            scene.observe(&format!("batch {batch}"));
        }
        let node = scene.member(host).id;
        scene.world.until("it is found", |it| !it.ledger().member(node).is_schedulable());
        assert_eq!(scene.member(host).health, NodeHealth::Degraded(Cause::Slow));
        scene.world.set_slowness(host, Slowness::NONE);
        scene
            .world
            .until("all work", |it| it.ledger().has_machines(7, |member| member.is_schedulable()));
    });
}

#[test]
fn a_slow_link_is_found_by_its_late_uploads_before_any_iteration_waits_for_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let (sim, host) = (scene.sim, scene.last_follower());
        scene.world.set_slowness(host, Slowness { link_byte: SECOND / 20_000, ..Slowness::NONE });
        for batch in 0..10 {
            let (id, rows) = (format!("batch {batch}"), scene.rows(2000).into());
            scene.world.call_once(
                host,
                Request::Observe {
                    sim,
                    id,
                    rows,
                    booking: Default::default(),
                    key: 0,
                    sender: None,
                },
                10 * SECOND,
            );
            if scene.member(host).health == NodeHealth::Degraded(Cause::Slow) {
                return;
            }
        }
        panic!("it was never found slow");
    });
}

#[test]
fn a_node_whose_requests_fail_under_load_returns_with_a_small_share() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let (host, leader) = (scene.last_follower(), scene.world.leader().unwrap());
        let (node, mut others) = (scene.member(host).id, scene.world.hosts());
        others.retain(|&other| other != leader);
        scene.world.set_times(SECOND / 100, SECOND / 1000);
        scene.start_running(1_000_000);
        scene.world.cut(&[host], &others);
        scene.world.until("it is found", |it| !it.ledger().member(node).is_schedulable());
        assert_eq!(scene.member(host).health, NodeHealth::Degraded(Cause::Partitioned));
        scene.world.mend(&[host], &others);
        scene.world.until("it returns", |it| it.ledger().member(node).is_schedulable());
        assert!(scene.member(host).speed() < 0.1);
    });
}

#[test]
fn rows_that_were_requested_from_a_node_come_from_another_once_it_is_found_slow() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let (sim, rows) = (scene.sim, (0..20_000).flat_map(|_| scene.rows(1)).collect());
        scene.world.set_times(SECOND / 1000, SECOND / 10_000_000);
        scene.world.observe(sim, "batch", rows).unwrap();
        // Prefetched rows are dropped meanwhile.
        scene.world.pass(70 * SECOND);
        let parcel = scene.world.ledger().parcels.values().next().unwrap();
        let mut holders = parcel.holders.iter().map(|&node| scene.host_of(node));
        let host = holders.find(|&host| Some(host) != scene.world.leader()).unwrap();
        // Its reports are still in time, but its rows would take many seconds.
        scene.world.set_slowness(host, Slowness { link_byte: SECOND / 5000, ..Slowness::NONE });
        scene.start_running(1);
        stutter_until_slow(&mut scene, host);
        scene.world.pass(3 * SECOND);
        assert_eq!(scene.simulation().committed, Some(1));
    });
}

#[test]
fn blocks_are_not_moved_for_a_slow_node_just_before_the_observations_expire() {
    let is_corrected = |seed, lifetime| {
        let mut scene = Scene::new(seed, 7, |it| it.model.lifetime = lifetime);
        let host = scene.last_follower();
        scene.observe("batch");
        scene.world.set_times(SECOND / 1000, SECOND / 200);
        scene.world.set_slowness(host, Slowness { processor: 2, ..Slowness::NONE });
        let plan = |scene: &Scene| scene.world.ledger().plan_of(scene.head()).unwrap().clone();
        scene.start_running(15);
        let first = plan(&scene);
        scene.world.run(scene.sim, 15).unwrap();
        // A change of nodes gets a plan at any time.
        let has_same_nodes = scene.world.ledger().members.iter().all(|it| it.times_late == 0);
        has_same_nodes && !Arc::ptr_eq(&first, &plan(&scene))
    };
    each_seed(|seed| assert!(!is_corrected(seed, Some(15))));
    assert!((0..6).any(|seed| is_corrected(seed, None)));
}

#[test]
fn a_mended_disk_gets_its_share_back_where_speeds_cannot_be_compared() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let other = scene.world.create(scene.world.definition(scene.sim));
        scene.world.set_times(SECOND / 10, SECOND / 1000);
        for sim in [scene.sim, other] {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let host = scene.follower();
        let node = scene.member(host).id;
        let speed = |world: &mut World| match world.call(Request::Status) {
            Ok(Response::Status(status)) => status.nodes[node.0 as usize].speed,
            other => panic!("{other:?}"),
        };
        scene.world.set_slowness(host, Slowness { disk: 200, ..Slowness::NONE });
        scene.world.until("it is found", |it| !it.ledger().member(node).is_schedulable());
        assert!(speed(&mut scene.world) < 1.0);
        scene.world.set_slowness(host, Slowness::NONE);
        scene.world.until("it has its share", |world| {
            world.pass(SECOND);
            speed(world) == 1.0
        });
    });
}

#[test]
fn a_node_whose_link_stays_slow_is_not_tried_with_work_and_returns_once_it_is_mended() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let host = scene.last_follower();
        scene.world.set_times(SECOND / 1000, SECOND / 1000);
        scene.world.set_slowness(host, Slowness { link_byte: SECOND / 2000, ..Slowness::NONE });
        stutter_until_slow(&mut scene, host);
        // This is many times the first quarantine.
        for _ in 0..120 {
            scene.world.pass(SECOND / 2);
            assert!(!scene.member(host).is_schedulable());
        }
        scene.world.set_slowness(host, Slowness::NONE);
        scene.world.pass(10 * SECOND);
        assert!(scene.member(host).is_schedulable());
    });
}
