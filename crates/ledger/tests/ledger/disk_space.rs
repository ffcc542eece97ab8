//! What is admitted to disks of unequal sizes, and what frees them.

use stratus_ledger::{Cause, Command, Decision, Error, NodeHealth};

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
