//! Plans for many nodes whose shares take only milliseconds.

use std::collections::BTreeSet;

use stratus_planner::{Capacity, Plan, Problem, plan};

use crate::figures::{Figures, block_costs_s, moved};
use crate::weather::{Shape, Weather, nodes};

fn next(weather: &Weather, nodes: &[Capacity], previous: Option<&Plan>) -> Plan {
    plan(&Problem { previous, ..weather.problem(nodes) }).expect("a new plan is called for")
}

#[test]
fn each_of_a_thousand_nodes_runs_one_short_block_and_has_few_neighbours() {
    use Shape::*;
    for shape in [Storm(0), ManyStorms, Line, Sheet, Gradient, Half, Even, Nothing] {
        let (weather, nodes) = (Weather::stand_in(shape, 2), nodes(1000));
        let first = next(&weather, &nodes, None);
        let runners = BTreeSet::from_iter(first.assignments.iter().map(|it| it.nodes[0]));
        assert_eq!([first.assignments.len(), runners.len()], [1000; 2]);
        let figures = Figures::of(&first, &weather, &nodes);
        assert!(figures.neighbours < 23.0 && figures.flushed < 2.5, "{shape:?}: {figures:?}");
        assert!(figures.blocks == 1.0 && figures.total_work_s < 1.0, "{shape:?}: {figures:?}");
        assert!(block_costs_s(&first, &weather).iter().all(|&cost_s| cost_s < 0.012));
        assert_eq!(plan(&Problem { previous: Some(&first), ..weather.problem(&nodes) }), None);
    }
}

#[test]
fn observations_at_one_point_are_still_divided_into_shards() {
    let first = next(&Weather::stand_in(Shape::Point, 1), &nodes(400), None);
    assert!(first.assignments.iter().any(|it| !it.shards.is_empty()));
}

#[test]
fn a_moving_storm_moves_little_state() {
    let (nodes, mut old) = (nodes(400), None::<Plan>);
    for weather in (0..5).map(|steps| Weather::stand_in(Shape::Storm(steps), 1)) {
        let new = next(&weather, &nodes, old.as_ref());
        let [state, copies] = moved(&weather.grid, old.as_ref().unwrap_or(&new), &new);
        assert!(state < 0.06 && copies < 0.1, "{state} and {copies}");
        old = Some(new);
    }
}

#[test]
fn a_node_that_leaves_or_slows_moves_a_few_blocks_and_copies() {
    let (weather, mut nodes) = (Weather::stand_in(Shape::Storm(0), 2), nodes(400));
    let mut old = next(&weather, &nodes, None);
    let changes: [fn(&mut Vec<Capacity>); 2] = [|it| _ = it.remove(3), |it| it[1].speed = 0.1];
    for change in changes {
        change(&mut nodes);
        let new = next(&weather, &nodes, Some(&old));
        let shares = moved(&weather.grid, &old, &new).map(|it| it * 400.0);
        assert!(shares[0] < 4.2 && shares[1] < 8.0, "{shares:?}");
        assert_eq!(new.assignments.len(), old.assignments.len() - 1);
        old = new;
    }
    assert!(old.assignments.iter().all(|it| !it.nodes[..2].contains(&nodes[1].node)));
}
