//! From one plan to the next: what moves, and when nothing does.

use stratus_planner::{Assignment, Capacity, MachineId, Measurement, NodeId, Plan, Problem, plan};

use crate::figures::{Figures, block_costs_s, moved};
use crate::weather::{Random, Shape, Weather, nodes};

fn next(weather: &Weather, nodes: &[Capacity], previous: Option<&Plan>) -> Plan {
    plan(&Problem { previous, ..weather.problem(nodes) }).expect("a new plan is called for")
}

#[test]
fn a_moving_storm_moves_little_state_and_few_copies() {
    let days = [0, 1, 2, 3, 4].map(|steps| Weather::stand_in(Shape::Storm(steps), 1));
    for nodes in [16, 64, 128].map(nodes) {
        let mut old = next(&days[0], &nodes, None);
        for weather in &days[1..] {
            let new = next(weather, &nodes, Some(&old));
            let [state, copies] = moved(&weather.grid, &old, &new);
            assert!(state < 0.06 && copies < 0.1, "{state} and {copies} on {}", nodes.len());
            assert!(
                Figures::of(&new, weather, &nodes).work
                    < if nodes.len() < 128 { 1.15 } else { 1.2 }
            );
            old = new;
        }
    }
}

#[test]
fn a_node_that_leaves_joins_slows_or_recovers_moves_about_its_share() {
    let weather = Weather::stand_in(Shape::Storm(0), 2);
    let changes: [fn(&mut Vec<Capacity>); 4] = [
        |nodes| nodes.retain(|member| member.node != NodeId(3)),
        |nodes| nodes.push(Capacity::new(NodeId(999), MachineId(999))),
        |nodes| nodes[1].speed = 0.1,
        |nodes| nodes[1].speed = 1.0,
    ];
    for count in [6, 16, 64, 128] {
        let mut nodes = nodes(count);
        let mut old = next(&weather, &nodes, None);
        for change in changes {
            change(&mut nodes);
            let new = next(&weather, &nodes, Some(&old));
            let shares = moved(&weather.grid, &old, &new)[0] * count as f64;
            // With small shares, a cold node runs two shares, and defragmenting may move two more.
            assert!(shares < if count < 64 { 1.1 } else { 4.2 }, "{shares} shares on {count}");
            let figures = Figures::of(&new, &weather, &nodes);
            assert!(figures.work < 1.2 && figures.min_work > 0.6, "{count}: {figures:?}");
            old = new;
        }
    }
}

#[test]
fn a_plan_is_kept_unless_a_new_one_has_the_gain_that_is_asked_for() {
    let (weather, mut nodes) = (Weather::stand_in(Shape::Storm(0), 2), nodes(16));
    let old = next(&weather, &nodes, None);
    nodes[1].speed = 0.7;
    let problem = Problem { previous: Some(&old), ..weather.problem(&nodes) };
    let is_replaced = [1.2, 1.6].map(|min_gain| plan(&Problem { min_gain, ..problem }).is_some());
    assert_eq!(is_replaced, [true, false]);
}

/// Runs twenty rounds of measuring and planning, where the truth is the usual cost times `bias`
/// of the block's x. Returns the number of new plans, and the last one's true imbalance.
fn follow_measurements(count: usize, bias: impl Fn(u32) -> f64) -> (usize, f64) {
    let (weather, nodes) = (Weather::stand_in(Shape::ManyStorms, 3), nodes(count));
    let true_costs_s = |plan: &Plan| -> Vec<f64> {
        let places = plan.assignments.iter().map(|a| weather.grid.region(a.block).low[2]);
        block_costs_s(plan, &weather).into_iter().zip(places).map(|(s, x)| s * bias(x)).collect()
    };
    let (mut current, mut changes, mut random) = (next(&weather, &nodes, None), 0, Random(4));
    let mut costs_s = true_costs_s(&current);
    for _ in 0..20 {
        // A node that shares its core with another process is slower at all of its blocks.
        let luck: Vec<f64> = nodes.iter().map(|_| 0.8 + 0.4 * random.unit()).collect();
        let noisy = |(assignment, cost_s): (&Assignment, &f64)| {
            let noise = luck[assignment.nodes[0].0 as usize] * (0.95 + 0.1 * random.unit());
            Measurement { block: assignment.block, cpu_s: cost_s * noise }
        };
        let measurements: &Vec<_> = &current.assignments.iter().zip(&costs_s).map(noisy).collect();
        let problem = Problem { measurements, previous: Some(&current), ..weather.problem(&nodes) };
        if let Some(new) = plan(&problem) {
            (costs_s, current, changes) = (true_costs_s(&new), new, changes + 1);
        }
    }
    (changes, Figures::with_costs(&current, &weather, &nodes, &costs_s).work)
}

#[test]
fn noisy_measurements_move_nothing() {
    for count in [16, 64, 128] {
        assert_eq!(follow_measurements(count, |_| 3.0).0, 0);
    }
}

#[test]
fn a_region_that_costs_more_than_predicted_is_shared_out_and_then_left_alone() {
    for count in [16, 64] {
        let (changes, work) = follow_measurements(count, |x| if x < 140 { 4.0 } else { 1.0 });
        assert!((1..=3).contains(&changes) && work < 1.2, "{changes} plans, then {work}");
    }
}

#[test]
fn the_first_storm_on_small_shares_moves_only_the_state_of_the_nodes_that_it_takes() {
    let [clear, storm] = [Shape::Nothing, Shape::Storm(0)].map(|s| Weather::stand_in(s, 5));
    for nodes in [64, 128].map(nodes) {
        let old = next(&clear, &nodes, None);
        assert!(moved(&storm.grid, &old, &next(&storm, &nodes, Some(&old)))[0] < 0.6);
    }
}

#[test]
fn what_observations_were_measured_to_cost_is_remembered_in_the_next_cycle() {
    let [today, tomorrow] = [0, 1].map(|steps| Weather::stand_in(Shape::Storm(steps), 6));
    let cheap = |weather: Weather| Weather { weight: 0.25 * weather.weight, ..weather };
    let (today, tomorrow, nodes) = (cheap(today), cheap(tomorrow), nodes(64));
    let first = next(&today, &nodes, None);
    let measure = |(a, cpu_s): (&Assignment, f64)| Measurement { block: a.block, cpu_s };
    let costs_s = block_costs_s(&first, &today);
    let measurements: &Vec<_> = &first.assignments.iter().zip(costs_s).map(measure).collect();
    let problem = Problem { measurements, previous: Some(&first), ..today.problem(&nodes) };
    let corrected = plan(&problem).expect("the first plan is far from even");
    let second = next(&tomorrow, &nodes, Some(&corrected));
    assert!(Figures::of(&second, &tomorrow, &nodes).work < 1.2);
    assert!(moved(&today.grid, &corrected, &second)[0] < 0.1);
}

#[test]
fn shares_of_hundreds_of_blocks_stay_where_they_are_when_a_node_leaves() {
    let (weather, mut nodes) = (Weather::real_load(400, Shape::Storm(0), 7), nodes(40));
    let mut old = next(&weather, &nodes, None);
    for leaver in [20, 3, 30] {
        nodes.remove(leaver);
        let new = next(&weather, &nodes, Some(&old));
        assert!(moved(&weather.grid, &old, &new)[0] * 40.0 < 1.6);
        old = new;
    }
}
