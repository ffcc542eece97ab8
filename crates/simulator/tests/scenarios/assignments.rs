//! Assignments, and batches that are booked ahead. The checkers compare every commit and read with
//! the reference.

use stratus_grid::{Grid, Region};
use stratus_kernel::Reach;
use stratus_protocol::ledger::Booking;
use stratus_protocol::{Error, MemoryUse, Name, Request, Response};

use crate::memory::set_memory;
use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn steps_shards_replays_and_cones_read_the_assigned_fields() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| {
            (it.retention, it.model.lifetime) = (60, Some(2));
            it.grid = Grid::new([1, 60, 60], [false, true, false]).unwrap();
        });
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        for at in [None, Some(3), Some(3)] {
            let assigned = scene.world.new_assignment(&simulation, 5, at);
            scene.world.assign(sim, &assigned).unwrap();
        }
        scene.observe_a_crowd();
        scene.world.run(sim, 8).unwrap();
        let region = Region { low: [0, 29, 29], high: [1, 31, 31] };
        let cone = Request::Read { sim, iteration: 4, region, field: None, if_stored: false };
        scene.world.call(cone).unwrap();
        scene.world.read(sim, 5).unwrap();
    });
}

#[test]
fn a_piece_of_an_abandoned_attempt_is_never_part_of_an_assignment() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        let assigned = scene.world.new_assignment(&simulation, 2, None);
        scene.world.call(assigned.store_other(sim, assigned.blocks[0])).unwrap();
        scene.world.call(assigned.store(sim, assigned.blocks[1])).unwrap();
        let second = scene.world.call(assigned.confirm(sim, &assigned.blocks[1..]));
        assert!(matches!(second, Ok(Response::Done)));
        let both = scene.world.call(assigned.confirm(sim, &assigned.blocks));
        assert!(matches!(both, Err(Error::NotFound(_))));
        let other = scene.world.call(assigned.store_other(sim, assigned.blocks[1]));
        assert!(matches!(other, Err(Error::Conflict(_))));
        scene.world.run(sim, 1).unwrap();
        assert_eq!(scene.world.assign(sim, &assigned).unwrap().first_iteration, 2);
        scene.world.run(sim, 2).unwrap();
    });
}

#[test]
fn a_share_between_opposite_corners_can_complete_an_assignment() {
    each_seed(|seed| {
        let mut scene =
            Scene::new(seed, 3, |it| it.grid = Grid::new([1, 8, 8], [false; 3]).unwrap());
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        let assigned = scene.world.new_assignment(&simulation, 4, None);
        for &block in &assigned.blocks {
            scene.world.call(assigned.store(sim, block)).unwrap();
        }
        let outcomes = [0..1, 3..4, 1..3]
            .map(|share| scene.world.call(assigned.confirm(sim, &assigned.blocks[share])).unwrap());
        assert!(matches!(outcomes, [Response::Done, Response::Done, Response::Ack(_)]));
    });
}

#[test]
fn the_pieces_of_a_client_that_has_gone_lapse_but_not_a_confirmed_share_or_a_slow_clients() {
    let mut scene = Scene::new(0, 3, |_| {});
    let (sim, simulation) = (scene.sim, scene.simulation().clone());
    let [killed, shared, slow] = [3; 3].map(|it| scene.world.new_assignment(&simulation, it, None));
    for (assigned, count) in [(&killed, 2), (&shared, 2), (&slow, 1)] {
        for &block in &assigned.blocks[..count] {
            scene.world.call(assigned.store(sim, block)).unwrap();
        }
    }
    scene.world.call(shared.confirm(sim, &shared.blocks[..1])).unwrap();
    scene.world.pass(310 * SECOND);
    scene.world.call(slow.store(sim, slow.blocks[1])).unwrap();
    scene.world.pass(310 * SECOND);
    assert_eq!(scene.world.ledger().parcels.len(), 3);
    for (assigned, sent) in [(&shared, 1), (&slow, 2)] {
        for &block in &assigned.blocks[sent..] {
            scene.world.call(assigned.store(sim, block)).unwrap();
        }
        let outcome = scene.world.call(assigned.confirm(sim, &assigned.blocks));
        assert!(matches!(outcome, Ok(Response::Ack(_))), "{outcome:?}");
    }
}

#[test]
fn abandoned_and_expired_assignments_are_freed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        for _ in 0..20 {
            let abandoned = scene.world.new_assignment(&simulation, 1, None);
            scene.world.call(abandoned.store(sim, abandoned.blocks[0])).unwrap();
        }
        assert_eq!(scene.world.ledger().parcels.len(), 16);
        for at in [50, 51] {
            let assigned = scene.world.new_assignment(&simulation, 1, Some(at));
            scene.world.assign(sim, &assigned).unwrap();
        }
        scene.world.run(sim, 52).unwrap();
        scene.world.until("it expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert_eq!(scene.world.ledger().parcels.len(), 15 + 1);
        scene.world.read(sim, 51).unwrap();
    });
}

#[test]
fn a_fork_takes_what_was_booked_ahead_only_with_its_later_batches() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(1));
        let (sim, simulation, rows) = (scene.sim, scene.simulation().clone(), scene.rows(9));
        let booking = Booking { at: Some(4), lifetime: Some(3), ..Booking::default() };
        let ack = scene.world.book(sim, "ahead", rows.clone(), booking).unwrap();
        let assigned = scene.world.new_assignment(&simulation, 3, Some(3));
        scene.world.assign(sim, &assigned).unwrap();
        scene.observe("now");
        scene.world.run(sim, 2).unwrap();
        for later_batches in [false, true] {
            let mut fork = scene.fork(2);
            (fork.name, fork.later_batches) = (format!("fork-{later_batches}"), later_batches);
            let Ok(Response::Simulation(fork)) = scene.world.call(Request::Fork(fork)) else {
                panic!()
            };
            scene.world.run(fork, 8).unwrap();
        }
        scene.world.run(sim, 8).unwrap();
        assert_eq!(scene.world.book(sim, "ahead", rows.clone(), booking), Ok(ack));
        assert!(matches!(scene.world.book(sim, "late", rows, booking), Err(Error::Conflict(_))));
    });
}

/// Runs one iteration, and returns the most that any node had reserved for `uses` meanwhile.
fn peak_bytes_of_an_iteration(scene: &mut Scene, uses: &[MemoryUse]) -> u64 {
    let (sim, until, mut peak) = (scene.sim, scene.head().done + 1, 0);
    scene.world.call_and_forget(scene.follower(), Request::Run { sim, until }, 30 * SECOND);
    scene.world.until("it commits", |world| {
        let used = |host| uses.iter().map(|&it| world.used_bytes(host, it)).sum();
        peak = world.hosts().into_iter().map(used).fold(peak, u64::max);
        world.ledger().simulations[&sim].committed == Some(until)
    });
    peak
}

#[test]
fn the_memory_of_an_iteration_does_not_grow_with_its_assignments() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        for _ in 0..60 {
            let assigned = scene.world.new_assignment(&simulation, 4, None);
            scene.world.assign(sim, &assigned).unwrap();
        }
        let peak = peak_bytes_of_an_iteration(&mut scene, &[MemoryUse::States, MemoryUse::Loads]);
        assert!(peak < 60 / 3 * Scene::STATE_BYTES, "{peak}");
    });
}

#[test]
fn a_piece_that_is_too_large_for_a_node_is_read_in_slices_or_refused() {
    const MEMORY_BYTES: u64 = 64 << 20;
    let mut scene = Scene::new(0, 3, |it| {
        it.grid = Grid::new([1, 1500, 1500], [false; 3]).unwrap();
        it.model.reach = Reach { emit: [0; 3], read: [0; 3], neighbours: [0, 0, 1] };
    });
    scene.world.set_times(SECOND / 100, SECOND / 10_000_000);
    let (sim, simulation) = (scene.sim, scene.simulation().clone());
    let [first, second] = [(); 2].map(|()| scene.world.new_assignment(&simulation, 1, None));
    scene.world.assign(sim, &first).unwrap();
    set_memory(&mut scene, MEMORY_BYTES);

    let piece = Name::Parcel(*scene.world.ledger().parcels.keys().next().unwrap());
    assert_eq!(scene.world.ledger().oversized_bytes(piece), Some(1500 * 1500 * 8));
    assert!(matches!(scene.world.assign(sim, &second), Err(Error::TooLarge(_))));
    scene.world.capture_trace();
    scene.world.run(sim, 1).unwrap();
    let trace = scene.world.captured_trace();
    let reads = trace.iter().filter(|line| line.contains(" Read (Parcel"));
    let ranges = reads.map(|line| line.rsplit(' ').next().unwrap().split_once("..").unwrap());
    let sizes =
        ranges.map(|(start, end)| end.parse::<u64>().unwrap() - start.parse::<u64>().unwrap());
    assert!(sizes.max().unwrap() <= MEMORY_BYTES / 16);
}
