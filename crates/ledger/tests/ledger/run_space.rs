//! Work that does not fit on the disks is refused or paused, and keeps no other work out.

use stratus_grid::{Block, Digest};
use stratus_ledger::{Command, CommandResult, DraftId, Error, FOR_EVER, Fields, NewPiece, SimId};

use crate::age::Forecast;

/// Sizes the disks so that `bytes` more of durable data fit.
fn leave_room(it: &mut Forecast, bytes: u64) {
    let usable = it.cluster.ledger().reserved_bytes(0) + 3 * bytes;
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, usable * 10 / 27 + 1)).unwrap();
    }
}

const STATE_BYTES: u64 = 64 << 20;

fn experiment(it: &mut Forecast, name: &str) -> SimId {
    it.create(name, |definition| {
        definition.grid = stratus_grid::Grid::new([1, 4096, 4096], [false; 3]).unwrap();
        definition.priority = 0;
    })
}

fn run(it: &mut Forecast, sim: SimId, until: u64) -> CommandResult {
    it.cluster.command(Command::Run { sim, until })
}

fn may_reach_anchor(it: &Forecast, sim: SimId) -> bool {
    let ledger = it.cluster.ledger();
    ledger.last_with_space(ledger.head(sim).unwrap().1, 50) == 50
}

fn send_quarter(it: &mut Forecast, sim: SimId, id: &str, quarter: u64) -> CommandResult {
    let fields = Fields(Vec::from_iter(std::iter::once(0..4)));
    let blocks: Vec<Block> = it.cluster.ledger().simulations[&sim].definition.grid.tiles(4 << 20);
    let (block, parcel, acked_by) = (blocks[quarter as usize], it.upload_id(), it.acked_by());
    let piece = NewPiece { block, digest: Digest(0), parcel, acked_by };
    it.cluster.command(Command::AddPiece(DraftId { sim, id: id.into(), fields, source: 0 }, piece))
}

#[test]
fn a_run_whose_retained_anchors_can_never_fit_is_refused() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    leave_room(&mut it, STATE_BYTES / 2);
    assert!(matches!(run(&mut it, sim, 50), Err(Error::TooLarge(why)) if why.contains("GB")));
    run(&mut it, sim, 49).unwrap();
    leave_room(&mut it, STATE_BYTES * 3 / 2);
    assert!(matches!(run(&mut it, sim, 100), Err(Error::TooLarge(_))));
    run(&mut it, sim, 99).unwrap();
    it.cluster.command(Command::SetRetention { sim, retention: 50 }).unwrap();
    run(&mut it, sim, u64::MAX).unwrap();
}

#[test]
fn a_batch_that_asks_for_room_leaves_it_for_the_anchor_of_a_short_retention() {
    let mut it = Forecast::new(1);
    it.sim = experiment(&mut it, "large");
    it.cluster.command(Command::SetRetention { sim: it.sim, retention: 30 }).unwrap();
    leave_room(&mut it, STATE_BYTES * 3 / 2);
    let is_taken = |number: &u64| {
        let mut batch = it.record(number.to_string(), *number);
        let Command::AddParcel(manifest) = &mut batch else { panic!() };
        manifest.booking.room_until = Some(60);
        it.cluster.command(batch).is_ok()
    };
    assert!((0..100).take_while(is_taken).count() > 0);
    let sim = it.sim;
    run(&mut it, sim, 60).unwrap();
    assert!(may_reach_anchor(&it, sim));
}

#[test]
fn of_two_runs_with_room_for_one_anchor_the_first_goes_on_and_so_does_the_forecast() {
    let mut it = Forecast::new(1);
    let sims = ["a", "b"].map(|name| experiment(&mut it, name));
    leave_room(&mut it, STATE_BYTES * 3 / 2);
    sims.into_iter().rev().for_each(|sim| _ = run(&mut it, sim, 60).unwrap());
    assert_eq!(sims.map(|sim| may_reach_anchor(&it, sim)), [false, true]);
    it.cycle(1);

    it.cluster.command(Command::Cancel(sims[1])).unwrap();
    assert!(may_reach_anchor(&it, sims[0]));
    run(&mut it, sims[1], 60).unwrap();
    assert_eq!(sims.map(|sim| may_reach_anchor(&it, sim)), [true, false]);
}

#[test]
fn an_endless_run_that_has_reached_its_last_anchor_leaves_the_rest_to_the_forecast() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    it.cluster.command(Command::SetRetention { sim, retention: FOR_EVER }).unwrap();
    leave_room(&mut it, STATE_BYTES * 3 / 2);
    let forecast = std::mem::replace(&mut it.sim, sim);
    run(&mut it, sim, u64::MAX).unwrap();
    while crate::quotas::commit_and_seal(&mut it) {}
    assert_eq!(it.simulation().committed, Some(99));
    it.sim = forecast;
    it.cycle(1);
}

#[test]
fn an_anchor_that_no_longer_fits_gives_its_reservation_up() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    leave_room(&mut it, STATE_BYTES / 2);
    let small = it.cluster.ledger().members.iter().next().unwrap().disk_bytes;
    leave_room(&mut it, 2 * STATE_BYTES);
    run(&mut it, sim, 60).unwrap();
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, small)).unwrap();
    }
    assert!(!may_reach_anchor(&it, sim));
    it.cycle(1);
}

#[test]
fn no_piece_is_taken_of_an_assignment_that_does_not_fit() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    leave_room(&mut it, STATE_BYTES * 2 / 3);
    assert!(matches!(send_quarter(&mut it, sim, "guess", 0), Err(Error::TooLarge(_))));
    leave_room(&mut it, 10 * STATE_BYTES);
    experiment(&mut it, "other");
    leave_room(&mut it, STATE_BYTES * 2 / 3);
    assert!(send_quarter(&mut it, sim, "guess", 0).unwrap_err().lacks_room());
    assert!(it.cluster.ledger().parcels.is_empty());
}

#[test]
fn of_two_assignments_that_do_not_fit_together_one_is_completed() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    leave_room(&mut it, STATE_BYTES * 4 / 3);
    let taken = [0, 1, 2, 3]
        .map(|quarter| ["a", "b"].map(|id| send_quarter(&mut it, sim, id, quarter).is_ok()));
    assert_eq!(taken, [[true, true], [true, false], [true, false], [true, false]]);
}

#[test]
fn a_run_whose_anchor_fits_only_without_its_batches_is_refused_with_what_it_needs() {
    let mut it = Forecast::new(1);
    let sim = experiment(&mut it, "large");
    it.sim = sim;
    leave_room(&mut it, STATE_BYTES * 101 / 100);
    for number in 0..4 {
        let batch = it.record(number.to_string(), 0);
        it.cluster.command(batch).unwrap();
    }
    let refusal = run(&mut it, sim, 50);
    assert!(matches!(&refusal, Err(Error::TooLarge(why)) if why.contains("GB")), "{refusal:?}");
    it.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    run(&mut it, sim, 50).unwrap();
    assert!(may_reach_anchor(&it, sim));
}
