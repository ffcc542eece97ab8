//! Assignments, and batches that are booked ahead. The checkers compare every commit and read with
//! the reference.

use stratus_grid::{Grid, Region};
use stratus_protocol::ledger::Booking;
use stratus_protocol::{Error, Request, Response};

use crate::scene::{Scene, each_seed};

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
        let booking = Booking { at: Some(4), lifetime: Some(3) };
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
