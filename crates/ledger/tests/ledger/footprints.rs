//! What the quota and the reservation count.

use stratus_ledger::{Command, Definition, FOR_EVER, Fork, Ledger, Resource, SimId};

use crate::age::Forecast;

/// A forecast, and a fork of it that belongs to an ordinary user.
fn with_an_ordinary_fork() -> (Forecast, SimId) {
    let mut forecast = Forecast::new(1);
    forecast.cycle(1);
    let parent = forecast.simulation();
    let definition =
        Definition { owner: "ada".into(), priority: 0, ..(*parent.definition).clone() };
    let (name, without) = ("trial".into(), Vec::new());
    let fork =
        Fork { parent: parent.id, iteration: 50, name, without, later_batches: false, definition };
    forecast.cluster.command(Command::Fork(Box::new(fork), Vec::new(), None)).unwrap();
    let sim = forecast.cluster.ledger().named("trial").unwrap().id;
    (forecast, sim)
}

#[test]
fn a_tag_and_a_batch_add_the_same_bytes_to_the_quota_and_to_the_reservation() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    forecast.sim = sim;
    let figures = |it: &Ledger| [it.usage("ada", Resource::DiskBytes), it.durable_bytes()];
    let tag = Command::Tag { sim, tag: "a".into(), iteration: 50 };
    // An id is charged at once for the three copies that it will have when it is sealed.
    for (command, id_bytes) in [(tag, 0), (forecast.record("a".into(), u64::MAX), 3 * 81)] {
        let before = figures(forecast.cluster.ledger());
        forecast.cluster.command(command).unwrap();
        let after = figures(forecast.cluster.ledger());
        assert!(after[0] > before[0]);
        assert_eq!(after[0] - before[0], after[1] - before[1] + id_bytes);
    }
}

#[test]
fn a_batch_id_counts_against_the_ledger_until_it_is_sealed() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    forecast.sim = sim;
    let usage = |it: &Forecast| it.cluster.ledger().usage("ada", Resource::LedgerBytes);
    let before = usage(&forecast);
    for number in 0..4096 {
        let batch = forecast.record(format!("{number:0256}"), u64::MAX);
        forecast.cluster.command(batch).unwrap();
    }
    let unsealed = usage(&forecast);
    assert!(unsealed > before + 4096 * 256);
    forecast.update_tables();
    assert!(usage(&forecast) < unsealed - 4096 * 256);
}

#[test]
fn an_endless_run_reserves_only_its_next_anchor_and_a_deleted_simulation_nothing() {
    let (mut forecast, fork) = with_an_ordinary_fork();
    let (sim, commit_bytes) = (forecast.sim, forecast.simulation().commit_bytes());
    let figures = |it: &Ledger| (it.reserved_bytes(0), it.memory_bytes());
    let before = figures(forecast.cluster.ledger());
    forecast.cluster.command(Command::SetRetention { sim, retention: FOR_EVER }).unwrap();
    forecast.cluster.command(Command::Run { sim, until: u64::MAX }).unwrap();
    let after = figures(forecast.cluster.ledger());
    assert_eq!(after.0, before.0 + 3 * commit_bytes);
    assert!(after.1 < 2 * before.1);
    for sim in [sim, fork] {
        forecast.cluster.command(Command::Delete(sim)).unwrap();
    }
    assert_eq!(figures(forecast.cluster.ledger()), (0, 0));
    assert_eq!(forecast.cluster.ledger().usage("ada", Resource::LedgerBytes), 0);
}
