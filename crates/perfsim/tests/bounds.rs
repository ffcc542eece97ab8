//! Bounds on simulated time, which is the same on every machine.
//!
//! The ignored tests need an optimised build, which `make test` gives them; `make soak` runs the
//! whole day. Lower a bound when the job gets faster. Never raise one to make a test pass.

use stratus_perfsim::{Costs, Figures, Options, Scenario, run};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn simulate(nodes: usize, scenario: Scenario) -> Figures {
    let options = Options { cycles: Some(1), ..Options::new(nodes, scenario, 1) };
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
#[ignore = "it takes four to six minutes of one core"]
fn a_cycle_of_a_forecast_day_on_400_machines_is_within_its_bounds() {
    let Figures { slowest, reads, .. } = simulate(400, Scenario::ForecastDay);
    assert!(slowest.cycle_s <= 70.0);
    assert!(slowest.time_s.ingest + slowest.time_s.first_iteration <= 28.0);
    assert!(slowest.idle_share <= 0.55);
    assert!(reads.is_some_and(|reads| reads.slowest_1_percent_s <= 1.4));
}

#[test]
#[ignore = "it takes half an hour of one core"]
fn every_cycle_of_a_forecast_day_on_400_machines_is_within_its_bounds() {
    let figures = run(&Options::new(400, Scenario::ForecastDay, 1), &Costs::PRESENT);
    println!("{figures:#?}");
    let Figures { slowest, reads, .. } = figures;
    assert!(slowest.cycle_s <= 75.0);
    assert!(slowest.time_s.ingest + slowest.time_s.first_iteration <= 30.0);
    assert!(slowest.idle_share <= 0.6);
    assert!(reads.is_some_and(|reads| reads.slowest_1_percent_s <= 4.0));
}

#[test]
#[ignore = "it takes two minutes of one core"]
fn a_cycle_on_16_machines_is_within_its_bound_under_each_fault() {
    for (scenario, max_s) in [
        (Scenario::SlowNode, 38.0),
        (Scenario::SlowDisk, 35.0),
        (Scenario::SlowLink, 44.0),
        (Scenario::LongPause, 39.0),
        (Scenario::RotatingPause, 55.0),
        (Scenario::LostBlock, 50.0),
    ] {
        let Figures { slowest, calm_cycle_s, .. } = simulate(16, scenario);
        assert!(calm_cycle_s.is_some_and(|calm_s| calm_s <= 36.0));
        assert!(slowest.cycle_s <= max_s, "{scenario:?} took {} s", slowest.cycle_s);
    }
}

/// The mean is 35 s, and 43 s if a node's late uploads are not charged to its link.
#[test]
#[ignore = "it takes half a minute of one core"]
fn a_slow_link_is_found_by_its_late_uploads() {
    let cycle_s =
        |seed| run(&Options::new(16, Scenario::SlowLink, seed), &Costs::PRESENT).slowest.cycle_s;
    assert!((1..=3).map(cycle_s).sum::<f64>() / 3.0 <= 39.0);
}
