//! Decisions and commands that are late, repeated or out of order.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index as Choice;
use stratus_grid::{Block, Digest};
use stratus_ledger::{
    ArchiveConfig, ArchiveMode, ArchiveStep, Cause, Command, Commit, Confirmation, Crash, Decision,
    Dispute, DraftId, Fields, Fork, Format, Ledger, Log, NewPiece, NodeHealth, Probe, RunId, SimId,
    Stopping, Summary,
};
use stratus_planner::{NodeId, PlanDelta};

use crate::age::Forecast;
use crate::cluster::Cluster;

const NODES: u16 = 5;

/// What one leader or node proposes at once.
#[derive(Clone, Default)]
struct Change {
    decisions: Vec<Decision>,
    commands: Vec<Command>,
}

fn choose<T>(choice: Choice, all: impl IntoIterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    (!all.is_empty()).then(|| all.swap_remove(choice.index(all.len())))
}

/// Decisions about the present ledger, of every kind that names something.
fn decisions(ledger: &Ledger, run: RunId, node: NodeId, k: u64) -> Vec<Vec<Decision>> {
    let of = &ledger.runs[&run];
    let (sim, from, replay_to) = (of.sim, of.done, of.replay_to);
    let open = Decision::Open { run, chain_blocks: 0 };
    let start = Decision::StartIterations(run, u64::MAX);
    let readings = vec![0; ledger.simulations[&sim].reading_bytes()].into();
    let commit = Decision::Commit(run, Commit { readings, ..Commit::default() });
    let iteration = [open.clone(), start.clone(), commit.clone()];
    let (block, results) = (Block::at(0, 0), [node; 2].map(|it| (it, Summary::default())));
    let dispute = Dispute { iteration: from + 1, block, results, arbiter: node };
    let plan = ledger.plan_of(of).unwrap();
    let healths = [NodeHealth::Up, NodeHealth::Degraded(Cause::Disk), NodeHealth::Down];
    let single = [
        commit,
        Decision::Fail(run, "a failure".into()),
        Decision::Mismatch(run, "a mismatch".into()),
        Decision::Health(node, healths[k as usize % 3]),
        Decision::Speed(node, 50),
        Decision::Plan(run, PlanDelta::between(None, plan)),
        Decision::Prefetch(run, true),
        Decision::Reassign(run),
        Decision::StartRun { sim, from: ledger.simulations[&sim].oldest(), replay_to: Some(from) },
        Decision::EndLease(sim, k),
        Decision::Restart(run),
        Decision::EndForking(sim, k),
        Decision::Overstays(run, 1),
        Decision::Dispute(run, dispute.into()),
        Decision::Overrule(run, node),
        Decision::Evict(sim, k),
        Decision::Abandon(run),
        Decision::LapseDraft(sim, "draft".into()),
        Decision::BeginTurn(sim),
        Decision::EndTurn(sim),
        Decision::Move(run, k, plan.assignments.clone()),
    ];
    let mut all = Vec::from_iter(single.map(|it| vec![it]));
    all.push(vec![Decision::StopRun(run), Decision::StartRun { sim, from, replay_to }]);
    all.extend([1, 8, 8].map(|count| [vec![open.clone(); count], vec![start.clone()]].concat()));
    all.extend([1, 3, 20, 60].map(|count| vec![&iteration[..]; count].concat()));
    all
}

/// Commands about the present ledger.
fn commands(forecast: &mut Forecast, sim: SimId, node: NodeId, k: u64) -> Vec<Vec<Command>> {
    forecast.sim = sim;
    let (now, acked_by) = (forecast.simulation().clone(), forecast.acked_by());
    let (newest, index) = (now.committed.unwrap_or(0), forecast.cluster.ledger().index);
    let (iteration, tag) = (newest.saturating_sub(k % 4), || "tag".to_owned());
    let from = forecast.cluster.ledger().member(node).node_incarnation();
    let fields = Fields(Vec::from_iter(std::iter::once(0..4)));
    let (block, digest, id) = (Block::at(0, 0), Digest(7), format!("input-{}", index.0));
    let piece =
        NewPiece { block, digest, parcel: forecast.upload_id(), acked_by: acked_by.clone() };
    let draft = |id: &str| DraftId { sim, id: id.into(), fields: fields.clone(), source: 0 };
    let confirmation = Confirmation { blocks: block..=block, digest, at: None, room_until: None };
    let (name, positions, attributes) = (id.clone(), vec![[0.0; 3]], String::new());
    let probe = Probe { name, positions, fields: fields.clone(), attributes };
    let fork = |iteration, later_batches| {
        let (name, definition) = (format!("fork-{}", k % 3), (*now.definition).clone());
        let without = Vec::new();
        let fork = Fork { parent: sim, iteration, name, without, later_batches, definition };
        Command::Fork(fork.into(), Vec::new(), None)
    };
    let archive = ArchiveConfig {
        location: "/a".into(),
        state_every: 50,
        mode: ArchiveMode::Writing,
        first_term: 0,
    };
    let stretch = now.watermark.as_ref().and_then(|it| it.pending.as_ref());
    let begun_at = stretch.map_or(index, |it| it.begun_at);
    let number = now.watermark.as_ref().map_or(0, |it| it.lineage.stretches);
    let single = [
        forecast.record(id.clone(), now.next_sequence),
        forecast.cluster.join_command(node.0.into(), node.0 as u16, node.0 as u16),
        Command::Run { sim, until: newest + k },
        Command::Run { sim, until: newest + 200 },
        Command::Cancel(sim),
        Command::SetAside(sim, now.recent_batches.values().copied().take(1).collect()),
        Command::ClearFailure(sim),
        Command::Crashed(Crash { sim, process: k, machine: node.to_string() }),
        Command::AddPiece(draft("draft"), piece.clone()),
        Command::DiscardDraft(sim, "draft".into()),
        Command::AddProbe(sim, probe.into()),
        fork(Fork::NEWEST, false),
        fork(iteration, true),
        fork(now.oldest(), false),
        Command::Delete(sim),
        Command::DeclarePiece { sim, piece: k as usize, digest },
        Command::Load { sim, piece: k as usize, acked_by },
        Command::SetRetention { sim, retention: k % 2 * 100 },
        Command::Replay { sim, iteration, is_exempt: false },
        Command::TakeLease { sim, iteration: None, reader: None, user: Some("ada".into()) },
        Command::Tag { sim, tag: tag(), iteration },
        Command::MoveTag { sim, tag: tag(), iteration },
        Command::Untag { sim, tag: tag() },
        Command::Drain(node),
        Command::Leave(from),
        Command::Remove(node),
        Command::GiveUpSteps(from),
        Command::PlanStop(from, Stopping::HandingOver),
        Command::FailSelfTest(from),
        Command::ClearFault(node),
        Command::SetDiskCapacity(from, 1 << (k % 2 * 40)),
        Command::SetArchive((k < 48).then_some(archive)),
        Command::Archive(ArchiveStep::Begin { sim, number }),
        Command::Archive(ArchiveStep::PartWritten { sim, begun_at, part: k as u32 % 2 }),
        Command::Archive(ArchiveStep::Finish { sim, begun_at }),
    ];
    let mut all = Vec::from_iter(single.map(|it| vec![it]));
    let confirm = Command::ConfirmPieces(draft(&id), confirmation, now.next_sequence);
    all.push(vec![Command::AddPiece(draft(&id), piece), confirm]);
    all.extend(forecast.due_change().map(|it| vec![Command::UpdateLsm(sim, it.into())]));
    all
}

fn new_change(forecast: &mut Forecast, [kind, run, node, k]: [Choice; 4]) -> Option<Change> {
    let ledger = forecast.cluster.ledger();
    let (node, k) = (NodeId(node.index(NODES.into()) as u32), k.index(64) as u64);
    let (run, sim) = choose(run, ledger.runs.iter().map(|(&id, run)| (id, run.sim)))?;
    let decided = decisions(ledger, run, node, k).into_iter();
    let decided = decided.map(|decisions| Change { decisions, ..Change::default() });
    let asked = commands(forecast, sim, node, k).into_iter();
    choose(kind, decided.chain(asked.map(|commands| Change { commands, ..Change::default() })))
}

fn check(before: &Ledger, ledger: &Ledger) {
    for sim in ledger.simulations.values().filter(|it| it.committed.is_some()) {
        let earlier = before.simulations.get(&sim.id);
        assert!(earlier.is_none_or(|it| it.committed <= sim.committed));
        assert!(earlier.is_none_or(|it| it.next_sequence <= sim.next_sequence));
        if ledger.format() >= Format::V12 {
            let heads = ledger.runs_of(sim.id).filter(|(_, run)| run.replay_to.is_none());
            assert_eq!(heads.count(), 1);
            let has_stopped = sim.committed >= Some(sim.until) || sim.failure.is_some();
            assert!(!has_stopped || Some(sim.started) <= sim.committed);
        }
    }
    for (id, run) in ledger.runs.iter() {
        assert!(ledger.simulations.contains_key(&run.sim));
        // The leader keeps a run's receipts, and nodes release the records of what is closed.
        assert!(before.runs.get(id).is_none_or(|it| it.opened() <= run.opened()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    /// Each part of an entry is either new or any earlier one.
    #[test]
    fn no_order_of_decisions_and_commands_stops_a_node(
        entries in vec(vec((any::<[Choice; 4]>(), prop::bool::weighted(0.4)), 1..5), 1..80),
    ) {
        let mut forecast = Forecast::in_cluster(Cluster::of(NODES), 1);
        let others = [1, 0].map(|priority| {
            forecast.create(&format!("other-{priority}"), |it| it.priority = priority)
        });
        for sim in others {
            forecast.cluster.command(Command::Run { sim, until: 500 }).unwrap();
        }
        let mut earlier: Vec<Change> = Vec::new();
        for parts in entries {
            let mut entry = forecast.cluster.entry(Vec::new(), Vec::new());
            for (choices, is_repeated) in parts {
                let change = match is_repeated {
                    true => choose(choices[0], &earlier).cloned(),
                    false => new_change(&mut forecast, choices),
                };
                let Change { decisions, commands } = change.clone().unwrap_or_default();
                earlier.extend(change);
                entry.decisions.extend(decisions);
                entry.commands.extend(forecast.cluster.entry(Vec::new(), commands).commands);
            }
            let before = forecast.cluster.ledger().clone();
            before.is_urgent(&entry);
            forecast.cluster.append(&entry);
            check(&before, forecast.cluster.ledger());
        }
        let snapshot = forecast.cluster.log.snapshot();
        prop_assert_eq!(Log::restore(&snapshot).unwrap().snapshot(), snapshot);
    }
}
