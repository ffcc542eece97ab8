//! Clusters in which every disk is short of room.

use stratus_grid::Grid;
use stratus_protocol::ledger::{Cause, FOR_EVER, Member, NodeHealth};
use stratus_protocol::{Error, Request, Response};
use stratus_simulator::{HostId, Slowness, World};
use stratus_store::Failure;

use crate::memory::set_memory;
use crate::scene::{SECOND, Scene, each_seed};

fn full_disks(world: &World) -> usize {
    let members = world.ledger().members.iter();
    members.filter(|member| member.health == NodeHealth::Degraded(Cause::Disk)).count()
}

fn fill_every_disk(scene: &mut Scene) {
    scene.world.hosts().into_iter().for_each(|host| scene.world.set_disk_capacity(host, 0));
}

#[test]
fn a_window_that_is_wider_than_the_disks_is_given_up_for_one_that_fits() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.world.pass(5 * SECOND);
        // Iteration 0 has three copies, so this leaves room for two iterations and a little.
        let hosts = scene.world.hosts();
        let mean_bytes = hosts.iter().map(|&host| scene.world.stored_bytes(host)).sum::<u64>() / 6;
        for host in hosts {
            let capacity = scene.world.stored_bytes(host) + mean_bytes * 8 / 5;
            scene.world.set_disk_capacity(host, capacity);
        }
        scene.world.run(scene.sim, 12).unwrap();
    });
}

#[test]
fn leases_give_way_to_a_run_that_has_no_other_room_and_their_commits_are_computed_again() {
    each_seed(|seed| {
        // The run may pass an anchor in the pages that its files already have.
        let mut scene = Scene::new(seed, 3, |definition| definition.retention = FOR_EVER);
        let sim = scene.sim;
        scene.world.run(sim, 5).unwrap();
        scene
            .world
            .call(Request::TakeLease { sim, iteration: None, reader: None, user: None })
            .unwrap();
        scene.start_running(100_000);
        fill_every_disk(&mut scene);
        scene.world.until("no two work", |it| !it.ledger().has_machines(2, Member::is_schedulable));
        scene.world.pass(5 * SECOND);
        let is_stored = scene.world.ledger().checkpoints.contains_key(&scene.simulation().state(5));
        assert_eq!(is_stored, scene.simulation().committed == Some(5));
        scene.world.heal();
        scene.world.call(Request::Cancel { sim }).unwrap();
        scene.world.read(sim, 5).unwrap();
    });
}

/// Fills six disks during a run, and gives four of them room, one after another.
fn free_disks_in_turn(seed: u64, is_cancelled: bool) {
    let mut scene = Scene::new(seed, 6, |_| {});
    scene.start_running(100_000);
    fill_every_disk(&mut scene);
    scene.world.until("most are full", |world| full_disks(world) >= 5);
    scene.world.pass(5 * SECOND);
    if is_cancelled {
        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
    }
    let leader = scene.world.leader();
    let mut others = scene.world.hosts();
    others.retain(|&host| Some(host) != leader);
    for &host in &others[..4] {
        scene.world.set_disk_full(host, false);
        let node = scene.member(host).id;
        let health = |world: &World| world.ledger().member(node).health;
        scene.world.until("it has room", |it| health(it) != NodeHealth::Degraded(Cause::Disk));
        assert_eq!(health(&scene.world), NodeHealth::Up);
        assert_eq!(scene.world.leader(), leader);
    }
}

#[test]
fn while_most_disks_are_full_the_leader_stays_and_a_disk_with_room_works_at_once() {
    each_seed(|seed| {
        free_disks_in_turn(seed, true);
        free_disks_in_turn(seed, false);
    });
}

#[test]
fn the_first_disks_to_have_room_wait_a_little_for_the_others_and_then_go_on_alone() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.start_running(100_000);
        fill_every_disk(&mut scene);
        scene.world.until("all are full", |world| full_disks(world) >= 5);
        scene.world.until("it gives up", |it| it.ledger().head(sim).unwrap().1.open.is_empty());
        hosts[..3].iter().for_each(|&host| scene.world.set_disk_full(host, false));
        scene.world.until("three work", |it| it.ledger().has_machines(3, Member::is_schedulable));
        scene.world.pass(SECOND / 2);
        assert!(scene.head().open.is_empty());
        let iteration = scene.head().done + 3;
        scene.world.call(Request::Wait { sim, iteration }).unwrap();
    });
}

const DISK_BYTES: u64 = 1 << 20;

/// A scene whose disks are exactly as large as configured, and fill up within a few anchors.
fn small_disks(seed: u64, retention: u64) -> Scene {
    let mut scene = Scene::with_disk(seed, 4, DISK_BYTES, |definition| {
        definition.retention = retention;
        definition.grid = Grid::new([1, 64, 64], [false; 3]).unwrap();
    });
    for host in scene.world.hosts() {
        scene.world.set_disk_capacity(host, DISK_BYTES);
    }
    scene
}

fn await_pause(scene: &mut Scene) -> u64 {
    let sim = scene.sim;
    scene.world.until("it has no space", |world| {
        world.ledger().check_space_to_run(&world.ledger().simulations[&sim]).is_err()
    });
    scene.world.pass(2 * SECOND);
    scene.head().done
}

fn is_refused_for_space(scene: &mut Scene, request: Request) -> bool {
    let reply = scene.world.call_once(scene.follower(), request, 30 * SECOND);
    matches!(reply, Some(Err(Error::Unavailable(why))) if why.contains("the disks are full"))
}

#[test]
fn an_endless_retention_refuses_new_work_while_every_commit_can_still_be_read() {
    for seed in 0..2 {
        let mut scene = small_disks(seed, FOR_EVER);
        let sim = scene.sim;
        scene.start_running(100_000);
        let newest = await_pause(&mut scene);
        assert!(newest > 100 && newest % 50 == 49, "it paused at {newest}");
        let rows = scene.rows(1).into();
        for request in [
            Request::Run { sim, until: 200_000 },
            Request::Observe {
                sim,
                id: "a".into(),
                rows,
                booking: Default::default(),
                key: 0,
                sender: None,
            },
            Request::Tag { sim, tag: "a".into(), iteration: 3 },
        ] {
            assert!(is_refused_for_space(&mut scene, request));
        }
        let fork = scene.world.call(Request::Fork(scene.fork(50)));
        assert!(matches!(fork, Err(Error::TooLarge(_))), "{fork:?}");
        for iteration in [25, 3, 60, newest - 1] {
            scene.world.read(sim, iteration).unwrap();
        }
        assert_eq!(scene.head().done, newest);

        scene.world.call(Request::SetRetention { sim, retention: 50 }).unwrap();
        scene.world.call(Request::Wait { sim, iteration: newest + 60 }).unwrap();
    }
}

#[test]
fn a_run_that_is_paused_for_space_does_not_go_before_readers() {
    let mut scene = small_disks(0, FOR_EVER);
    let sim = scene.sim;
    scene.start_running(100_000);
    await_pause(&mut scene);
    for &host in &scene.world.hosts()[..2] {
        scene.world.fail_disk(host, Some(stratus_store::Failure::Writes));
    }
    scene.world.read(sim, 3).unwrap();
    assert!(scene.world.ledger().under_disk_pressure());
    scene.world.read(sim, 53).unwrap();
}

#[test]
fn a_node_that_was_down_drops_the_copies_that_were_made_again_without_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        scene.observe("a");
        let (host, initial) = (scene.follower(), scene.simulation().base);
        let node = scene.member(host).id;
        scene.world.set_paused(host, true);
        scene.world.until("its copies are made again", |world| {
            !world.ledger().member(node).is_alive() && world.ledger().lacking_copies() == 0
        });
        scene.world.pass(5 * SECOND);
        scene.world.set_paused(host, false);
        scene.world.until("it is back", |world| world.ledger().member(node).is_schedulable());
        let ledger = scene.world.ledger();
        assert!(ledger.checkpoints[&initial].all_holders().all(|it| !it.contains(&node)));
        assert!(ledger.parcels.values().all(|parcel| !parcel.holders.contains(&node)));
    });
}

#[test]
fn batches_are_refused_before_they_take_the_space_of_a_replay() {
    let mut scene = small_disks(0, 100);
    let sim = scene.sim;
    scene.world.run(sim, 20).unwrap();
    let taken = (0..100).take_while(|number| {
        let request = Request::Observe {
            sim,
            id: number.to_string(),
            rows: scene.rows(1000).into(),
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        !is_refused_for_space(&mut scene, request)
    });
    let taken = taken.count();
    assert!((5..100).contains(&taken), "it took {taken}");
    scene.world.read(sim, 10).unwrap();
}

#[test]
fn a_file_system_that_others_fill_stops_new_anchors_but_not_those_that_replace_old_ones() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |definition| definition.retention = 50);
        let sim = scene.sim;
        let report = |scene: &mut Scene, bytes| {
            scene.world.set_budgets(1 << 30, bytes);
            scene.world.until("the ledger knows", |world| {
                world.ledger().members.iter().all(|member| member.disk_bytes == bytes)
            });
        };
        report(&mut scene, Scene::STATE_BYTES * 4);
        scene.start_running(60);
        assert_eq!(await_pause(&mut scene), 49);
        report(&mut scene, 1 << 30);
        scene.world.run(sim, 60).unwrap();
        report(&mut scene, Scene::STATE_BYTES * 4);
        scene.world.run(sim, 160).unwrap();
    });
}

#[test]
fn a_commit_that_has_no_disk_space_for_its_replay_is_computed_in_memory() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |definition| definition.retention = 100);
        let sim = scene.sim;
        scene.observe("scan");
        scene.world.run(sim, 20).unwrap();
        for host in scene.world.hosts() {
            scene.world.fail_disk(host, Some(Failure::Writes));
        }
        let region = scene.simulation().definition.grid.whole();
        let read = Request::Read { sim, iteration: 10, region, field: None, if_stored: false };
        let reply = scene.world.call_once(scene.follower(), read, 120 * SECOND);
        assert!(matches!(&reply, Some(Ok(_))), "{reply:?}");
    });
}

/// Reads a commit that no disk has room to replay, and no one node the memory to compute.
fn read_without_disks_or_memory() -> Option<Result<Response, Error>> {
    let mut scene = Scene::new(0, 3, |definition| definition.retention = 100);
    let sim = scene.sim;
    // This is too little to compute the commit in memory.
    let state_bytes = scene.simulation().definition.state_bytes();
    set_memory(&mut scene, 8 * state_bytes);
    scene.world.run(sim, 20).unwrap();
    for host in scene.world.hosts() {
        scene.world.fail_disk(host, Some(stratus_store::Failure::Writes));
    }
    let region = scene.simulation().definition.grid.whole();
    let read = Request::Read { sim, iteration: 10, region, field: None, if_stored: false };
    scene.world.call_once(scene.follower(), read, 120 * SECOND)
}

#[test]
fn a_read_that_waits_for_full_disks_says_so() {
    let reply = read_without_disks_or_memory();
    assert!(matches!(&reply, Some(Err(it)) if it.to_string().contains("disks")), "{reply:?}");
}

#[test]
#[should_panic(expected = "of the disks are full or failing")]
fn a_commit_whose_cone_outgrows_one_node_is_read_although_all_disks_are_full() {
    read_without_disks_or_memory().unwrap().unwrap();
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
fn a_run_that_is_asked_for_while_all_budgets_are_tiny_goes_on_when_they_are_back() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.retention = 100);
        let (sim, whole) = (scene.sim, scene.member(scene.follower()).budget_bytes);
        let restart_with = |world: &mut World, bytes| {
            world.set_budgets(1 << 30, bytes);
            for host in world.hosts() {
                world.kill(host);
                world.start(host);
            }
            world.until("the ledger knows", |world| {
                world.ledger().members.iter().all(|member| member.budget_bytes == bytes)
            });
        };
        restart_with(&mut scene.world, Scene::STATE_BYTES);
        scene.start_running(60);
        restart_with(&mut scene.world, whole);
        scene.world.until("it ends", |it| it.ledger().simulations[&sim].committed == Some(60));
    });
}

#[test]
fn a_run_with_no_room_for_two_anchors_and_its_next_commit_waits_for_the_third_copy() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, bytes) = (scene.sim, scene.world.ledger().reserved_bytes(0) / 4);
        scene.world.set_budgets(1 << 30, bytes);
        scene.world.until("the ledger knows", |world| {
            world.ledger().members.iter().all(|member| member.disk_bytes == bytes)
        });
        scene.start_running(120);
        scene.world.until("it ends", |world| {
            let (ledger, simulation) = (world.ledger(), &world.ledger().simulations[&sim]);
            let (newest, opened) =
                (simulation.anchors.last(), ledger.head(sim).unwrap().1.opened());
            assert!(simulation.anchors.len() == 1 || Some(&opened) == newest, "{opened} is open");
            simulation.committed == Some(120)
        });
    });
}

#[test]
fn a_batch_that_is_larger_than_the_room_on_any_disk_takes_no_node_out_of_work() {
    let mut scene = Scene::new(0, 3, |_| {});
    let (sim, hosts) = (scene.sim, scene.world.hosts());
    hosts.iter().for_each(|&host| scene.world.set_disk_capacity(host, 3 << 19));
    let rows = scene.rows(100_000).into();
    let batch = Request::Observe {
        sim,
        id: "large".into(),
        rows,
        booking: Default::default(),
        key: 0,
        sender: None,
    };
    let reply = scene.world.call_once(hosts[0], batch, 60 * SECOND);
    assert!(matches!(reply, Some(Err(Error::Unavailable(_)))), "{reply:?}");
    scene.world.pass(2 * SECOND);
    assert_eq!(scene.world.ledger().full_disks(), 0);
    scene.world.run(sim, 3).unwrap();
}

#[test]
fn a_machine_that_replaces_a_lost_one_takes_over_the_copies_that_filled_the_others() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 4, 4 * DISK_BYTES, |it| it.retention = 100);
        let (sim, lost, hosts) = (scene.sim, scene.last_follower(), scene.world.hosts());
        hosts.iter().for_each(|&host| scene.world.set_disk_capacity(host, 4 * DISK_BYTES));
        let idle = scene.world.create(scene.world.definition(sim));
        scene.world.run(sim, 20).unwrap();
        let mut batches = (0..).map(|number: u32| {
            let (id, rows) = (number.to_string(), scene.rows(2000).into());
            is_refused_for_space(
                &mut scene,
                Request::Observe {
                    sim: idle,
                    id,
                    rows,
                    booking: Default::default(),
                    key: 0,
                    sender: None,
                },
            )
        });
        batches.find(|&is_refused| is_refused);
        // Repair fills only disks that have less room than their nodes report.
        scene.world.set_budgets(1 << 30, 6 * DISK_BYTES);
        scene.world.destroy(lost);
        scene.world.pass(30 * SECOND);
        assert_eq!(scene.world.ledger().full_disks(), 3);

        let new = scene.world.add_host(4);
        scene.world.set_disk_capacity(new, 4 * DISK_BYTES);
        scene.world.until("it has its share", |world| world.stored_bytes(new) > 2 * DISK_BYTES);
        scene.world.read(sim, 10).unwrap();
        scene.world.run(sim, 23).unwrap();
        scene.world.await_repair();
        scene.world.check_disk_accounts();
    });
}

/// Keeps one disk full, so that copies move, and adds an empty machine.
fn add_a_machine_beside_a_full_disk(scene: &mut Scene) -> HostId {
    let full = scene.world.add_host(8);
    scene.world.until("it joins", |world| world.is_up_to_date(full));
    scene.world.fail_disk(full, Some(Failure::Writes));
    for number in 0.. {
        scene.observe(&format!("filling {number}"));
        if full_disks(&scene.world) > 0 {
            break;
        }
    }
    scene.world.add_host(9)
}

/// Requires that copies soon stop moving.
fn assert_the_disks_come_to_rest(scene: &mut Scene) {
    let written = |world: &World| -> u64 {
        let working = world.ledger().members.iter().filter(|it| it.is_schedulable());
        working.map(|it| world.counters(HostId::at(it.address)).flushed_bytes).sum()
    };
    scene.world.pass(200 * SECOND);
    let before = written(&scene.world);
    scene.world.pass(60 * SECOND);
    assert_eq!(written(&scene.world), before);
    assert_eq!(full_disks(&scene.world), 1);
}

/// Makes a simulation whose module is a file of `bytes`.
fn store_a_file(scene: &mut Scene, bytes: usize) {
    let mut definition = scene.world.definition(scene.sim);
    let mut rng = fastrand::Rng::with_seed(scene.world.ledger().index.0);
    definition.model.module = std::iter::repeat_with(|| rng.u8(..)).take(bytes).collect();
    scene.world.create(definition);
}

#[test]
fn a_block_that_its_fullest_holder_needs_for_a_chain_does_not_move_for_ever() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, 4 * DISK_BYTES, |_| {});
        scene.world.run(scene.sim, 3).unwrap();
        // The file is too large to move, so its holders stay the fullest.
        store_a_file(&mut scene, 9 << 18);
        add_a_machine_beside_a_full_disk(&mut scene);
        assert_the_disks_come_to_rest(&mut scene);
    });
}

#[test]
fn a_file_moves_even_if_that_takes_several_rounds_of_repair() {
    const FILE_BYTES: usize = 9 << 20;
    let mut scene = Scene::with_disk(0, 3, 48 * DISK_BYTES, |_| {});
    (0..3).for_each(|_| store_a_file(&mut scene, FILE_BYTES));
    let new = add_a_machine_beside_a_full_disk(&mut scene);
    let link_byte = SECOND * 6 / (256 << 10);
    scene.world.set_slowness(new, Slowness { link_byte, ..Slowness::NONE });
    assert_the_disks_come_to_rest(&mut scene);
    assert!(scene.world.stored_bytes(new) > FILE_BYTES as u64);
}

#[test]
fn a_read_does_not_wait_for_the_run_while_the_disks_that_are_not_full_have_room_for_both() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |it| it.retention = FOR_EVER);
        scene.world.run(scene.sim, 20).unwrap();
        scene.start_running(100_000);
        for &host in &scene.world.hosts()[..2] {
            scene.world.fail_disk(host, Some(Failure::Writes));
        }
        scene.world.until("two disks are full", |world| full_disks(world) == 2);
        scene.world.read(scene.sim, 10).unwrap();
        assert_eq!(full_disks(&scene.world), 2);
    });
}

#[test]
fn two_disks_can_be_lost_at_any_moment_while_copies_move() {
    each_seed(|seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut scene = Scene::with_disk(seed, 5, 8 * DISK_BYTES, |it| it.retention = 100);
        let (sim, mut hosts) = (scene.sim, scene.world.hosts());
        scene.world.run(sim, 3).unwrap();
        (0..12).for_each(|_| store_a_file(&mut scene, 600 << 10));
        let new = add_a_machine_beside_a_full_disk(&mut scene);
        hosts.extend([new, scene.world.add_host(10)]);
        scene.world.until("copies move", |world| world.stored_bytes(new) > 600 << 10);
        let old_disks = Vec::from_iter(hosts.iter().map(|&host| scene.world.back_up(host)));
        for _ in 0..rng.u32(..4) {
            scene.world.pass(SECOND * rng.u32(..3000) / 1000);
            let host = rng.choice([new, scene.world.leader().unwrap_or(new)]).unwrap();
            scene.world.cut_power(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        scene.world.pass(SECOND * rng.u32(..8000) / 1000);
        let mut lost = Vec::from_iter(hosts.into_iter().zip(old_disks));
        rng.shuffle(&mut lost);
        for ((host, disk), is_old) in lost.into_iter().zip([true, false]) {
            scene.world.replace_disk(host, is_old.then_some(disk));
            scene.world.start(host);
        }
        scene.world.pass(30 * SECOND);
        scene.world.recover();
    });
}

/// A replayed commit is whole, and its lease is charged as a difference.
#[test]
fn leases_on_replayed_commits_that_fill_the_disks_stop_neither_the_run_nor_a_reader() {
    const BYTES: u64 = 2500 << 10;
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, BYTES, |definition| {
            definition.retention = 100;
            definition.grid = Grid::new([1, 64, 64], [false; 3]).unwrap();
        });
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        hosts.iter().for_each(|&host| scene.world.set_disk_capacity(host, BYTES));
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.run(sim, 49).unwrap();
        for iteration in (1..49).map(Some) {
            let lease = Request::TakeLease { sim, iteration, reader: None, user: None };
            scene.world.call(lease).unwrap();
        }
        (1..49).rev().for_each(|iteration| scene.world.read(sim, iteration).unwrap());
        scene.world.run(sim, 70).unwrap();
        for iteration in [48, 1, 24] {
            scene.world.read(sim, iteration).unwrap();
        }
    });
}

#[test]
fn only_the_disks_budgets_refuse_work_for_good() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.retention = 1000);
        let (sim, host) = (scene.sim, scene.follower());
        // Other programs leave room for the simulation as it is, and for no further anchor.
        let bytes = scene.world.ledger().reserved_bytes(0) * 10 / 27 + 1;
        let resize = |world: &mut World, bytes| {
            world.set_budgets(1 << 30, bytes);
            world.until("the ledger knows", |world| {
                world.ledger().members.iter().all(|member| member.disk_bytes == bytes)
            });
        };
        resize(&mut scene.world, bytes);
        let definition = scene.world.definition(sim);
        let create = Request::Create { name: "second".into(), definition };
        let refusal = scene.world.call_once(host, create, 30 * SECOND);
        assert!(matches!(&refusal, Some(Err(it)) if it.lacks_room()), "{refusal:?}");
        scene
            .world
            .call_once(host, Request::Run { sim, until: 200 }, 30 * SECOND)
            .unwrap()
            .unwrap();
        scene.world.call(Request::Wait { sim, iteration: 49 }).unwrap();
        resize(&mut scene.world, 1 << 30);
        scene.world.call(Request::Wait { sim, iteration: 200 }).unwrap();

        let mut scene = Scene::with_disk(seed, 3, bytes, |it| it.retention = 1000);
        let run = Request::Run { sim: scene.sim, until: 200 };
        let refusal = scene.world.call_once(scene.follower(), run, 30 * SECOND);
        assert!(matches!(refusal, Some(Err(Error::TooLarge(_)))), "{refusal:?}");
    });
}
