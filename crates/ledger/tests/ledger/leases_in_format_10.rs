//! Entries of format 10 judge leases as they did, and their spans give way after an upgrade.

use stratus_ledger::{Command, Decision, Format};

use crate::age::Forecast;
use crate::cluster::Cluster;
use crate::leases::{is_granted, leave_room_for};

fn forecast() -> Forecast {
    let cluster = Cluster { format: Some(Format::V10), ..Cluster::default() };
    Forecast::in_cluster(cluster.with_nodes(3), 1)
}

/// Whether the reservation fits, with the anchor that a lease keeps in the room for iterations.
fn has_room_to_run(it: &Forecast) -> bool {
    let anchors = it.simulation().durable_commits().filter(|&k| k < it.simulation().oldest());
    let borrowed = anchors.take(1).count() as u64 * it.simulation().commit_bytes();
    it.cluster.ledger().unreserved_copy_bytes() >= borrowed.into()
}

#[test]
fn a_user_who_keeps_expired_commits_is_refused_more_long_before_the_forecast_lacks_room() {
    let mut it = forecast();
    leave_room_for(&mut it, 60);
    let lease_and_run = |&k: &u64| is_granted(&mut it, Some("ada"), k) && (it.cycle(0), true).1;
    let granted = Vec::from_iter((0..1000).step_by(50).take_while(lease_and_run));
    assert_eq!(granted, [0, 50, 100, 150, 200]);
    assert!(it.simulation().leases.keys().eq(&granted) && has_room_to_run(&it));
    assert!(is_granted(&mut it, Some("ada"), 0), "a lease can be renewed");
    assert!(is_granted(&mut it, None, 250));
    assert!(!is_granted(&mut it, Some("ada"), 250), "she cannot prolong an administrator's");
    assert!(is_granted(&mut it, Some("bob"), 250));
}

#[test]
fn the_anchors_that_leases_keep_are_reserved_and_never_overdraw_the_disks() {
    let mut it = forecast();
    leave_room_for(&mut it, 7);
    for (k, free_states) in [(0, 7), (50, 4), (100, 1)] {
        assert!(has_room_to_run(&it) && is_granted(&mut it, None, k));
        it.cycle(0);
        let (reserved, usable) = it.cluster.ledger().reserved_and_usable_bytes();
        let state_bytes = it.simulation().commit_bytes();
        assert_eq!((usable - reserved + state_bytes / 2) / state_bytes, free_states);
    }
    assert!(!has_room_to_run(&it));
    it.cluster.apply_decision(Decision::EndLease(it.sim, 50));
    assert!(has_room_to_run(&it));
}

#[test]
fn a_reader_cannot_lease_more_of_a_forecasts_inputs_than_it_leaves_room_for() {
    let mut it = forecast();
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, 25_000_000)).unwrap();
    }
    (0..2).for_each(|_| it.cycle(1));
    assert_eq!([49, 20, 99].map(|k| is_granted(&mut it, Some("ada"), k)), [true, true, false]);
    [20, 49].into_iter().for_each(|k| it.cluster.apply_decision(Decision::Evict(it.sim, k)));
    (0..6).for_each(|_| it.cycle(1));
    assert!(is_granted(&mut it, Some("ada"), 49) && !is_granted(&mut it, Some("bob"), 399));
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, 32_000_000)).unwrap();
    }
    assert!(is_granted(&mut it, Some("bob"), 399));
}

/// A forecast on disks with room for this many cycles' batches. It needs three.
fn with_room_for_cycles(cycles: f64) -> Forecast {
    let mut it = forecast();
    it.cycle(1);
    let cycle_bytes = it.cluster.ledger().parcels.values().next().unwrap().payload_bytes() as f64;
    for node in it.acked_by() {
        let bytes = (cycles * cycle_bytes / 0.9) as u64;
        it.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    it
}

#[test]
fn readers_with_one_commit_each_leave_the_forecast_its_room() {
    for (cycles, readers) in [(4.5, 1), (6.5, 2), (12.0, 6)] {
        for is_owners_first in [false, true] {
            let mut it = with_room_for_cycles(cycles);
            if is_owners_first {
                it.cluster.command(Command::Delete(it.sim)).unwrap();
                it.sim = it.create("hers", |it| it.owner = "ada".into());
                it.cycle(1);
            }
            let lease_and_run = |&k: &u64| {
                _ = is_owners_first && is_granted(&mut it, Some("ada"), k);
                let is_kept = is_granted(&mut it, Some(&format!("reader-{k}")), k);
                let end = if is_kept { Decision::Evict } else { Decision::EndLease };
                it.cluster.apply_decision(end(it.sim, k));
                it.cycle(1);
                assert!(has_room_to_run(&it));
                is_kept
            };
            assert_eq!((49..800).step_by(50).filter(lease_and_run).count(), readers);
        }
    }
}

#[test]
fn batches_that_never_expire_do_not_count_against_a_forecasts_readers() {
    let mut it = with_room_for_cycles(4.5);
    it.cluster.command(Command::Delete(it.sim)).unwrap();
    it.sim = it.create("endless", |it| it.model.lifetime = None);
    (0..2).for_each(|_| it.cycle(1));
    assert!([49, 99].into_iter().all(|k| is_granted(&mut it, Some("ada"), k)));
}

#[test]
fn users_cannot_take_the_room_for_which_leases_on_the_forecast_were_granted() {
    let mut it = with_room_for_cycles(8.0);
    (0..2).for_each(|_| it.cycle(1));
    let forecast = it.sim;
    for (user, k) in [("bob", 99), ("eve", 149)] {
        assert!(is_granted(&mut it, Some(user), k));
        it.cluster.apply_decision(Decision::Evict(forecast, k));
    }
    crate::quotas::limit_disk(&mut it, u64::MAX);
    it.sim = it.create("hers", |it| (it.owner, it.priority) = ("ada".into(), 0));
    for number in 0.. {
        let batch = it.record(number.to_string(), number);
        if it.cluster.command(batch).is_err() {
            break;
        }
    }
    it.sim = forecast;
    (0..5).for_each(|_| it.cycle(1));
    assert!(has_room_to_run(&it));
}

#[test]
fn a_read_renews_an_administrators_pin_although_its_reader_could_take_none() {
    let mut it = with_room_for_cycles(4.5);
    it.cycle(1);
    assert!(is_granted(&mut it, Some("bob"), 49) && is_granted(&mut it, None, 99));
    assert!(!is_granted(&mut it, Some("ada"), 99));
    let read = Command::RenewLease { sim: it.sim, iteration: 99, user: Some("ada".into()) };
    it.cluster.command(read).unwrap();
    assert_eq!(it.simulation().leases[&99].renewed, it.cluster.ledger().index);
}

#[test]
fn the_spans_of_format_10_leave_the_reservation_and_give_way() {
    let mut it = with_room_for_cycles(4.5);
    assert!(is_granted(&mut it, Some("ada"), 49));
    it.cluster.apply_decision(Decision::Evict(it.sim, 49));
    (0..4).for_each(|_| it.cycle(1));
    let (reserved, durable) =
        (it.cluster.ledger().reserved_bytes(0), it.cluster.ledger().durable_bytes());
    it.cluster.format = None;
    assert!(is_granted(&mut it, Some("ada"), 49));
    let (ledger, anchor) = (it.cluster.ledger(), it.simulation().commit_bytes());
    assert_eq!(ledger.durable_bytes(), durable);
    assert!(ledger.leased_copy_bytes() > anchor);
    assert_eq!(reserved - ledger.reserved_bytes(0), 3 * (ledger.leased_copy_bytes() - anchor));
    it.cycle(2);
    assert!(it.simulation().leases.is_empty());
    assert_eq!(it.cluster.ledger().leased_copy_bytes(), 0);
}
