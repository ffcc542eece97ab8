//! All that a user's commands make the cluster hold counts against that user's quotas.

use std::sync::Arc;

use stratus_grid::{Block, Digest};
use stratus_ledger::{
    Applied, Command, CommandResult, Decision, Definition, Error, Fork, LsmChange, LsmConfig,
    NewFile, NodeHealth, Proposal, Resource, Role, RunId, Summary, Token,
};
use stratus_planner::{Assignment, Plan, PlanDelta};

use crate::age::Forecast;

/// A forecast at 50 whose `sim` is Ada's fork of it.
pub fn adas() -> Forecast {
    let mut forecast = Forecast::new(1);
    forecast.cycle(1);
    let Ok(Applied::Simulation(sim)) = fork(&mut forecast, "hers", 50, None) else { panic!() };
    forecast.sim = sim;
    forecast
}

fn fork(it: &mut Forecast, name: &str, iteration: u64, module: Option<NewFile>) -> CommandResult {
    let parent = Definition::clone(&it.simulation().definition);
    let definition = Definition { owner: "ada".into(), priority: 0, ..parent };
    let (name, without) = (name.into(), Vec::new());
    let fork = Fork { parent: it.sim, iteration, name, without, later_batches: true, definition };
    it.cluster.command(Command::Fork(Box::new(fork), Vec::new(), module))
}

pub fn used(it: &Forecast, resource: Resource) -> u64 {
    it.cluster.ledger().usage("ada", resource)
}

pub fn limit_disk(it: &mut Forecast, bytes: u64) {
    let changes = [(Resource::DiskBytes, Some(bytes))].into();
    it.cluster.command(Command::SetLimits("ada".into(), changes)).unwrap();
}

fn send_long_ids(it: &mut Forecast, count: u64) {
    for number in 0..count {
        let record = it.record(format!("{number:0250}"), 1);
        it.cluster.command(record).unwrap();
    }
}

#[test]
fn the_batch_ids_that_forks_copy_are_counted() {
    let mut it = adas();
    let before = it.cluster.encoded_bytes() as u64;
    send_long_ids(&mut it, 500);
    for number in 0..10 {
        fork(&mut it, &format!("fork-{number}"), 50, None).unwrap();
    }
    assert!(used(&it, Resource::LedgerBytes) > it.cluster.encoded_bytes() as u64 - before);
}

#[test]
fn sealing_batch_ids_takes_no_more_disk_than_they_were_charged() {
    let mut it = adas();
    send_long_ids(&mut it, 500);
    let before = [Resource::DiskBytes, Resource::LedgerBytes].map(|resource| used(&it, resource));
    let (ids, batches) = (it.segment(0..u64::MAX, 501 * 22), it.segment(0..501, 501 * 300));
    let change = LsmChange::SealBatches { sequences: 0..501, ids, batches };
    it.cluster.command(Command::UpdateLsm(it.sim, Box::new(change))).unwrap();
    assert!(used(&it, Resource::DiskBytes) <= before[0]);
    assert!(used(&it, Resource::LedgerBytes) < before[1] - 500 * 250);
}

#[test]
fn a_fork_is_charged_for_the_batch_tables_of_its_deleted_ancestors() {
    let mut it = adas();
    let (ids, batches) = (it.segment(0..u64::MAX, 1 << 30), it.segment(0..1, 1 << 30));
    let change = LsmChange::SealBatches { sequences: 0..1, ids, batches };
    it.cluster.command(Command::UpdateLsm(it.sim, Box::new(change))).unwrap();
    for name in ["child", "grandchild"] {
        let Ok(Applied::Simulation(child)) = fork(&mut it, name, 50, None) else { panic!() };
        it.cluster.command(Command::Delete(std::mem::replace(&mut it.sim, child))).unwrap();
        assert_eq!(used(&it, Resource::DiskBytes) >> 30, 6);
    }
    it.cluster.command(Command::Delete(it.sim)).unwrap();
    assert_eq!(used(&it, Resource::DiskBytes), 0);
}

/// Makes one commit with the longest record, and seals what has expired. False if the run is over.
pub fn commit_and_seal(it: &mut Forecast) -> bool {
    let next = it.simulation().committed.unwrap() + 1;
    if !it.cluster.ledger().can_advance(it.cluster.ledger().head(it.sim).unwrap().1) {
        return false;
    }
    let (run, mut commit) = (it.cluster.ledger().head(it.sim).unwrap().0, it.commit_everywhere());
    let statistics = vec![i128::MAX; it.simulation().definition.model.statistics.len()];
    commit.summary = Summary { digest: Digest(u64::MAX), statistics };
    commit.busiest_ms = u32::MAX;
    let open = Decision::Open { run, chain_blocks: 0 };
    let decisions = vec![open, Decision::StartIterations(run, next), Decision::Commit(run, commit)];
    it.cluster.append(&it.cluster.entry(decisions, Vec::new()));
    if let Some(iterations) = LsmConfig::default().due_commits(it.simulation()) {
        let rows = it.simulation().history.range(iterations.clone());
        let bytes = rows.map(|(_, row)| 12 + postcard::to_stdvec(row).unwrap().len() as u64).sum();
        let commits = it.segment(iterations.clone(), bytes);
        let change = LsmChange::SealCommits { iterations, commits };
        it.cluster.command(Command::UpdateLsm(it.sim, Box::new(change))).unwrap();
    }
    true
}

/// Runs without an end until the run is refused or waits, and returns the most disk it held.
fn run_to_the_limit(it: &mut Forecast) -> u64 {
    let _ = it.cluster.command(Command::Run { sim: it.sim, until: u64::MAX });
    let mut most = used(it, Resource::DiskBytes);
    while commit_and_seal(it) {
        most = most.max(used(it, Resource::DiskBytes));
        assert!(it.simulation().committed < Some(100_000), "the run was never stopped");
    }
    most
}

fn adas_without_retention() -> Forecast {
    let mut it = adas();
    it.cluster.command(Command::SetRetention { sim: it.sim, retention: 0 }).unwrap();
    it
}

#[test]
fn the_records_of_a_run_never_pass_the_quota() {
    for room in [0, 1000, 50_000, 500_000] {
        let mut it = adas_without_retention();
        let limit = used(&it, Resource::DiskBytes) + room;
        limit_disk(&mut it, limit);
        assert!(run_to_the_limit(&mut it) <= limit);
        assert!(it.simulation().committed.unwrap() - 50 >= room.saturating_sub(50_000) / 400);
        it.cluster.command(Command::Cancel(it.sim)).unwrap();
        // Short runs take what is left, and no more.
        while let until = it.simulation().until + 7
            && it.cluster.command(Command::Run { sim: it.sim, until }).is_ok()
        {
            while commit_and_seal(&mut it) {
                assert!(used(&it, Resource::DiskBytes) <= limit);
            }
        }
    }
}

/// Lets the limit fall below what Ada holds, and runs as far as that allows.
fn run_over_a_fallen_limit(it: &mut Forecast) {
    let before = used(it, Resource::DiskBytes);
    limit_disk(it, before / 2);
    while commit_and_seal(it) {
        assert!(used(it, Resource::DiskBytes) <= before);
    }
}

#[test]
fn an_endless_run_over_a_fallen_limit_adds_nothing_and_goes_on_when_there_is_room() {
    let mut it = adas_without_retention();
    it.cluster.command(Command::Run { sim: it.sim, until: u64::MAX }).unwrap();
    run_over_a_fallen_limit(&mut it);
    assert_eq!(it.simulation().until, u64::MAX);
    assert!(it.cluster.ledger().check_quota_to_go_on(it.simulation()).is_err());
    limit_disk(&mut it, 1 << 30);
    assert!((0..100).all(|_| commit_and_seal(&mut it)));
}

#[test]
fn a_waiting_run_outlasts_a_limit_that_leaves_too_little_for_its_next_records() {
    let mut it = adas_without_retention();
    it.cluster.command(Command::Run { sim: it.sim, until: u64::MAX }).unwrap();
    run_over_a_fallen_limit(&mut it);
    let held = used(&it, Resource::DiskBytes);
    limit_disk(&mut it, held + 1);
    assert!(it.cluster.ledger().check_quota_to_go_on(it.simulation()).is_err());
    limit_disk(&mut it, 1 << 30);
    assert!((0..100).all(|_| commit_and_seal(&mut it)));
}

#[test]
fn a_run_with_an_end_finishes_over_a_fallen_limit_and_no_other_starts() {
    let mut it = adas_without_retention();
    limit_disk(&mut it, 1 << 30);
    it.cluster.command(Command::Run { sim: it.sim, until: 1000 }).unwrap();
    run_over_a_fallen_limit(&mut it);
    assert_eq!(it.simulation().committed, Some(1000));
    limit_disk(&mut it, 0);
    let run = Command::Run { sim: it.sim, until: 1001 };
    assert!(matches!(it.cluster.command(run), Err(Error::TooLarge(_))));
}

#[test]
fn a_user_over_a_fallen_limit_can_run_until_her_batches_expire() {
    let mut it = adas_without_retention();
    limit_disk(&mut it, 1 << 30);
    send_long_ids(&mut it, 3);
    let before = used(&it, Resource::DiskBytes);
    limit_disk(&mut it, before / 2);
    it.cluster.command(Command::Run { sim: it.sim, until: 400 }).unwrap();
    while commit_and_seal(&mut it) {
        assert!(used(&it, Resource::DiskBytes) <= before);
    }
    assert!(it.simulation().cohorts.is_empty() && it.simulation().committed == Some(400));
}

/// Gives the head a plan of the equal blocks at this `depth`.
fn divide(it: &mut Forecast, depth: u32) {
    let (run, head) = it.cluster.ledger().head(it.sim).unwrap();
    let old = it.cluster.ledger().plan_of(head).unwrap().clone();
    let assign = |at| Assignment { block: Block::at(depth, at), ..old.assignments[0].clone() };
    let new = Plan { assignments: (0..1 << depth).map(assign).collect(), ..*old };
    it.cluster.apply_decision(Decision::Plan(run, PlanDelta::between(Some(&old), &new)));
}

#[test]
fn blocks_are_charged_when_they_are_opened_and_only_if_they_fit() {
    let mut it = adas_without_retention();
    divide(&mut it, 1);
    for until in [110, 120] {
        while commit_and_seal(&mut it) {}
        it.cluster.command(Command::Run { sim: it.sim, until }).unwrap();
    }
    divide(&mut it, 3);
    let run = it.cluster.ledger().head(it.sim).unwrap().0;
    let enough = used(&it, Resource::DiskBytes) + 6 * 11 * 4096;
    for (limit, most, blocks) in [(enough - 1, 7, &[][..]), (enough, 8, &[8])] {
        limit_disk(&mut it, limit);
        assert_eq!(it.cluster.ledger().most_blocks(it.simulation()), most);
        it.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        assert_eq!(open_blocks(&it, run), blocks);
    }
    assert_eq!(used(&it, Resource::DiskBytes), enough);
}

/// The number of blocks in each open iteration of a run.
fn open_blocks(it: &Forecast, run: RunId) -> Vec<usize> {
    it.cluster.ledger().runs[&run].open.iter().map(|it| it.plan.assignments.len()).collect()
}

/// Two runs of one user. Each has two blocks, and a plan of eight. The quota has room for one plan.
fn rivals(is_open: bool) -> (Forecast, [RunId; 2]) {
    let mut it = adas_without_retention();
    let Ok(Applied::Simulation(other)) = fork(&mut it, "other", 50, None) else { panic!() };
    let runs = [it.sim, other].map(|sim| {
        it.sim = sim;
        divide(&mut it, 1);
        it.cluster.command(Command::Run { sim, until: 110 }).unwrap();
        while commit_and_seal(&mut it) {}
        it.cluster.command(Command::Run { sim, until: 120 }).unwrap();
        let run = it.cluster.ledger().head(sim).unwrap().0;
        if is_open {
            it.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        }
        divide(&mut it, 3);
        run
    });
    let limit = used(&it, Resource::DiskBytes) + 6 * 11 * 4096;
    limit_disk(&mut it, limit);
    let ledger = it.cluster.ledger();
    let has_room = |run| ledger.has_room_for_blocks(&ledger.simulations[&ledger.runs[run].sim], 8);
    assert!(runs.iter().all(has_room));
    (it, runs)
}

#[test]
fn a_run_that_loses_the_last_room_in_its_entry_is_not_opened_on_other_blocks() {
    let (mut it, runs) = rivals(false);
    let opens = runs.map(|run| Decision::Open { run, chain_blocks: 0 });
    let decisions = opens.into_iter().chain(runs.map(|run| Decision::StartIterations(run, 111)));
    it.cluster.append(&it.cluster.entry(decisions.collect(), Vec::new()));
    assert_eq!(runs.map(|run| open_blocks(&it, run)), [vec![8], vec![]]);
    assert_eq!(it.simulation().started, 110);
    // The leader then plans for the blocks that the run has.
    divide(&mut it, 1);
    assert!(commit_and_seal(&mut it) && it.simulation().committed == Some(111));
}

#[test]
fn a_run_that_loses_the_last_room_in_its_entry_is_not_placed_again() {
    let (mut it, runs) = rivals(true);
    let placed = it.cluster.ledger().runs[&runs[1]].open[0].plan.clone();
    it.cluster.append(&it.cluster.entry(runs.map(Decision::Reassign).into(), Vec::new()));
    assert_eq!(runs.map(|run| open_blocks(&it, run)), [[8], [2]]);
    assert!(Arc::ptr_eq(&it.cluster.ledger().runs[&runs[1]].open[0].plan, &placed));
}

#[test]
fn tags_leave_room_for_the_records_of_an_endless_run() {
    let mut it = adas();
    it.cluster.command(Command::Run { sim: it.sim, until: u64::MAX }).unwrap();
    let (sim, untagged) = (it.sim, used(&it, Resource::DiskBytes));
    let tag = |n: u32| Command::Tag { sim, tag: n.to_string(), iteration: 50 };
    it.cluster.command(tag(0)).unwrap();
    // Tags could fill this limit to the last byte.
    let limit = untagged + 10 * (used(&it, Resource::DiskBytes) - untagged);
    limit_disk(&mut it, limit);
    (0..).find(|&n| it.cluster.command(tag(n)).is_err());
    assert!(used(&it, Resource::DiskBytes) <= limit - limit / 16);
}

#[test]
fn batches_leave_room_for_the_run_that_makes_them_expire() {
    let mut it = adas_without_retention();
    send_long_ids(&mut it, 1);
    let one = used(&it, Resource::DiskBytes);
    let mut batches = (0..).map(|n: u32| format!("{n:09}"));
    let mut send = |it: &mut Forecast| {
        let record = it.record(batches.next().unwrap(), 1);
        it.cluster.command(record).is_ok()
    };
    assert!(send(&mut it));
    // Batches could fill this limit to the last byte.
    let limit = one + 5 * (used(&it, Resource::DiskBytes) - one);
    limit_disk(&mut it, limit);
    while send(&mut it) {}
    it.cluster.command(Command::Run { sim: it.sim, until: 150 }).unwrap();
    while commit_and_seal(&mut it) {}
    assert!(it.simulation().cohorts.is_empty() && send(&mut it));
}

#[test]
fn a_user_is_charged_all_the_disk_that_tags_and_source_lines_reserve() {
    let mut it = adas();
    let before = it.cluster.ledger().durable_bytes();
    let module = NewFile { bytes: 1 << 20, ..it.file() };
    fork(&mut it, "long-lines", 50, Some(module)).unwrap();
    assert!(used(&it, Resource::DiskBytes) >= it.cluster.ledger().durable_bytes() - before);

    let before = (used(&it, Resource::DiskBytes), it.cluster.ledger().durable_bytes());
    it.cluster.command(Command::Tag { sim: it.sim, tag: "a".into(), iteration: 50 }).unwrap();
    let reserved = it.cluster.ledger().durable_bytes() - before.1;
    assert_eq!(used(&it, Resource::DiskBytes) - before.0, reserved);
}

#[test]
fn forks_that_wait_for_copies_are_charged_to_their_maker_until_they_end() {
    let mut it = Forecast::new(1);
    it.cycle(1);
    let is_waiting = |outcome| matches!(outcome, Err(Error::Unavailable(_)));
    assert!(is_waiting(fork(&mut it, "from-1", 1, None)));
    let each = used(&it, Resource::DiskBytes);
    limit_disk(&mut it, 2 * each);
    for iteration in (1..40).chain([1, 2]) {
        let outcome = fork(&mut it, &format!("from-{iteration}"), iteration, None);
        assert_eq!(is_waiting(outcome), iteration <= 2);
    }
    assert_eq!(it.simulation().forking, [1, 2].into());

    it.cluster.apply_decision(Decision::EndLease(it.sim, 1));
    assert_eq!(used(&it, Resource::DiskBytes), each);
    limit_disk(&mut it, 0);
    assert!(matches!(fork(&mut it, "from-2", 2, None), Err(Error::TooLarge(_))));
    assert!(it.simulation().forking.is_empty());
    assert_eq!(used(&it, Resource::DiskBytes), 0);
}

#[test]
fn a_command_of_a_token_is_refused_once_the_token_is_revoked() {
    let mut it = adas();
    let token = Token { role: Role::Write, hash: [7; 32] };
    it.cluster.command(Command::Grant { name: "ada".into(), token }).unwrap();
    let run = |until| {
        let command = Command::Run { sim: it.sim, until };
        Proposal { call: None, command, token: Some([7; 32]) }
    };
    let mut entry = it.cluster.entry(Vec::new(), Vec::new());
    let revoke = Proposal { call: None, command: Command::Revoke("ada".into()), token: None };
    entry.commands = vec![run(60), revoke, run(70)];
    assert!(matches!(it.cluster.append(&entry)[..], [Ok(_), Ok(_), Err(Error::Revoked)]));
    assert_eq!(it.simulation().until, 50);
}

fn kill_a_node(it: &mut Forecast) {
    let node = it.acked_by()[2].node;
    it.cluster.apply_decision(Decision::Health(node, NodeHealth::Down));
}

#[test]
fn a_machine_that_is_down_lowers_no_default_limit() {
    let mut it = adas_without_retention();
    let limit = it.cluster.ledger().limit("ada", Resource::DiskBytes);
    let large = NewFile { bytes: limit / 10 * 3, ..it.file() };
    fork(&mut it, "large", 50, Some(large)).unwrap();
    kill_a_node(&mut it);
    it.cluster.command(Command::Run { sim: it.sim, until: 60 }).unwrap();
    assert_eq!(it.cluster.ledger().limit("ada", Resource::DiskBytes), limit);
}

#[test]
fn a_pool_that_is_short_only_of_a_machine_that_is_down_refuses_only_for_now() {
    let mut it = adas_without_retention();
    let usable = 4 * it.cluster.ledger().limit("ada", Resource::DiskBytes);
    limit_disk(&mut it, u64::MAX);
    let large = NewFile { bytes: usable / 5, ..it.file() };
    fork(&mut it, "large", 50, Some(large)).unwrap();
    kill_a_node(&mut it);
    let run = Command::Run { sim: it.sim, until: 60 };
    let refusal = it.cluster.command(run.clone());
    assert!(matches!(&refusal, Err(Error::Unavailable(it)) if it.contains("shared limit")));
    it.cluster.join(2, 2, 2);
    it.cluster.command(run).unwrap();
}

#[test]
fn a_waiting_run_takes_the_room_that_a_newer_simulation_frees_in_the_last_entry() {
    let mut it = adas_without_retention();
    let waiting = it.sim;
    let Ok(Applied::Simulation(newer)) = fork(&mut it, "newer", 50, None) else { panic!() };
    it.sim = newer;
    it.cluster.command(Command::SetRetention { sim: newer, retention: 1000 }).unwrap();
    send_long_ids(&mut it, 3);
    it.cluster.command(Command::Run { sim: newer, until: 200 }).unwrap();
    while commit_and_seal(&mut it) {}
    it.cluster.command(Command::Run { sim: waiting, until: u64::MAX }).unwrap();
    it.sim = waiting;
    limit_disk(&mut it, 0);
    while commit_and_seal(&mut it) {}
    // Only the expiry of the batches frees this much.
    let limit = used(&it, Resource::DiskBytes) - 5_000_000;
    limit_disk(&mut it, limit);
    it.cluster.command(Command::SetRetention { sim: newer, retention: 0 }).unwrap();
    assert!(used(&it, Resource::DiskBytes) < limit - 100_000);
    assert!(commit_and_seal(&mut it));
}

#[test]
fn leases_on_a_users_run_do_not_take_the_disk_that_is_reserved_for_the_forecast() {
    let mut it = adas();
    crate::leases::leave_room_for(&mut it, 300);
    for _ in 0..110 {
        let lease = Command::TakeLease { sim: it.sim, iteration: None, reader: None, user: None };
        it.cluster.command(lease).unwrap();
        let until = it.simulation().until + 50;
        it.cluster.command(Command::Run { sim: it.sim, until }).unwrap();
        while commit_and_seal(&mut it) {}
    }
    let (reserved, usable) = it.cluster.ledger().reserved_and_usable_bytes();
    let free_states = (usable - reserved) / it.simulation().commit_bytes();
    assert!(free_states > 200 && (70..=101).contains(&it.simulation().leases.len()));
    it.cluster.command(Command::MakeRoom((usable - reserved) / 3)).unwrap();
    assert_eq!(it.cluster.ledger().leased_copy_bytes(), 0);
}

#[test]
fn a_simulation_takes_from_the_pool_only_from_its_first_piece_on() {
    let mut it = Forecast::new(1);
    for node in it.acked_by() {
        it.cluster.command(Command::SetDiskCapacity(node, 75 << 20)).unwrap();
    }
    let sims = [("ada", 1024), ("bo", 1024), ("cy", 1024), ("di", 512)].map(|(user, rows)| {
        let outcome = it.define(user, |definition| {
            definition.grid = stratus_grid::Grid::new([1, rows, 1024], [false; 3]).unwrap();
            (definition.owner, definition.priority) = (user.into(), 0);
        });
        let Ok(Applied::Simulation(sim)) = outcome else { panic!("{outcome:?}") };
        sim
    });
    let mut load =
        |sim| it.cluster.command(Command::DeclarePiece { sim, piece: 0, digest: Digest(0) });
    sims[1..].iter().for_each(|&sim| _ = load(sim).unwrap());
    assert!(matches!(load(sims[0]), Err(Error::TooLarge(why)) if why.contains("shared limit")));
}

#[test]
fn what_leases_keep_counts_against_no_user() {
    for reader in ["ada", "bob"] {
        let mut it = adas();
        for node in it.acked_by() {
            it.cluster.command(Command::SetDiskCapacity(node, 100_000_000)).unwrap();
        }
        let (sim, user) = (it.sim, Some(reader.into()));
        it.cycle(4);
        it.cluster
            .command(Command::TakeLease { sim, iteration: Some(99), reader: None, user })
            .unwrap();
        it.cluster.apply_decision(Decision::Evict(sim, 99));
        it.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
        let record = it.record("more".into(), it.simulation().next_sequence);
        it.cluster.command(record).unwrap();
    }
}
