//! What piles up while one of two rooms is out, and what is said when no more fits.

use stratus_ledger::{Cause, Command, Decision, Error, Format, NewBatch, NodeHealth};
use stratus_planner::NodeId;

use crate::age::Forecast;
use crate::cluster::Cluster;

/// Rooms `a` and `b`, of three machines each. The second has fallen silent.
fn with_a_room_out(format: Option<Format>, memory_bytes: u64) -> Forecast {
    let mut cluster = Cluster { format, ..Cluster::default() };
    for (n, rack) in (0u16..).zip("aaabbb".chars()) {
        let Command::Join(mut join) = cluster.join_command(n.into(), n, n) else { unreachable!() };
        (join.rack, join.memory_bytes) = (Some(rack.into()), memory_bytes);
        cluster.command(Command::Join(join)).unwrap();
    }
    let voters = cluster.ledger().members.iter().map(|it| it.address).collect();
    cluster.apply_decision(Decision::Voters(voters));
    let mut forecast = Forecast::in_cluster(cluster, 1);
    for node in (3..6).map(NodeId) {
        let silent = NodeHealth::Degraded(Cause::Silent);
        forecast.cluster.apply_decision(Decision::Health(node, silent));
    }
    forecast
}

/// Adds `count` batches of one row, in one parcel.
fn add(forecast: &mut Forecast, count: u64) -> Result<(), Error> {
    let first = forecast.simulation().next_sequence;
    let Command::AddParcel(mut manifest) = forecast.record(String::new(), first) else {
        unreachable!()
    };
    let batch = manifest.batches[0].clone();
    let numbered = |n: u64| NewBatch { id: format!("{n:0200}"), rows: 1, ..batch.clone() };
    manifest.batches = (first..first + count).map(numbered).collect();
    forecast.cluster.command(Command::AddParcel(manifest)).map(drop)
}

fn names_the_command(error: &Error) -> bool {
    matches!(error, Error::Unavailable(why) if why.contains("rack b") && why.contains("stratus remove"))
}

#[test]
fn a_seal_that_was_begun_before_is_refused_except_in_entries_of_format_11() {
    for (format, sealed) in [(None, 0), (Some(Format::V11), 5000)] {
        let mut forecast = with_a_room_out(format, 1 << 40);
        add(&mut forecast, 5000).unwrap();
        let seal = Box::new(forecast.due_change().unwrap());
        let outcome = forecast.cluster.command(Command::UpdateLsm(forecast.sim, seal));
        assert_eq!((outcome.is_ok(), forecast.simulation().lsm.batches_end), (sealed > 0, sealed));
    }
}

#[test]
fn ids_pile_up_beyond_their_usual_limit_until_the_memory_is_used() {
    let mut forecast = with_a_room_out(None, 512 << 20);
    let refusal = (0..20).find_map(|_| add(&mut forecast, 20_000).err()).unwrap();
    assert!(names_the_command(&refusal), "{refusal}");
    assert!(forecast.simulation().recent_batches.len() > 80_000);
}

#[test]
fn a_batch_that_finds_no_disk_names_the_command_that_gives_the_room_up() {
    let mut forecast = with_a_room_out(None, 1 << 40);
    let disk_bytes = forecast.cluster.ledger().reserved_bytes(0) / 6;
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::SetDiskCapacity(node, disk_bytes)).unwrap();
    }
    let refusal = add(&mut forecast, 1).unwrap_err();
    assert!(names_the_command(&refusal), "{refusal}");
}
