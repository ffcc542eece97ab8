//! One plan: how even, how compact and how few blocks.

use std::collections::BTreeSet;

use stratus_grid::{Grid, Region};
use stratus_planner::{Assignment, Capacity, MachineId, Plan, Problem, Sample, plan};

use crate::figures::{Figures, block_costs_s};
use crate::weather::{Shape, Weather, nodes};

fn first(problem: &Problem<'_>) -> Plan {
    plan(problem).expect("there is no plan to keep")
}

#[test]
fn arithmetic_and_flushed_bytes_are_both_even_for_any_clustering() {
    use Shape::*;
    for shape in [Storm(0), ManyStorms, Line, Sheet, Point, Gradient, Half, Even, Nothing] {
        let weather = Weather::stand_in(shape, 1);
        for (count, most) in [(3, 1.1), (16, 1.1), (64, 1.15), (128, 1.2)] {
            let nodes = nodes(count);
            let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
            assert!(figures.work.max(figures.flushed) < most, "{shape:?} on {count}: {figures:?}");
        }
    }
}

#[test]
fn at_real_load_halos_are_under_half_the_input_and_blocks_under_4_mib() {
    for count in [8, 40, 400] {
        let (weather, nodes) = (Weather::real_load(count, Shape::Storm(0), 3), nodes(count));
        let plan = first(&weather.problem(&nodes));
        assert!(Figures::of(&plan, &weather, &nodes).halo < 0.4);
        assert!(plan.assignments.iter().all(|a| weather.grid.region(a.block).volume() <= 1 << 18));
    }
}

#[test]
fn only_nodes_with_much_memory_get_larger_blocks() {
    let (weather, nodes) = (Weather::real_load(64, Shape::Storm(0), 3), nodes(8));
    let most_mebibytes = |min_node_bytes| {
        let mut problem = weather.problem(&nodes);
        problem.memory.min_node_bytes = min_node_bytes;
        let blocks = first(&problem).assignments.into_iter().map(|it| it.block);
        let cells = blocks.map(|block| weather.grid.region(block).volume()).max().unwrap();
        (cells * problem.cell_bytes).next_power_of_two() >> 20
    };
    assert_eq!([512 << 20, 1 << 30, 32 << 30].map(most_mebibytes), [4, 8, 16]);
    assert_eq!([64 << 20, 128 << 20, 256 << 20].map(most_mebibytes), [1, 1, 2]);
}

#[test]
fn at_real_load_the_busiest_partner_inherits_about_a_quarter_of_a_failed_node() {
    for count in [40, 400] {
        let (weather, nodes) = (Weather::real_load(count, Shape::Storm(0), 3), nodes(count));
        let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
        assert!(figures.takeover < 0.28 && figures.partners < 8.5, "{figures:?}");
        assert!(figures.flushed < 1.15, "{figures:?}");
    }
}

#[test]
fn two_nodes_hold_both_copies_of_little_work() {
    for count in [16, 40, 400] {
        let (weather, nodes) = (Weather::real_load(count, Shape::Storm(0), 3), nodes(count));
        let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
        assert!(figures.shared < 0.5, "{figures:?}");
    }
}

#[test]
fn shares_follow_speeds() {
    let (weather, mut nodes) = (Weather::stand_in(Shape::Storm(0), 4), nodes(24));
    for (node, speed) in nodes.iter_mut().zip([0.1, 4.0, 0.5, 2.0, 2.0, 0.5]) {
        node.speed = speed;
    }
    let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
    assert!(figures.work < 1.15 && figures.flushed < 1.25, "{figures:?}");
}

#[test]
fn machines_with_different_numbers_of_nodes_share_the_copies() {
    let weather = Weather::stand_in(Shape::Storm(0), 5);
    for sizes in [&[8, 8][..], &[6, 5, 2, 1], &[16, 9, 8, 4, 2, 1], &[32, 32], &[28, 20, 16]] {
        let mut nodes = nodes(sizes.iter().sum());
        let machines = (0..).zip(sizes).flat_map(|(id, &size)| vec![MachineId(id); size]);
        nodes.iter_mut().zip(machines).for_each(|(node, machine)| node.machine = machine);
        let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
        assert!(figures.work < 1.1 && figures.flushed < 1.25, "{sizes:?}: {figures:?}");
    }
}

#[test]
fn observations_are_divided_only_where_space_cannot_be_and_the_model_allows_it() {
    let nodes = nodes(16);
    let has_shards = |shape, divisible| {
        let weather = Weather::stand_in(shape, 6);
        let plan = first(&Problem { divisible, ..weather.problem(&nodes) });
        plan.assignments.iter().any(|assignment| !assignment.shards.is_empty())
    };
    assert!(has_shards(Shape::Point, true));
    assert!(!has_shards(Shape::Point, false));
    assert!(!has_shards(Shape::Storm(0), true));
}

#[test]
fn ordered_observations_are_spread_out_before_their_cost_has_been_measured() {
    // These observations would cost little beside the cells if they were summed.
    let (weather, nodes) = (Weather::new([100, 360, 560], 3e5, Shape::Storm(0), 1), nodes(16));
    let most_on_one_node = |ordered| {
        let plan = first(&Problem { ordered, divisible: false, ..weather.problem(&nodes) });
        let mut counts = [0; 16];
        for assignment in &plan.assignments {
            let region = weather.grid.region(assignment.block);
            let inside = weather.cells.iter().filter(|&&cell| region.contains(cell));
            counts[assignment.nodes[0].0 as usize] += inside.count();
        }
        counts.into_iter().max().unwrap_or(0)
    };
    let [summed, ordered] = [false, true].map(most_on_one_node);
    let limit = weather.cells.len() / 16 * 11 / 10;
    assert!(ordered < limit && summed > limit, "{ordered} and {summed}");
}

#[test]
fn a_crowded_cell_is_sharded_before_its_reach_is_cut_into_many_blocks() {
    let repeats = (0..12).map(|seed| {
        let (weather, nodes) =
            (Weather::new([100, 180, 280], 750e3, Shape::Point, seed), nodes(16));
        let (grid, plan) = (weather.grid, first(&weather.problem(&nodes)));
        let crowded = weather.cells.windows(2).find(|pair| pair[0] == pair[1]).expect("a crowd")[0];
        let cell = Region { low: crowded, high: crowded.map(|at| at + 1) };
        grid.overlaps(&plan.assignments, |a| a.block, &grid.surroundings(&cell, [2; 3])[0]).len()
    });
    let repeats = Vec::from_iter(repeats);
    // A cut near the root of the tree cannot be avoided, wherever the crowd is.
    assert!(repeats.iter().sum::<usize>() <= 2 * repeats.len(), "{repeats:?}");
}

#[test]
fn no_block_takes_longer_than_one_threads_share() {
    let weather = Weather::stand_in(Shape::Storm(0), 3);
    for threads in [1, 16, 32] {
        let nodes = Vec::from_iter(nodes(3).into_iter().map(|node| Capacity { threads, ..node }));
        let costs_s = block_costs_s(&first(&weather.problem(&nodes)), &weather);
        let share_s = costs_s.iter().sum::<f64>() / f64::from(3 * threads);
        assert!(costs_s.iter().all(|&cost_s| cost_s < share_s), "{threads} threads");
    }
}

#[test]
fn a_tiny_simulation_uses_few_of_many_nodes() {
    let (weather, nodes) = (Weather::new([10, 40, 40], 2000.0, Shape::Storm(0), 7), nodes(1000));
    let plan = first(&weather.problem(&nodes));
    let used: BTreeSet<_> = plan.assignments.iter().flat_map(|a| &a.nodes).collect();
    assert!(used.len() <= 8 && plan.assignments.len() <= 100);
}

#[test]
fn tiny_simulations_spread_over_the_cluster() {
    let (weather, nodes) = (Weather::new([10, 40, 40], 2000.0, Shape::Storm(0), 7), nodes(64));
    let mut simulations = [0; 64];
    for seed in 0..80 {
        let plan = first(&Problem { seed, ..weather.problem(&nodes) });
        let used: BTreeSet<_> = plan.assignments.iter().flat_map(|a| &a.nodes).collect();
        used.into_iter().for_each(|node| simulations[node.0 as usize] += 1);
    }
    assert!(simulations.iter().all(|count| (2..=20).contains(count)), "{simulations:?}");
}

#[test]
fn plans_are_even_while_shares_turn_from_large_to_small() {
    let weather = Weather::stand_in(Shape::Storm(0), 8);
    for count in [20, 24, 28, 32, 40, 48, 56] {
        let nodes = nodes(count);
        let figures = Figures::of(&first(&weather.problem(&nodes)), &weather, &nodes);
        assert!(figures.work.max(figures.flushed) < 1.15, "{count}: {figures:?}");
    }
}

#[test]
fn blocks_that_compute_a_wide_overlap_are_as_large_as_the_threads_allow() {
    let weather = Weather::new([160; 3], 0.0, Shape::Storm(0), 0);
    for (count, threads, blocks) in [(4, 1, 4), (3, 2, 4), (4, 2, 8), (4, 4, 16)] {
        let nodes = Vec::from_iter(nodes(count).into_iter().map(|it| Capacity { threads, ..it }));
        let problem = Problem { halo: [40; 3], overlap: [18; 3], ..weather.problem(&nodes) };
        assert_eq!(first(&problem).assignments.len(), blocks, "{count} nodes of {threads} threads");
    }
}

#[test]
fn a_hot_block_is_cut_for_its_threads_despite_a_wide_overlap() {
    let weather = Weather::new([160; 3], 4e6, Shape::Storm(0), 0);
    for count in 3..9 {
        let nodes =
            Vec::from_iter(nodes(count).into_iter().map(|it| Capacity { threads: 2, ..it }));
        let problem = Problem { halo: [40; 3], overlap: [18; 3], ..weather.problem(&nodes) };
        let costs_s = block_costs_s(&first(&problem), &weather);
        let share_s = costs_s.iter().sum::<f64>() / (2 * count) as f64;
        let longest = costs_s.iter().fold(0.0, |most: f64, cost_s| most.max(cost_s / share_s));
        assert!(longest < 1.25, "on {count} nodes, a block takes {longest} times a thread's share");
    }
}

/// Plans for `earlier`, piles `weight` observations on each cell of the largest block, and plans for
/// `nodes`. Returns that block's assignment if it is still whole.
fn uncut_pile(earlier: &[Capacity], nodes: &[Capacity], weight: f32) -> Option<Assignment> {
    let grid = Grid::new([6, 60, 70], [false, true, true]).expect("the shape is valid");
    let weather = Weather::stand_in(Shape::Nothing, 1);
    let calm = Problem { grid, reach: [1, 2, 3], halo: [3, 4, 6], ..weather.problem(nodes) };
    let before = first(&Problem { nodes: earlier, ..calm });
    let regions = before.blocks().map(|block| grid.region(block));
    let pile = regions.max_by_key(Region::volume).expect("it has blocks");
    let [zs, ys, xs] = [0, 1, 2].map(|axis| pile.low[axis]..pile.high[axis]);
    let rows = zs.flat_map(|z| ys.clone().map(move |y| (z, y)));
    let cells = rows.flat_map(|(z, y)| xs.clone().map(move |x| [z, y, x]));
    let mut samples = Vec::from_iter(cells.map(|cell| Sample { key: grid.key(cell), weight }));
    samples.sort_by_key(|sample| sample.key);
    let after = plan(&Problem { samples: &samples, previous: Some(&before), ..calm });
    after.unwrap_or(before).assignments.into_iter().find(|it| grid.region(it.block) == pile)
}

#[test]
fn a_block_with_most_of_the_work_is_split_even_if_fine_cuts_would_gain_nothing() {
    for (slow, weight) in [2, 3].into_iter().flat_map(|it| [30.0, 60.0, 120.0].map(|w| (it, w))) {
        let mut nodes = nodes(5);
        nodes[..slow].iter_mut().for_each(|node| node.speed = 0.05);
        let is_split = uncut_pile(&nodes[1..], &nodes, weight).is_none();
        assert!(is_split, "{slow} slow nodes, and {weight} observations in a cell");
    }
}

#[test]
fn a_block_with_nearly_all_the_work_stays_whole_only_on_the_only_fast_node() {
    for slow in 0..1 << 5 {
        let (fast, mut nodes) = (nodes(5), nodes(5));
        (0..5).filter(|at| slow >> at & 1 == 1).for_each(|at| nodes[at].speed = 0.05);
        for earlier in [&fast[1..], &nodes[1..], &nodes] {
            let whole = uncut_pile(earlier, &nodes, 1200.0).filter(|it| it.shards.is_empty());
            let fast = nodes.iter().filter(|it| it.speed > 0.5).map(|it| it.node);
            assert!(whole.is_none_or(|it| fast.eq([it.nodes[0]])), "the slow are {slow:05b}");
        }
    }
}

#[test]
#[ignore = "prints the figures of journal 1783"]
fn the_size_and_time_of_a_plan_for_thousands_of_machines() {
    for count in [400, 1000, 4000] {
        let (weather, nodes) = (Weather::real_load(count, Shape::Storm(0), 3), nodes(count));
        let began = std::time::Instant::now();
        let blocks = first(&weather.problem(&nodes)).assignments.len();
        println!("{count} nodes: {blocks} blocks in {:?}", began.elapsed());
        assert!(blocks < 64 * count);
    }
}
