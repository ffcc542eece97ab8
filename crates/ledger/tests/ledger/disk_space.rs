//! What is admitted to disks of unequal sizes, and what frees them.

use stratus_ledger::{
    Cause, Command, Decision, Error, Holdings, Name, NodeHealth, NodeIncarnation,
};

use crate::age::Forecast;

/// About one copy of a batch of [`Forecast::record`].
const BATCH_BYTES: u64 = 5_000_000;

/// A forecast on machines whose disks have room for these numbers of batches.
fn on_disks(batches: &[f64]) -> Forecast {
    let mut forecast = Forecast::new(1);
    (3..batches.len() as u16).for_each(|n| _ = forecast.cluster.join(n.into(), n, n));
    for (node, batches) in forecast.acked_by().into_iter().zip(batches) {
        let bytes = (batches * BATCH_BYTES as f64) as u64;
        forecast.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    forecast
}

fn send(forecast: &mut Forecast) -> Result<(), Error> {
    let sequence = forecast.simulation().next_sequence;
    let record = forecast.record(sequence.to_string(), sequence);
    forecast.cluster.command(record).map(drop)
}

/// Sends batches until one is refused, and returns the size of one copy of those that were taken.
fn fill(forecast: &mut Forecast) -> u64 {
    while send(forecast).is_ok() {}
    let row_bytes = forecast.simulation().definition.row_format().row_bytes() as u64;
    forecast.cluster.ledger().parcels.values().map(|parcel| parcel.rows * row_bytes).sum()
}

#[test]
fn a_small_disk_that_is_full_of_third_copies_adds_no_room_for_the_other_two() {
    let mut forecast = on_disks(&[40.0, 40.0, 20.0]);
    let small = forecast.acked_by()[2].node;
    forecast.cluster.apply_decision(Decision::Health(small, NodeHealth::Degraded(Cause::Disk)));
    assert!((34 * BATCH_BYTES..=36 * BATCH_BYTES).contains(&fill(&mut forecast)));
}

#[test]
fn two_large_disks_admit_only_what_has_room_for_a_third_copy_on_the_others() {
    let mut forecast = on_disks(&[100.0, 100.0, 5.0, 5.0]);
    assert!((7 * BATCH_BYTES..=9 * BATCH_BYTES).contains(&fill(&mut forecast)));
}

#[test]
fn a_batch_that_fits_the_cluster_but_none_of_its_disks_is_too_large() {
    assert!(matches!(send(&mut on_disks(&[0.9; 8])), Err(Error::TooLarge(_))));
}

/// Runs a forecast with a probe towards iteration 400, once batches have overfilled the disks.
fn run_with_a_probe(points: usize) -> Forecast {
    let mut forecast = on_disks(&[40.0; 3]);
    let sim = forecast.sim;
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    forecast.cluster.command(Command::AddProbe(sim, crate::probes::of(points).into())).unwrap();
    fill(&mut forecast);
    forecast.cluster.command(Command::Run { sim, until: 400 }).unwrap();
    for node in forecast.acked_by() {
        let bytes = 20 * BATCH_BYTES;
        forecast.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    forecast
}

#[test]
fn on_full_disks_only_readings_that_do_not_fit_pause_a_run() {
    for (points, last) in [(1, 50), (1 << 15, 49)] {
        let forecast = run_with_a_probe(points);
        let ledger = forecast.cluster.ledger();
        assert_eq!(ledger.last_with_space(ledger.head(forecast.sim).unwrap().1, 50), last);
    }
}

#[test]
fn earlier_readings_do_not_pause_the_run_that_makes_the_batches_expire() {
    let mut forecast = on_disks(&[40.0; 3]);
    let sim = forecast.sim;
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    forecast.cluster.command(Command::AddProbe(sim, crate::probes::of(1 << 9).into())).unwrap();
    (0..30).for_each(|_| forecast.cycle(0));
    fill(&mut forecast);
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::SetDiskCapacity(node, 20 * BATCH_BYTES)).unwrap();
    }
    forecast.cluster.command(Command::Run { sim, until: 1600 }).unwrap();
    assert!((0..100).all(|_| crate::quotas::commit_and_seal(&mut forecast)));
    assert_eq!(forecast.simulation().committed, Some(1600));
    send(&mut forecast).unwrap();
}

/// A run with a probe, on disks with room for the readings of about 230 commits. None are sealed.
fn run_with_unsealed_readings(until: u64) -> Forecast {
    let mut forecast = on_disks(&[40.0; 3]);
    let sim = forecast.sim;
    forecast.cluster.command(Command::AddProbe(sim, crate::probes::of(1 << 12).into())).unwrap();
    let states = 8 * forecast.simulation().commit_bytes();
    let bytes = (states + 230 * forecast.simulation().reading_bytes() as u64) * 10 / 9;
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    forecast.cluster.command(Command::Run { sim, until }).unwrap();
    forecast
}

fn last_commit(forecast: &mut Forecast) -> u64 {
    while crate::quotas::commit_and_seal(forecast) && forecast.simulation().committed < Some(250) {}
    forecast.simulation().committed.unwrap()
}

#[test]
fn a_run_pauses_before_its_readings_outgrow_the_disks_however_late_they_are_sealed() {
    let mut forecast = run_with_unsealed_readings(1000);
    assert_eq!(last_commit(&mut forecast), 199);
    let refusal = forecast.cluster.ledger().check_space_to_run(forecast.simulation());
    assert!(refusal.unwrap_err().lacks_room());
    assert_eq!(last_commit(&mut run_with_unsealed_readings(210)), 210);
}

#[test]
fn a_run_that_goes_on_from_any_commit_is_refused_if_its_readings_do_not_fit() {
    for stop in [200, 210] {
        let mut forecast = run_with_unsealed_readings(stop);
        assert_eq!(last_commit(&mut forecast), stop);
        let mut run = |until| forecast.cluster.command(Command::Run { sim: forecast.sim, until });
        assert!(run(300).unwrap_err().lacks_room());
        run(stop + 5).unwrap();
        assert_eq!(last_commit(&mut forecast), stop + 5);
    }
}

#[test]
fn a_probe_is_refused_if_the_readings_of_a_run_under_way_would_not_fit() {
    let mut forecast = on_disks(&[0.1; 3]);
    let sim = forecast.sim;
    forecast.cluster.command(Command::Run { sim, until: 40 }).unwrap();
    let add = Command::AddProbe(sim, crate::probes::of(1 << 12).into());
    assert!(forecast.cluster.command(add).unwrap_err().lacks_room());
}

#[test]
fn a_late_machine_makes_no_room_for_readings() {
    let mut forecast = run_with_unsealed_readings(1000);
    let paused_at = last_commit(&mut forecast);
    let late = forecast.acked_by()[2].node;
    for cause in [Cause::Slow, Cause::Disk] {
        forecast.cluster.apply_decision(Decision::Health(late, NodeHealth::Degraded(cause)));
        let ledger = forecast.cluster.ledger();
        let head = ledger.head(forecast.sim).unwrap().1;
        assert_eq!(ledger.last_with_space(head, paused_at + 1), paused_at);
    }
}

#[test]
fn untagging_frees_the_batches_that_only_the_tag_kept() {
    let mut forecast = Forecast::new(1);
    let (sim, tag) = (forecast.sim, String::from("half-way"));
    forecast.cycle(1);
    forecast.cluster.command(Command::Tag { sim, tag: tag.clone(), iteration: 0 }).unwrap();
    forecast.cluster.command(Command::Untag { sim, tag: tag.clone() }).unwrap();
    assert_eq!(forecast.cluster.ledger().parcels.len(), 1, "the retention keeps them");

    let run = forecast.cluster.ledger().head(sim).unwrap().0;
    send(&mut forecast).unwrap();
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    forecast.cluster.command(Command::Run { sim, until: 100 }).unwrap();
    for iteration in 51..=100 {
        forecast.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        forecast.cluster.apply_decision(Decision::StartIterations(run, iteration));
        forecast.cluster.apply_decision(Decision::Commit(run, forecast.commit_everywhere()));
        if iteration == 75 {
            forecast.cluster.command(Command::Tag { sim, tag: tag.clone(), iteration }).unwrap();
        }
    }
    assert_eq!((forecast.simulation().oldest(), forecast.cluster.ledger().parcels.len()), (100, 1));
    forecast.cluster.command(Command::Untag { sim, tag }).unwrap();
    assert!(forecast.cluster.ledger().parcels.is_empty());
}

#[test]
fn a_retention_is_refused_if_there_is_no_room_to_recompute_its_commits() {
    let mut forecast = on_disks(&[40.0; 3]);
    let sim = forecast.sim;
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    let bytes = forecast.cluster.ledger().reserved_bytes(0) * 2 / 5;
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    let longer = forecast.cluster.command(Command::SetRetention { sim, retention: 10 });
    assert!(matches!(longer, Err(Error::Unavailable(_))), "{longer:?}");
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
}

#[test]
fn successive_tags_cannot_keep_expired_anchors_until_the_disks_are_full() {
    let mut forecast = Forecast::new(1);
    let (sim, bytes) = (forecast.sim, 100 * forecast.simulation().commit_bytes() + (9 << 20));
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::SetDiskCapacity(node, bytes)).unwrap();
    }
    let tag = |number: u64| Command::Tag { sim, tag: number.to_string(), iteration: 1 + number };
    forecast.cycle(0);
    forecast.cluster.command(tag(0)).unwrap();
    let mut is_taken = |number: u64| {
        forecast.cycle(0);
        // A tag that waits may be sent again.
        forecast.cluster.command(tag(number - 1)).unwrap();
        let outcome = forecast.cluster.command(tag(number));
        forecast.cluster.command(Command::Untag { sim, tag: (number - 1).to_string() }).unwrap();
        !matches!(outcome, Err(Error::Expired(_)))
    };
    assert!(!(1..40).all(&mut is_taken));
    assert_eq!(forecast.simulation().oldest(), forecast.simulation().oldest_due());
}

#[test]
fn only_one_of_four_holders_gives_up_its_copy_and_no_late_claim_lists_it_again() {
    let mut forecast = on_disks(&[40.0; 4]);
    send(&mut forecast).unwrap();
    let (nodes, ledger) = (forecast.acked_by(), forecast.cluster.ledger());
    let id = *ledger.parcels.keys().next().unwrap();
    let claim = Holdings { as_of: ledger.index, parcels: vec![id], ..Holdings::default() };
    let mut all = |command: &dyn Fn(NodeIncarnation) -> Command| {
        nodes.iter().for_each(|&node| _ = forecast.cluster.command(command(node)).unwrap());
        forecast.cluster.ledger().holders(Name::Parcel(id)).len()
    };
    assert_eq!(all(&|node| Command::AddReplicas(node, claim.clone())), 4);
    assert_eq!(all(&|node| Command::DropReplicas(node, vec![Name::Parcel(id)])), 3);
    assert_eq!(all(&|node| Command::AddReplicas(node, claim.clone())), 3);
}

#[test]
fn a_fourth_copy_is_given_up_beside_slow_holders_but_not_beside_those_that_are_cut_off() {
    for (cause, left) in [(Cause::Slow, 3), (Cause::Partitioned, 4), (Cause::Silent, 4)] {
        let mut forecast = on_disks(&[40.0; 4]);
        send(&mut forecast).unwrap();
        let (nodes, cluster) = (forecast.acked_by(), &mut forecast.cluster);
        let id = *cluster.ledger().parcels.keys().next().unwrap();
        let as_of = cluster.ledger().index;
        let claim = Holdings { as_of, parcels: vec![id], ..Holdings::default() };
        for &node in &nodes {
            cluster.command(Command::AddReplicas(node, claim.clone())).unwrap();
        }
        for late in &nodes[2..] {
            cluster.apply_decision(Decision::Health(late.node, NodeHealth::Degraded(cause)));
        }
        for &node in &nodes {
            cluster.command(Command::DropReplicas(node, vec![Name::Parcel(id)])).unwrap();
        }
        assert_eq!(cluster.ledger().holders(Name::Parcel(id)).len(), left);
    }
}

#[test]
fn a_batch_that_became_too_large_on_its_way_is_refused_as_its_retry_is() {
    let mut forecast = Forecast::new(1);
    let [early, late] = ["early", "late"].map(|id| {
        let Command::AddParcel(mut it) = forecast.record(id.into(), 0) else { unreachable!() };
        it.batches[0].rows = 2_000_000;
        Command::AddParcel(it)
    });
    forecast.cluster.command(early.clone()).unwrap();
    let Command::Join(mut small) = forecast.cluster.join_command(9, 9, 9) else { unreachable!() };
    small.memory_bytes = 128 << 20;
    forecast.cluster.command(Command::Join(small)).unwrap();

    let refusal = forecast.cluster.command(late).unwrap_err();
    assert!(matches!(&refusal, Error::BatchTooLarge(why) if why.contains("smaller batches")));
    forecast.cluster.command(early).unwrap();
    assert_eq!(forecast.simulation().next_sequence, 1);
}
