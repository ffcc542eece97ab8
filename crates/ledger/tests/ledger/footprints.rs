//! What the quota and the reservation count.

use stratus_grid::{Block, Digest};
use stratus_kernel::Statistic;
use stratus_ledger::{
    Command, Definition, DraftId, Error, FOR_EVER, Fields, Fork, Ledger, NewPiece, Probe, Resource,
    SimId,
};

use crate::age::Forecast;

/// A forecast, and a fork of it that belongs to an ordinary user.
fn with_an_ordinary_fork() -> (Forecast, SimId) {
    with_a_changed_fork(|_| {})
}

fn with_a_changed_fork(change: impl FnOnce(&mut Definition)) -> (Forecast, SimId) {
    let mut forecast = Forecast::new(1);
    forecast.cycle(1);
    let parent = forecast.simulation();
    let mut definition =
        Definition { owner: "ada".into(), priority: 0, ..(*parent.definition).clone() };
    change(&mut definition);
    let (name, without) = ("trial".into(), Vec::new());
    let fork =
        Fork { parent: parent.id, iteration: 50, name, without, later_batches: false, definition };
    let module = Some(forecast.file());
    forecast.cluster.command(Command::Fork(Box::new(fork), Vec::new(), module)).unwrap();
    let sim = forecast.cluster.ledger().named("trial").unwrap().id;
    (forecast, sim)
}

#[test]
fn a_tag_and_a_batch_add_the_same_bytes_to_the_quota_and_to_the_reservation() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    forecast.sim = sim;
    let figures = |it: &Ledger| [it.usage("ada", Resource::DiskBytes), it.durable_bytes()];
    let tag = Command::Tag { sim, tag: "a".into(), iteration: 50 };
    // A quota also charges a batch for its id, and for the 200 commits until it expires.
    let sealed_bytes = 3 * (81 + 200 * 50);
    for (command, more) in [(tag, 0), (forecast.record("a".into(), u64::MAX), sealed_bytes)] {
        let before = figures(forecast.cluster.ledger());
        forecast.cluster.command(command).unwrap();
        let after = figures(forecast.cluster.ledger());
        assert!(after[0] > before[0]);
        assert_eq!(after[0] - before[0], after[1] - before[1] + more);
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

/// Sets the ordinary user's limit to what she holds, and `more`.
fn allow(forecast: &mut Forecast, resource: Resource, more: u64) {
    let limit = forecast.cluster.ledger().usage("ada", resource) + more;
    let limits = [(resource, Some(limit))].into();
    forecast.cluster.command(Command::SetLimits("ada".into(), limits)).unwrap();
}

fn is_refused(forecast: &mut Forecast, command: Command) -> bool {
    match forecast.cluster.command(command) {
        Err(Error::TooLarge(_)) => true,
        other => other.map(|_| false).unwrap(),
    }
}

fn first_field() -> Fields {
    Fields(Vec::from_iter(std::iter::once(0..4)))
}

/// A probe whose readings take 8,000 bytes in each commit.
fn add_probe(sim: SimId) -> Command {
    let (name, positions) = ("masts".into(), vec![[0.0; 3]; 1000]);
    let probe = Probe { name, positions, fields: first_field(), attributes: String::new() };
    Command::AddProbe(sim, Box::new(probe))
}

#[test]
fn a_run_is_refused_if_the_quota_has_no_disk_for_its_readings() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    forecast.cluster.command(add_probe(sim)).unwrap();
    allow(&mut forecast, Resource::DiskBytes, 10 * 3 * 8000);
    assert!(is_refused(&mut forecast, Command::Run { sim, until: 60 }));
    assert!(!is_refused(&mut forecast, Command::Run { sim, until: 59 }));
}

#[test]
fn a_probe_is_refused_if_the_quota_has_no_room_for_its_readings_in_a_run_under_way() {
    for (resource, copies) in [(Resource::DiskBytes, 3), (Resource::LedgerBytes, 1)] {
        let (mut forecast, sim) = with_an_ordinary_fork();
        forecast.cluster.command(Command::Run { sim, until: 60 }).unwrap();
        for (commits, refused) in [(9, true), (14, false)] {
            allow(&mut forecast, resource, commits * copies * 8000);
            assert_eq!(is_refused(&mut forecast, add_probe(sim)), refused, "{resource:?}");
        }
    }
}

#[test]
fn readings_stay_charged_between_their_commit_and_their_sealing() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    forecast.sim = sim;
    let before = forecast.cluster.ledger().usage("ada", Resource::DiskBytes);
    forecast.cluster.command(add_probe(sim)).unwrap();
    forecast.cycle(0);
    forecast.cluster.command(Command::Cancel(sim)).unwrap();
    assert!(forecast.cluster.ledger().usage("ada", Resource::DiskBytes) > before + 50 * 3 * 8000);
}

#[test]
fn a_run_reserves_every_word_of_an_exact_statistic() {
    for (quantum, refused) in [(1.0, false), (0.0, true)] {
        let statistics = vec![Statistic { name: "cost".into(), quantum }];
        let (mut forecast, sim) = with_a_changed_fork(|it| it.model.statistics = statistics);
        allow(&mut forecast, Resource::DiskBytes, 10 * 3 * 627);
        assert_eq!(is_refused(&mut forecast, Command::Run { sim, until: 60 }), refused);
    }
}

#[test]
fn a_run_is_charged_for_the_commits_that_it_keeps_for_good() {
    for (keep_every, refused) in [(None, false), (Some(2), true)] {
        let (mut forecast, sim) = with_a_changed_fork(|it| it.keep_every = keep_every);
        let commit_bytes = forecast.simulation().commit_bytes();
        allow(&mut forecast, Resource::DiskBytes, 4 * 3 * commit_bytes);
        assert_eq!(is_refused(&mut forecast, Command::Run { sim, until: 60 }), refused);
    }
}

#[test]
fn a_piece_of_an_assignment_is_charged_once_until_its_draft_is_discarded() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    let usage = |it: &Forecast| Resource::COUNTED.map(|of| it.cluster.ledger().usage("ada", of));
    let before = usage(&forecast);
    allow(&mut forecast, Resource::DiskBytes, 20_000);
    for (half, refused) in [(0, false), (0, false), (1, true)] {
        let draft = DraftId { sim, id: "forecast".into(), fields: first_field(), source: 0 };
        let (parcel, acked_by) = (forecast.upload_id(), forecast.acked_by());
        let piece = NewPiece { block: Block::at(1, half), digest: Digest(1), parcel, acked_by };
        assert_eq!(is_refused(&mut forecast, Command::AddPiece(draft, piece)), refused);
    }
    forecast.cluster.command(Command::DiscardDraft(sim, "forecast".into())).unwrap();
    assert_eq!(usage(&forecast), before);
}

#[test]
fn a_longer_list_of_readers_is_charged_to_the_ledger() {
    let (mut forecast, sim) = with_an_ordinary_fork();
    allow(&mut forecast, Resource::LedgerBytes, 100);
    for (count, refused) in [(10, false), (30, true), (0, false)] {
        let readers = vec!["grace".into(); count];
        assert_eq!(is_refused(&mut forecast, Command::SetReaders { sim, readers }), refused);
    }
}
