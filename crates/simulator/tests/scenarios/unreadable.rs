//! Disks whose reads fail or hang, while their writes go on.

use stratus_protocol::ledger::{Cause, NodeHealth};
use stratus_protocol::{BlockId, Name, Request, SimId};
use stratus_simulator::{HostId, World};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

/// Restarts every node, so that nothing is in memory.
fn restart(world: &mut World) {
    world.hosts().into_iter().for_each(|host| world.kill(host));
    world.heal();
    world.until("all are back", |world| world.hosts().iter().all(|&host| world.is_ready(host)));
    world.pass(5 * SECOND);
}

fn ask_to_read(world: &mut World, host: HostId, sim: SimId, iteration: u64) {
    let region = world.definition(sim).grid.whole();
    let read = Request::Read { sim, iteration, region, field: None, if_stored: false };
    world.call_and_forget(host, read, 60 * SECOND);
}

fn is_listed(scene: &Scene, host: HostId) -> bool {
    let (ledger, node) = (scene.world.ledger(), scene.member(host).id);
    ledger.parcels.values().any(|parcel| parcel.holders.contains(&node))
        || ledger.checkpoints.values().any(|it| it.all_holders().any(|it| it.contains(&node)))
}

#[test]
fn read_errors_that_pass_on_every_disk_at_once_lose_nothing() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2 + seed as usize % 4, |_| {});
        let (sim, hosts) = (scene.sim, scene.world.hosts());
        scene.observe("a");
        scene.world.run(sim, 7).unwrap();
        scene.world.call(Request::Tag { sim, tag: "kept".into(), iteration: 7 }).unwrap();
        scene.world.run(sim, 55).unwrap();
        restart(&mut scene.world);

        hosts.iter().for_each(|&host| scene.world.fail_disk(host, Some(Failure::Reads)));
        ask_to_read(&mut scene.world, hosts[0], sim, 7);
        scene.world.pass([3, 30][seed as usize / 4 % 2] * SECOND);
        scene.world.heal();
        scene.world.read(sim, 7).unwrap();
        scene.world.run(sim, 60).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_disk_that_fails_every_read_counts_for_no_copy_and_takes_no_work() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let host = scene.follower();
        scene.observe("early");
        scene.world.fail_disk(host, Some(Failure::Reads));
        scene.world.pass(25 * SECOND);
        for number in 0..10 {
            scene.observe(&number.to_string());
            assert_eq!(scene.member(host).health, NodeHealth::Degraded(Cause::Disk));
            scene.world.pass(SECOND);
        }
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.await_repair();
        assert!(!is_listed(&scene, host));
        scene.world.recover();
    });
}

#[test]
fn a_bad_sector_is_repaired_where_no_other_machine_can_take_the_copy() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let host = scene.follower();
        scene.world.pass(5 * SECOND);
        // The first page that holds a record.
        scene.world.fail_disk(host, Some(Failure::BadPages(3, 4)));
        let before = scene.member(host).incarnation;
        let node = scene.member(host).id;
        scene.world.until("it is found", |it| it.ledger().member(node).incarnation != before);
        scene.world.until("it is copied", |it| it.ledger().lacking_copies() == 0);
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.recover();
    });
}

#[test]
fn hung_reads_on_a_node_that_still_writes_stop_neither_a_run_nor_a_reader() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, other) = (scene.sim, scene.world.create(scene.world.definition(scene.sim)));
        scene.world.run(sim, 3).unwrap();
        restart(&mut scene.world);
        let (hung, leader) = (scene.follower(), scene.world.leader().unwrap());
        scene.world.set_reads_hung(hung, true);
        scene.world.call_and_forget(leader, Request::Run { sim, until: 6 }, SECOND);
        for number in 0..60 {
            let (id, rows) = (number.to_string(), scene.rows(1).into());
            let batch = Request::Observe {
                sim: other,
                id,
                rows,
                booking: Default::default(),
                key: 0,
                sender: None,
            };
            scene.world.call_and_forget(leader, batch, SECOND);
            scene.world.pass(SECOND);
        }
        assert_eq!(scene.simulation().committed, Some(6));
        scene.world.read(sim, 6).unwrap();
        scene.world.recover();
    });
}

#[test]
fn nodes_that_drain_while_they_cannot_read_do_not_leave_with_the_last_copies() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let old = scene.world.hosts();
        scene.observe("a");
        let new = [3, 4, 5].map(|machine| scene.world.add_host(machine));
        scene.world.until("they have joined", |it| new.iter().all(|&host| it.is_ready(host)));
        old.iter().for_each(|&host| scene.world.fail_disk(host, Some(Failure::Reads)));
        scene.world.pass(20 * SECOND);
        assert!(!old.iter().any(|&host| is_listed(&scene, host)));
        old.iter().for_each(|&host| scene.world.drain(host));
        scene.world.pass(30 * SECOND);
        scene.world.heal();
        scene.world.until("they have left", |world| world.hosts() == new);
        scene.world.run(scene.sim, 3).unwrap();
    });
}

/// Leases commits 5 and 6 beyond their retention. Then makes one block of 6 unreadable on both its
/// holders, and returns when neither is listed for it.
fn withdraw_a_block_that_only_a_lease_keeps(scene: &mut Scene) {
    let sim = scene.sim;
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    for iteration in [5, 6] {
        scene.world.run(sim, iteration).unwrap();
        let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
        scene.world.call(lease).unwrap();
    }
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    // Otherwise one holder repairs the other from its memory.
    restart(&mut scene.world);
    let plan = scene.world.ledger().checkpoints[&scene.simulation().state(6)].plan();
    let name = Name::Block(BlockId { sim, block: plan.assignments[0].block, iteration: 6 });
    for host in scene.world.hosts() {
        let page = scene.world.pages_of(host, name)[0];
        scene.world.fail_disk(host, Some(Failure::BadPages(page, page + 1)));
    }
    scene.world.until("it is withdrawn", |world| world.ledger().holders(name).is_empty());
}

#[test]
fn a_block_that_cannot_be_read_for_a_while_keeps_the_chain_that_it_was_coded_against() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        withdraw_a_block_that_only_a_lease_keeps(&mut scene);
        scene.world.pass(3 * SECOND);
        scene.world.heal();
        scene.world.pass(5 * SECOND);
        scene.world.read(scene.sim, 6).unwrap();
    });
}

#[test]
fn a_commit_that_only_a_lease_keeps_is_recomputed_while_its_block_cannot_be_read() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        withdraw_a_block_that_only_a_lease_keeps(&mut scene);
        scene.world.read(scene.sim, 6).unwrap();
    });
}

#[test]
fn a_block_that_no_holder_could_read_at_its_start_counts_again_without_a_restart() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        scene.world.until("it is copied", |it| it.ledger().lacking_copies() == 0);
        let plan = scene.world.ledger().checkpoints[&scene.simulation().state(0)].plan();
        let name = Name::Block(BlockId { sim, block: plan.assignments[0].block, iteration: 0 });
        for host in scene.world.hosts() {
            let page = scene.world.pages_of(host, name)[0];
            scene.world.kill(host);
            scene.world.fail_disk(host, Some(Failure::BadPages(page, page + 1)));
        }
        scene.world.hosts().into_iter().for_each(|host| scene.world.start(host));
        scene.world.until("it is missed", |world| world.ledger().holders(name).is_empty());
        scene.world.pass(20 * SECOND);
        scene.world.hosts().into_iter().for_each(|host| scene.world.fail_disk(host, None));
        scene.world.until("it is found", |world| world.ledger().holders(name).len() == 3);
        scene.world.run(sim, 3).unwrap();
        scene.world.recover();
    });
}

#[test]
fn a_bad_sector_in_free_space_does_not_keep_its_node_out_of_work() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let host = scene.follower();
        scene.world.pass(5 * SECOND);
        // The first pages that hold records, which are also the first to be used again.
        scene.world.fail_disk(host, Some(Failure::BadPages(3, 7)));
        scene.world.pass(90 * SECOND);
        assert_eq!(scene.member(host).health, NodeHealth::Up);
        assert!(is_listed(&scene, host) && scene.world.ledger().lacking_copies() == 0);
    });
}

#[test]
fn a_node_whose_scan_has_failed_takes_no_work_until_it_has_ended() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let host = scene.follower();
        scene.world.set_verification_time(30 * SECOND);
        scene.world.kill(host);
        scene.world.start(host);
        scene.world.until("it has joined", |world| world.is_ready(host));
        scene.world.fail_scan(host);
        scene.world.pass(10 * SECOND);
        assert_eq!(scene.member(host).health, NodeHealth::Degraded(Cause::Disk));
        let node = scene.member(host).id;
        scene.world.until("it works", |world| world.ledger().member(node).is_schedulable());
    });
}

#[test]
fn a_withdrawn_block_of_a_retained_commit_is_restored_from_its_chain() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |it| it.retention = 100);
        let name = lease_the_sixth_commit(&mut scene);
        restart(&mut scene.world);
        for host in scene.world.hosts() {
            let page = scene.world.pages_of(host, name)[0];
            scene.world.fail_disk(host, Some(Failure::BadPages(page, page + 1)));
        }
        scene.world.until("it is withdrawn", |world| world.ledger().holders(name).is_empty());
        scene.world.pass(3 * SECOND);
        scene.world.heal();
        scene.world.until("it counts again", |world| !world.ledger().holders(name).is_empty());
    });
}

/// Leases commit 6 and runs to 50. Returns the name of the commit's first block.
fn lease_the_sixth_commit(scene: &mut Scene) -> Name {
    let sim = scene.sim;
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    scene.world.run(sim, 6).unwrap();
    let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
    scene.world.call(lease).unwrap();
    scene.world.run(sim, 50).unwrap();
    let plan = scene.world.ledger().checkpoints[&scene.simulation().state(6)].plan();
    Name::Block(BlockId { sim, block: plan.assignments[0].block, iteration: 6 })
}

/// Starts both nodes while they cannot read a block of commit 6, which only a lease keeps.
fn hide_a_block_at_a_start(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 2, |_| {});
    let (sim, name) = (scene.sim, lease_the_sixth_commit(&mut scene));
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    scene.world.pass(5 * SECOND);
    for host in scene.world.hosts() {
        // The pages of a difference that was released may still be there.
        let pages = scene.world.pages_of(host, name);
        scene.world.kill(host);
        scene.world.fail_disk(host, Some(Failure::BadPages(pages[0], pages[pages.len() - 1] + 1)));
    }
    scene.world.hosts().into_iter().for_each(|host| scene.world.start(host));
    scene.world.until("all are back", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
    scene.world.pass(3 * SECOND);
    scene
}

#[test]
fn a_commit_that_only_a_lease_keeps_outlasts_a_start_at_which_no_holder_can_read_it() {
    each_seed(|seed| {
        let mut scene = hide_a_block_at_a_start(seed);
        let (sim, state) = (scene.sim, scene.simulation().state(6));
        assert!(!scene.world.ledger().is_readable(state));
        scene.world.heal();
        scene.world.until("it is found", |world| world.ledger().is_readable(state));
        scene.world.read(sim, 6).unwrap();
    });
}

#[test]
fn a_leased_commit_that_stays_hidden_is_recomputed() {
    each_seed(|seed| {
        let mut scene = hide_a_block_at_a_start(seed);
        scene.world.read(scene.sim, 6).unwrap();
    });
}

/// Restarts every node, while those that have the record `name` cannot read it.
fn start_with_a_hidden_record(world: &mut World, name: Name) {
    for host in world.hosts() {
        let pages = world.pages_of(host, name);
        world.kill(host);
        let bad_pages = pages.first().zip(pages.last());
        world.fail_disk(host, bad_pages.map(|(&first, &last)| Failure::BadPages(first, last + 1)));
    }
    world.hosts().into_iter().for_each(|host| world.start(host));
    world.until("all are back", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
}

/// Leases many commits on small disks, and lets them expire. The last is 46.
fn with_many_expired_leases(seed: u64, machines: usize) -> Scene {
    let mut scene = Scene::with_disk(seed, machines, 1 << 20, |_| {});
    let sim = scene.sim;
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    for iteration in (1..=40).chain([46]) {
        scene.world.run(sim, iteration).unwrap();
        let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
        scene.world.call(lease).unwrap();
    }
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    scene
}

#[test]
fn a_leased_commit_outlasts_a_start_that_cannot_read_a_link_of_its_chain() {
    each_seed(|seed| {
        for iteration in [46, 45, 44] {
            let mut scene = with_many_expired_leases(seed, 2 + seed as usize % 2);
            let (sim, state) = (scene.sim, scene.simulation().state(46));
            let block = scene.world.ledger().checkpoints[&state].plan().assignments[0].block;
            let name = Name::Block(BlockId { sim, block, iteration });
            // Pages that are released before the scan of the rest are written over at once.
            scene.world.set_verification_time(5 * SECOND);
            start_with_a_hidden_record(&mut scene.world, name);
            scene.world.run(sim, 99).unwrap();
            // The chain may begin after the earlier iterations.
            assert!(iteration < 46 || !scene.world.ledger().is_readable(state));
            scene.world.heal();
            scene.world.read(sim, 46).unwrap();
            scene.world.recover();
        }
    });
}

#[test]
fn a_hidden_block_outlasts_the_rewriting_of_its_base() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 2, 1 << 20, |_| {});
        let (sim, reader) = (scene.sim, stratus_protocol::ledger::Reader);
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        for iteration in (1..=40).chain([45, 46]) {
            scene.world.run(sim, iteration).unwrap();
            let reader = Some(reader(iteration));
            let lease = Request::TakeLease { sim, iteration: None, reader, user: None };
            scene.world.call(lease).unwrap();
        }
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        let state = scene.simulation().state(46);
        let block = scene.world.ledger().checkpoints[&state].plan().assignments[0].block;
        start_with_a_hidden_record(&mut scene.world, Name::Block(state.block(block)));
        assert!(!scene.world.ledger().is_readable(state));

        // The two commits that are left have room to be rewritten whole.
        let readers = (1..=40).map(reader).collect();
        scene.world.call(Request::Release { sim, readers }).unwrap();
        scene.world.pass(5 * SECOND);
        scene.world.heal();
        scene.world.until("it is found", |world| world.ledger().is_readable(state));
        scene.world.read(sim, 46).unwrap();
        scene.world.recover();
    });
}

#[test]
fn full_disks_do_not_write_over_a_block_that_their_starts_could_not_read() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, state, hosts) = (scene.sim, scene.simulation().state(0), scene.world.hosts());
        scene.world.until("it is copied", |it| it.ledger().lacking_copies() == 0);
        let block = scene.world.ledger().checkpoints[&state].plan().assignments[0].block;
        hosts.iter().for_each(|&host| scene.world.set_disk_full(host, true));
        let name = Name::Block(BlockId { sim, block, iteration: 0 });
        start_with_a_hidden_record(&mut scene.world, name);
        let rows = scene.rows(1).into();
        let batch = Request::Observe {
            sim,
            id: "a".into(),
            rows,
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        scene.world.call_and_forget(hosts[0], batch, 5 * SECOND);
        scene.world.pass(10 * SECOND);
        scene.world.heal();
        scene.world.until("it is found", |world| world.ledger().is_readable(state));
        scene.world.run(sim, 3).unwrap();
        scene.world.recover();
    });
}

#[test]
fn on_two_machines_a_commit_that_only_a_lease_keeps_needs_no_earlier_record() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        let sim = scene.sim;
        let Name::Block(id) = lease_the_sixth_commit(&mut scene) else { unreachable!() };
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.pass(5 * SECOND);
        start_with_a_hidden_record(&mut scene.world, Name::Block(BlockId { iteration: 5, ..id }));
        scene.world.read(sim, 6).unwrap();
    });
}

#[test]
fn a_released_record_that_scrubbing_finds_beside_its_replacement_is_released_again() {
    let mut scene = Scene::new(0, 3, |it| it.retention = 100);
    let (sim, host) = (scene.sim, scene.follower());
    scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
    scene.world.run(sim, 20).unwrap();
    scene.world.call(Request::Tag { sim, tag: "kept".into(), iteration: 20 }).unwrap();
    scene.world.pass(10 * SECOND);
    scene.world.kill(host);
    scene.world.fail_disk(host, Some(Failure::BadPages(3, 4)));
    scene.world.start(host);
    scene.world.until("it is back", |world| world.is_ready(host));
    scene.world.pass(5 * SECOND);
    scene.world.heal();
    scene.world.pass(120 * SECOND);
    scene.world.recover();
}
