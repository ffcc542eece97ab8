//! Bounds on simulated time, which is the same on every machine.
//!
//! The ignored tests need an optimised build, which `make test` gives them. Each bound is a
//! tenth or more above the worst that was seen. When a change makes the job faster, lower the bounds.

use stratus_simulator::scale::{Costs, Figures, Options, Scenario, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn simulate(nodes: usize, scenario: Scenario, cycles: usize) -> Figures {
    let options = Options { cycles: Some(cycles), ..Options::new(nodes, scenario, 1) };
    let figures = run(&options, &Costs::PRESENT);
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
#[ignore = "each cycle takes four minutes of one core"]
fn two_cycles_of_a_forecast_day_on_400_machines_are_within_their_bounds() {
    let Figures { slowest, reads, .. } = simulate(400, Scenario::ForecastDay, 2);
    assert!(slowest.cycle_s <= 75.0);
    assert!(slowest.time_s.ingest + slowest.time_s.first_iteration <= 30.0);
    assert!(slowest.idle_share <= 0.6);
    assert!(reads.is_some_and(|reads| reads.slowest_1_percent_s <= 5.5));
}

#[test]
#[ignore = "it takes a minute of one core"]
fn a_cycle_on_16_machines_is_within_its_bound_under_each_fault() {
    for (scenario, max_s) in [
        (Scenario::SlowNode, 42.0),
        (Scenario::SlowDisk, 44.0),
        (Scenario::SlowLink, 70.0),
        (Scenario::LongPause, 39.0),
        (Scenario::RotatingPause, 55.0),
        (Scenario::LostBlock, 51.0),
    ] {
        let Figures { slowest, calm_cycle_s, .. } = simulate(16, scenario, 1);
        assert!(calm_cycle_s.is_some_and(|calm_s| calm_s <= 38.0));
        assert!(slowest.cycle_s <= max_s, "{scenario:?} took {} s", slowest.cycle_s);
    }
}
