//! Whole cycles on machines whose speeds are like those of shared hosts. `STRATUS_MACHINES=50` and
//! `--nocapture` show the figures at full size.

use std::f64::consts::TAU;

use stratus_planner::{Capacity, MemoryLimits, Problem, plan};

use crate::cycle_model::{Cycle, Relief};
use crate::forecast_day::slow_links;
use crate::racks::located;
use crate::weather::{Random, Shape, Weather};

/// A factor whose logarithm is normal, with this standard deviation.
pub fn factor(random: &mut Random, deviation: f64) -> f64 {
    let normal = (-2.0 * (1.0 - random.unit()).ln()).sqrt() * (TAU * random.unit()).cos();
    (deviation * normal).exp()
}

/// Gives `node` the speed that a plan would expect, and returns its real speed in each second. A
/// starved machine has a third of it for ten seconds.
fn draw_speeds(node: &mut Capacity, is_starved: bool, random: &mut Random) -> Vec<f64> {
    let (lasting, mut drift) = (factor(random, 0.18), 1.0_f64);
    (node.threads, node.speed) = (8, (lasting * factor(random, 0.13)).min(1.35));
    let start = (12.0 * random.unit()) as usize;
    let speed = |second| {
        drift = drift.powf(0.85) * factor(random, 0.04);
        let part = if is_starved && (start..start + 10).contains(&second) { 0.33 } else { 1.0 };
        lasting * drift * factor(random, 0.1) * part
    };
    (0..101).map(speed).collect()
}

#[test]
fn reliefs_within_the_open_iterations_end_most_of_the_waiting() {
    let count = std::env::var("STRATUS_MACHINES").map_or(24, |it| it.parse().unwrap());
    let mut waits_s = [0.0; 3];
    for seed in 1..=2 {
        let (mut nodes, mut random) = (located(count, 0), Random(seed));
        let draw = |it: &mut Capacity| draw_speeds(it, it.node.0 % 16 == 5, &mut random);
        let speeds = Vec::from_iter(nodes.iter_mut().map(draw));
        let weather = Weather::real_load(8 * count as usize, Shape::Storm(0), seed);
        let memory = MemoryLimits { min_node_bytes: 28 << 30, ..MemoryLimits::default() };
        let problem = Problem { memory, ..weather.problem(&nodes) };
        let plan = slow_links(&nodes, |resources| plan(&Problem { resources, ..problem })).unwrap();
        for (wait_s, relief) in
            waits_s.iter_mut().zip([Relief::None, Relief::Unopened, Relief::Open])
        {
            let [cycle_s, due_s] = Cycle::new(&weather, plan.clone(), &nodes, &speeds).run(relief);
            println!("{cycle_s:.1} s, with steps to take for {due_s:.1} s");
            *wait_s += cycle_s - due_s;
        }
    }
    let [none, unopened, open] = waits_s;
    assert!(open < 0.5 * none && open < 0.8 * unopened, "{waits_s:?}");
}
