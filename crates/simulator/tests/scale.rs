//! Bounds on simulated time, which is the same on every machine.
//!
//! The ignored tests need an optimised build, which `make test` gives them. Each bound is about a
//! tenth above the worst of several seeds. When a change makes the job faster, lower the bounds.

use stratus_simulator::scale::{Costs, Figures, Options, Scenario, run};

fn simulate(nodes: usize, scenario: Scenario) -> Figures {
    let figures = run(&Options::new(nodes, scenario, 1), &Costs::PRESENT);
    println!("{figures:#?}");
    figures
}

#[test]
fn the_figures_do_not_depend_on_the_number_of_threads() {
    let [one, three] = [1, 3].map(|threads| {
        let (load, cycles, threads) = (Some(1), Some(1), Some(threads));
        let options =
            Options { load, cycles, threads, ..Options::new(6, Scenario::ForecastDay, 1) };
        serde_json::to_string(&run(&options, &Costs::PRESENT)).expect("figures can be encoded")
    });
    assert_eq!(one, three);
}

#[test]
#[ignore = "each cycle takes three minutes of one core"]
fn a_forecast_day_on_400_machines_is_within_its_bounds() {
    let Figures { slowest, reads, .. } = simulate(400, Scenario::ForecastDay);
    assert!(slowest.cycle_s <= 115.0);
    assert!(slowest.time_s.ingest + slowest.time_s.first_iteration <= 32.0);
    assert!(slowest.idle_share <= 0.65);
    assert!(reads.is_some_and(|reads| reads.slowest_1_percent_s <= 4.0));
}

#[test]
#[ignore = "it takes a minute of one core"]
fn each_fault_on_16_machines_costs_no_more_than_its_bound() {
    for (scenario, max_iterations) in [
        (Scenario::SlowNode, 20.0),
        (Scenario::SlowDisk, 20.0),
        (Scenario::SlowLink, 60.0),
        (Scenario::LongPause, 20.0),
        (Scenario::RotatingPause, 60.0),
        (Scenario::LostBlock, 110.0),
    ] {
        let cost = simulate(16, scenario).cost_in_iterations;
        assert!(cost.is_some_and(|cost| cost <= max_iterations), "{scenario:?}: {cost:?}");
    }
}
