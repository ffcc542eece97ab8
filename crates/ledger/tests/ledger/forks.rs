//! Which batches a fork takes, and when a second request with its name is the same fork.

use stratus_ledger::{
    Ack, Applied, Call, CallerId, Command, CommandResult, Commit, Decision, Error, Fork, Holdings,
    Simulation,
};

use crate::age::Forecast;
use crate::cluster::Cluster;

/// A forecast at 50, where its first batch ends. Its second batch begins at 51.
fn forecast() -> (Forecast, [Ack; 2]) {
    let mut forecast = Forecast::new(1);
    forecast.cycle(1);
    let record = forecast.record("later".into(), 1);
    forecast.cluster.command(record).unwrap();
    let acks = Vec::from_iter(forecast.simulation().recent_batches.values().copied());
    (forecast, acks.try_into().unwrap())
}

fn fork(forecast: &mut Forecast, without: &[Ack], change: impl Fn(&mut Fork)) -> CommandResult {
    let parent = forecast.simulation();
    let mut fork = Fork {
        parent: parent.id,
        iteration: parent.until,
        name: "fork".into(),
        without: Vec::new(),
        later_batches: false,
        definition: (*parent.definition).clone(),
    };
    change(&mut fork);
    let module = Some(forecast.file());
    forecast.cluster.command(Command::Fork(Box::new(fork), without.to_vec(), module))
}

fn made(forecast: &Forecast) -> &Simulation {
    forecast.cluster.ledger().named("fork").unwrap()
}

#[test]
fn the_batches_in_a_forks_history_are_those_that_its_steps_take_whatever_its_lifetime() {
    for lifetime in [Some(1), Some(49), Some(50), Some(51), Some(200), None] {
        let (mut forecast, _) = forecast();
        // The parent then no longer has the rows of the batch that has ended.
        forecast
            .cluster
            .command(Command::SetRetention { sim: forecast.sim, retention: 0 })
            .unwrap();
        assert_eq!(forecast.cluster.ledger().parcels.len(), 1);
        let change = |fork: &mut Fork| {
            (fork.definition.model.lifetime, fork.later_batches) = (lifetime, true);
        };
        fork(&mut forecast, &[], change).unwrap();
        let child = made(&forecast);
        for iteration in 51..260 {
            let takes_part = |ack: &&Ack| {
                let first = ack.first_iteration;
                (first..=child.definition.last_iteration(ack.cohort())).contains(&iteration)
            };
            let listed = child.recent_batches.values().filter(takes_part).map(|it| it.sequence);
            let parcel_refs = child.live(iteration).flat_map(|(_, parcel_refs)| parcel_refs);
            let taken = parcel_refs.flat_map(|it| it.sequences.iter().flatten().copied());
            assert!(listed.eq(taken), "in iteration {iteration}, with the lifetime {lifetime:?}");
        }
    }
}

#[test]
fn a_fork_does_not_need_the_parcel_of_a_batch_that_it_leaves_out() {
    let (mut forecast, [_, later]) = forecast();
    fork(&mut forecast, &[later], |it| it.later_batches = true).unwrap();
    assert!(made(&forecast).cohorts.is_empty());
    forecast.cluster.command(Command::Delete(forecast.sim)).unwrap();
    assert!(forecast.cluster.ledger().parcels.is_empty());
}

#[test]
fn a_forks_name_gives_the_same_fork_only_with_the_same_options() {
    let options = [(false, 0), (false, 1), (true, 0), (true, 1), (true, 2)];
    for (first, second) in options.into_iter().flat_map(|it| options.map(|other| (it, other))) {
        let (mut forecast, acks) = forecast();
        let mut request = |(later_batches, left_out): (bool, usize)| {
            fork(&mut forecast, &acks[..left_out], |it| it.later_batches = later_batches)
        };
        match (request(first), request(second)) {
            (Ok(Applied::Simulation(one)), Ok(Applied::Simulation(other))) => {
                assert_eq!((first, one), (second, other));
            }
            (Ok(_), Err(Error::Conflict(_))) => assert_ne!(first, second),
            outcomes => panic!("two forks gave {outcomes:?}"),
        }
    }
}

#[test]
fn a_fork_can_be_repeated_after_its_retention_or_its_parents_has_changed() {
    let (mut forecast, _) = forecast();
    fork(&mut forecast, &[], |_| {}).unwrap();
    let child = made(&forecast).id;
    for (sim, retention) in [(child, 7), (forecast.sim, 9)] {
        forecast.cluster.command(Command::SetRetention { sim, retention }).unwrap();
        let repeated = fork(&mut forecast, &[], |_| {});
        assert!(matches!(repeated, Ok(Applied::Simulation(it)) if it == child), "{repeated:?}");
        assert_eq!(made(&forecast).definition.retention, 7);
    }
}

#[test]
fn a_repeated_fork_that_the_previous_release_refused_is_refused_when_its_log_is_replayed() {
    let old = Cluster { format: Some(stratus_ledger::Format::V6), ..Cluster::default() };
    let mut forecast = Forecast::in_cluster(old.with_nodes(3), 1);
    fork(&mut forecast, &[], |_| {}).unwrap();
    let sim = made(&forecast).id;
    forecast.cluster.command(Command::SetRetention { sim, retention: 7 }).unwrap();
    assert!(matches!(fork(&mut forecast, &[], |_| {}), Err(Error::Conflict(_))));
    forecast.cluster.format = None;
    fork(&mut forecast, &[], |_| {}).unwrap();
}

#[test]
fn forks_of_two_simulations_that_share_a_commit_are_different_forks() {
    let (mut forecast, _) = forecast();
    let sibling = forecast.fork("sibling".into());
    fork(&mut forecast, &[], |_| {}).unwrap();
    let other = fork(&mut forecast, &[], |it| it.parent = sibling);
    assert!(matches!(other, Err(Error::Conflict(_))));
}

#[test]
fn the_newest_commit_does_not_expire_while_forks_wait_for_its_copies() {
    let mut forecast = Forecast::new(1);
    let sim = forecast.sim;
    let run = forecast.cluster.ledger().head(sim).unwrap().0;
    forecast.cluster.command(Command::SetRetention { sim, retention: 0 }).unwrap();
    forecast.cluster.command(Command::Run { sim, until: 50 }).unwrap();
    let request = |forecast: &mut Forecast, name: &str| {
        fork(forecast, &[], |it| (it.iteration, it.name) = (Fork::NEWEST, name.into()))
    };
    for iteration in 1..=50 {
        let commit = if iteration == 7 { Commit::default() } else { forecast.commit_everywhere() };
        forecast.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        forecast.cluster.apply_decision(Decision::StartIterations(run, iteration));
        forecast.cluster.apply_decision(Decision::Commit(run, commit));
        for name in ["fork", "second"].into_iter().filter(|_| iteration == 7) {
            assert!(matches!(request(&mut forecast, name), Err(Error::Unavailable(_))));
        }
    }
    let (state, ledger) = (forecast.simulation().state(7), forecast.cluster.ledger());
    let blocks = vec![(state, ledger.checkpoints[&state].plan().blocks().collect())];
    let holdings = Holdings { as_of: ledger.index, blocks, ..Holdings::default() };
    for node in forecast.acked_by() {
        forecast.cluster.command(Command::AddReplicas(node, holdings.clone())).unwrap();
    }
    for name in ["fork", "second", "fork"] {
        request(&mut forecast, name).unwrap();
        assert_eq!(forecast.cluster.ledger().named(name).unwrap().base, state);
    }
    assert_eq!(forecast.simulation().oldest(), 50);
}

#[test]
fn each_call_forks_the_commit_that_was_newest_at_its_own_first_attempt() {
    let mut forecast = Forecast::new(1);
    let parent = forecast.sim;
    let attempt = |forecast: &mut Forecast, (caller, sequence): (u64, u64)| {
        let (name, definition) = ("fork".into(), (*forecast.simulation().definition).clone());
        let (iteration, without) = (Fork::NEWEST, Vec::new());
        let fork = Fork { parent, iteration, name, without, later_batches: false, definition };
        let command = Command::Fork(fork.into(), Vec::new(), None);
        let mut entry = forecast.cluster.entry(Vec::new(), vec![command]);
        let call = Some(Call { caller: CallerId(caller), sequence, after: <_>::default() });
        entry.commands[0].call = call;
        assert!(matches!(forecast.cluster.append(&entry)[0], Err(Error::Unavailable(_))));
        forecast.cluster.ledger().awaited_by_fork(parent, "fork", call).unwrap()
    };
    forecast.start_through(9);
    let run = forecast.cluster.ledger().head(parent).unwrap().0;
    let awaited = [(1, 1), (1, 1), (2, 1), (1, 1), (1, 2)].map(|call| {
        forecast.cluster.apply_decision(Decision::Commit(run, Commit::default()));
        attempt(&mut forecast, call)
    });
    assert_eq!(awaited, [1, 1, 3, 1, 5]);
    assert_eq!(forecast.simulation().forking, [3, 5].into());
}

#[test]
fn a_reader_who_was_removed_while_a_fork_waited_gets_nothing_of_it() {
    let (mut forecast, _) = forecast();
    let own = fork(&mut forecast, &[], |it| it.definition.owner = "removed".into());
    assert!(matches!(own, Err(Error::Forbidden(_))), "{own:?}");
    fork(&mut forecast, &[], |it| it.definition.readers = vec!["removed".into()]).unwrap();
    assert!(made(&forecast).definition.readers.is_empty());
}

#[test]
fn a_fork_of_the_newest_commit_is_not_one_that_named_an_older_commit() {
    let (mut forecast, _) = forecast();
    fork(&mut forecast, &[], |_| {}).unwrap();
    fork(&mut forecast, &[], |it| it.iteration = Fork::NEWEST).unwrap();
    forecast.cycle(0);
    let again = fork(&mut forecast, &[], |it| it.iteration = Fork::NEWEST);
    assert!(matches!(again, Err(Error::Conflict(_))), "{again:?}");
}
