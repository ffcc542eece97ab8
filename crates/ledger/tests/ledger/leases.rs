//! A lease for which the ledger has no room is refused. One whose disk other work needs is ended.

use stratus_ledger::{Applied, Command, Decision, Error, FOR_EVER, Fork, Iteration};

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

pub fn is_granted(it: &mut Forecast, user: Option<&str>, iteration: Iteration) -> bool {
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

/// Leases the newest commit, and runs until it has expired.
fn lease_and_cycle(it: &mut Forecast, user: &str) {
    assert!(is_granted(it, Some(user), it.simulation().until));
    it.cycle(0);
}

fn leased(it: &Forecast) -> Vec<Iteration> {
    it.simulation().leases.keys().copied().collect()
}

#[test]
fn the_user_who_keeps_most_loses_the_oldest_lease_and_no_more_end_than_must() {
    let mut it = Forecast::new(1);
    leave_room_for(&mut it, 13);
    for user in ["bob", "ada", "ada", "ada", "eve"] {
        lease_and_cycle(&mut it, user);
    }
    assert_eq!(leased(&it), [0, 50, 100, 150, 200], "an idle cluster ends no lease");
    it.cluster.command(Command::Run { sim: it.sim, until: 251 }).unwrap();
    assert_eq!(leased(&it), [0, 100, 150, 200]);
    let renewal = Command::RenewLease { sim: it.sim, iteration: 50, user: None };
    assert!(matches!(it.cluster.command(renewal), Err(Error::Expired(_))));
}

#[test]
fn a_lease_gives_way_to_a_tag_and_a_tag_to_nothing() {
    let mut it = Forecast::new(1);
    leave_room_for(&mut it, 7);
    let tag = |it: &mut Forecast, iteration: Iteration| {
        it.cluster.command(Command::Tag { sim: it.sim, tag: iteration.to_string(), iteration })
    };
    tag(&mut it, 0).unwrap();
    (0..2).for_each(|_| lease_and_cycle(&mut it, "ada"));
    tag(&mut it, 0).unwrap();
    assert_eq!(leased(&it), [0, 50]);
    tag(&mut it, 100).unwrap();
    assert_eq!(leased(&it), [0]);
    it.cluster.command(Command::MakeRoom(1 << 50)).unwrap();
    assert_eq!(leased(&it), [0]);
}

#[test]
fn a_forecast_makes_every_cycle_whatever_its_readers_keep() {
    for cycles in [3.5, 4.5, 12.0] {
        let mut it = Forecast::new(1);
        it.cycle(1);
        let batch_bytes =
            it.cluster.ledger().parcels.values().next().unwrap().payload_bytes() + 4096;
        for node in it.acked_by() {
            let bytes = (cycles * batch_bytes as f64 / 0.9) as u64;
            it.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
        }
        for k in (49..800).step_by(50) {
            assert!(is_granted(&mut it, Some(&format!("reader-{k}")), k));
            it.cluster.apply_decision(Decision::Evict(it.sim, k));
            it.cycle(1);
            assert!(!it.cluster.ledger().do_leases_crowd_out(0));
        }
        let expired = leased(&it).into_iter().filter(|&k| k < it.simulation().oldest()).count();
        assert!(expired as f64 >= cycles - 4.0, "{expired} leases are left");
    }
}

#[test]
fn inputs_that_a_fork_keeps_too_stay_reserved() {
    let mut it = Forecast::new(1);
    it.cycle(1);
    assert!(is_granted(&mut it, None, 50));
    let definition = (*it.simulation().definition).clone();
    let (parent, name, without) = (it.sim, "fork".into(), Vec::new());
    let fork = Fork { parent, iteration: 0, name, without, later_batches: true, definition };
    let made = it.cluster.command(Command::Fork(Box::new(fork), Vec::new(), None));
    let Ok(Applied::Simulation(fork)) = made else { panic!("{made:?}") };
    assert!(is_granted(&mut it, None, 49));
    it.cluster.apply_decision(Decision::Evict(parent, 49));
    (0..4).for_each(|_| it.cycle(0));
    let anchors = 2 * it.simulation().commit_bytes();
    assert_eq!(it.cluster.ledger().leased_copy_bytes(), anchors);
    it.cluster.command(Command::Delete(fork)).unwrap();
    let batch_bytes = it.cluster.ledger().parcels.values().next().unwrap().payload_bytes() + 4096;
    assert_eq!(it.cluster.ledger().leased_copy_bytes(), anchors + batch_bytes);
}
