//! A lease for which the ledger has no room is refused, and those that were granted stay.

use stratus_ledger::{Command, Decision, Error, FOR_EVER, Iteration};

use crate::age::Forecast;

const OWN: u64 = 1024;

/// A forecast that has `commits` commits on disk, each under a tag.
fn with_stored(commits: u64) -> Forecast {
    let mut it = Forecast::new(1);
    let sim = it.sim;
    it.cluster.command(Command::SetRetention { sim, retention: FOR_EVER }).unwrap();
    it.cluster.command(Command::Run { sim, until: commits }).unwrap();
    let (run, commit) = (it.cluster.ledger().head(sim).unwrap().0, it.commit_everywhere());
    for k in 1..=commits {
        let open = Decision::Open { run, chain_blocks: 0 };
        let steps =
            vec![open, Decision::StartIterations(run, k), Decision::Commit(run, commit.clone())];
        let tag = Command::Tag { sim, tag: k.to_string(), iteration: k };
        it.cluster.append(&it.cluster.entry(steps, vec![tag])).remove(0).unwrap();
    }
    it
}

fn is_granted(it: &mut Forecast, user: Option<&str>, iteration: Iteration) -> bool {
    let (sim, iteration, user) = (it.sim, Some(iteration), user.map(String::from));
    match it.cluster.command(Command::TakeLease { sim, iteration, reader: None, user }) {
        Ok(_) => true,
        Err(Error::Busy(_)) => false,
        Err(error) => panic!("{error:?}"),
    }
}

#[test]
fn a_user_with_too_many_leases_is_refused_the_next_and_nobody_else_is() {
    let mut it = with_stored(OWN + 3);
    assert!((1..=OWN).all(|k| is_granted(&mut it, Some("ada"), k)));
    assert!(!is_granted(&mut it, Some("ada"), OWN + 1));
    assert!(is_granted(&mut it, Some("ada"), 1), "a lease can be renewed");
    assert!(is_granted(&mut it, Some("bob"), OWN + 1));
    assert!(is_granted(&mut it, None, OWN + 2));
    assert!(it.simulation().leases.keys().copied().eq(1..=OWN + 2));

    it.cluster.apply_decision(Decision::EndLease(it.sim, 1));
    assert!(is_granted(&mut it, Some("ada"), OWN + 3));
}

/// Gives the forecast no retention, and disks with unreserved room for this many of its states.
pub fn leave_room_for(it: &mut Forecast, states: u64) {
    it.cluster.command(Command::SetRetention { sim: it.sim, retention: 0 }).unwrap();
    let usable = it.cluster.ledger().reserved_bytes(0) + states * it.simulation().commit_bytes();
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, usable * 10 / 27 + 1)).unwrap();
    }
}

/// Whether the forecast could go on if it were asked to.
pub fn has_room_to_run(it: &Forecast) -> bool {
    let (_, head) = it.cluster.ledger().head(it.sim).unwrap();
    it.cluster.ledger().anchor_awaiting_readers(head).is_none()
}

#[test]
fn a_user_who_keeps_expired_commits_is_refused_more_long_before_the_forecast_lacks_room() {
    let mut it = Forecast::new(1);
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
    let mut it = Forecast::new(1);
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
    let mut it = Forecast::new(1);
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
    let mut it = Forecast::new(1);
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
fn a_lease_counts_against_the_user_who_goes_on_reading() {
    let mut it = with_stored(OWN + 1);
    assert!((1..=OWN).all(|k| is_granted(&mut it, Some("ada"), k)));
    assert!(is_granted(&mut it, Some("bob"), 1) && is_granted(&mut it, Some("ada"), OWN + 1));
}

#[test]
fn an_anchor_that_a_lease_keeps_is_durable_data_while_the_head_stands_at_an_anchor() {
    let mut it = Forecast::new(1);
    leave_room_for(&mut it, 60);
    assert!(is_granted(&mut it, None, 0));
    it.cycle(0);
    let with_lease = it.cluster.ledger().durable_bytes();
    it.cluster.apply_decision(Decision::EndLease(it.sim, 0));
    assert_eq!(
        with_lease - it.cluster.ledger().durable_bytes(),
        3 * it.simulation().commit_bytes()
    );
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
