//! Verdicts that share an entry.

use stratus_ledger::{Command, Decision, Format, RunId};
use stratus_planner::NodeId;

use crate::age::Forecast;
use crate::cluster::Cluster;

/// Two simulations with an open iteration, their heads, and two nodes that work on both.
fn two_runs(format: Option<Format>) -> (Forecast, [RunId; 2], [NodeId; 2]) {
    let mut forecast = Forecast::in_cluster(Cluster { format, ..<_>::default() }.with_nodes(3), 1);
    let runs = [forecast.sim, forecast.create("other", |_| ())].map(|sim| {
        forecast.cluster.command(Command::Run { sim, until: 9 }).unwrap();
        let run = forecast.cluster.ledger().head(sim).unwrap().0;
        forecast.cluster.apply_decision(Decision::Open { run, chain_blocks: 0 });
        forecast.cluster.apply_decision(Decision::StartIterations(run, 1));
        run
    });
    let nodes = &forecast.cluster.ledger().runs[&runs[0]].open[0].plan.assignments[0].nodes;
    let nodes = [nodes[0], nodes[1]];
    (forecast, runs, nodes)
}

#[test]
fn two_verdicts_on_one_node_share_an_entry_of_any_format() {
    for format in [Some(Format::V11), None] {
        let (Forecast { mut cluster, .. }, runs, [node, _]) = two_runs(format);
        let verdicts = runs.map(|run| Decision::Overrule(run, node));
        cluster.append(&cluster.entry(verdicts.into(), Vec::new()));
        let ledger = cluster.ledger();
        assert!(ledger.member(node).is_faulty);
        assert_eq!((ledger.times_overruled, ledger.runs.len()), (1, 2));
        assert!(runs.iter().all(|it| !ledger.runs.contains_key(it)));
    }
}

#[test]
fn a_verdict_names_its_node_although_another_has_replaced_its_run() {
    let (Forecast { mut cluster, .. }, runs, nodes) = two_runs(None);
    let verdicts = [0, 1].map(|it| Decision::Overrule(runs[it], nodes[it]));
    cluster.append(&cluster.entry(verdicts.into(), Vec::new()));
    assert!(nodes.iter().all(|&it| cluster.ledger().member(it).is_faulty));
}

#[test]
fn a_verdict_about_a_run_of_an_earlier_entry_does_nothing() {
    let (Forecast { mut cluster, .. }, [run, _], [node, _]) = two_runs(None);
    cluster.apply_decision(Decision::Restart(run));
    cluster.apply_decision(Decision::Overrule(run, node));
    assert!(!cluster.ledger().member(node).is_faulty);
}
