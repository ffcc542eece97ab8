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
