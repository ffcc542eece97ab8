//! Which blocks get twins, on machines of eight cores with eight shares each.

use stratus_planner::{Capacity, NodeId, NodeResources, Plan, Problem, Resources, plan};

use crate::figures::{block_costs_s, moved};
use crate::weather::{Random, Shape, Weather, nodes};

const AMPLE_CELLS: f64 = 1e9;
const SHARE_CELLS: f64 = 8.0 * 5.04e6;
pub const STORM: Resources<'static> = Resources {
    nodes: &[],
    record_cell_bytes: 2.3,
    exposed_share: 0.21,
    halo_cell_bytes: 2.9,
    row_bytes: 0.8,
    last: None,
    suits_previous: false,
};

fn plan_for(
    weather: &Weather,
    links_mb_s: &[f64],
    max_cells: f64,
    previous: Option<&Plan>,
) -> Option<Plan> {
    plan_to_gain(1.0, weather, links_mb_s, max_cells, previous)
}

fn plan_to_gain(
    min_gain: f64,
    weather: &Weather,
    links_mb_s: &[f64],
    max_cells: f64,
    previous: Option<&Plan>,
) -> Option<Plan> {
    let nodes =
        Vec::from_iter(nodes(links_mb_s.len()).into_iter().map(|it| Capacity { threads: 8, ..it }));
    let of = |(it, mb_s): (&Capacity, &f64)| NodeResources {
        node: it.node,
        link_bytes_per_s: mb_s * 1e6,
        link_cores: 2.0,
        has_wire: true,
        cores: 8.0,
        max_cells,
    };
    let resources =
        Resources { nodes: &Vec::from_iter(nodes.iter().zip(links_mb_s).map(of)), ..STORM };
    plan(&Problem { resources, previous, min_gain, ..weather.problem(&nodes) })
}

fn storm(cycle: u32) -> Weather {
    Weather::real_load(48, Shape::Storm(cycle), 1)
}

/// The share of the cells with twins, among those whose two holders are `wanted`.
pub fn twinned(weather: &Weather, plan: &Plan, wanted: impl Fn(&[NodeId]) -> bool) -> f64 {
    let mut cells = [0.0; 2];
    for it in plan.assignments.iter().filter(|it| wanted(&it.nodes[..2])) {
        cells[usize::from(it.has_twin)] += weather.grid.region(it.block).volume() as f64;
    }
    cells[1] / (cells[0] + cells[1])
}

#[test]
fn sparse_blocks_have_twins_unless_links_are_free() {
    let weather = storm(0);
    let [free, middling, slow] = [4000.0, 300.0, 60.0].map(|mb_s| {
        twinned(&weather, &plan_for(&weather, &[mb_s; 6], AMPLE_CELLS, None).unwrap(), |_| true)
    });
    assert!(
        free == 0.0 && middling > 0.9 && slow >= middling && slow < 0.995,
        "{free} {middling} {slow}"
    );
}

#[test]
fn only_a_slow_link_is_relieved() {
    let (weather, links) = (storm(0), [60.0, 4000.0, 4000.0, 4000.0, 4000.0, 4000.0]);
    let plan = plan_for(&weather, &links, AMPLE_CELLS, None).unwrap();
    assert!(twinned(&weather, &plan, |holders| holders.contains(&NodeId(0))) > 0.85);
    assert_eq!(twinned(&weather, &plan, |holders| !holders.contains(&NodeId(0))), 0.0);
}

#[test]
fn twins_take_only_the_memory_that_is_spare() {
    let weather = storm(0);
    let [none, some] = [0.8, 1.4].map(|shares| {
        let plan = plan_for(&weather, &[60.0; 6], shares * SHARE_CELLS, None).unwrap();
        twinned(&weather, &plan, |_| true)
    });
    assert!(none == 0.0 && (0.3..0.41).contains(&some), "{none} {some}");
}

#[test]
fn noise_in_the_links_changes_no_plan_back_and_forth() {
    let (weather, mut random) = (storm(0), Random(1));
    let links = [150.0, 200.0, 250.0, 300.0, 350.0, 400.0];
    let (mut plan, mut changes) = (plan_for(&weather, &links, AMPLE_CELLS, None).unwrap(), 0);
    for _ in 0..8 {
        let noisy = links.map(|mb_s| mb_s * (0.9 + 0.2 * random.unit()));
        if let Some(new) = plan_for(&weather, &noisy, AMPLE_CELLS, Some(&plan)) {
            (plan, changes) = (new, changes + 1);
        }
    }
    assert!(changes <= 1, "{changes} new plans");
}

#[test]
fn twins_stay_when_links_seem_twice_as_cheap_and_go_when_links_are_fast() {
    let weather = storm(0);
    let first = plan_for(&weather, &[300.0; 6], AMPLE_CELLS, None).unwrap();
    let [doubled, fast] = [600.0, 4000.0].map(|mb_s| {
        let next = plan_for(&weather, &[mb_s; 6], AMPLE_CELLS, Some(&first));
        twinned(&weather, next.as_ref().unwrap_or(&first), |_| true)
    });
    assert!(doubled > 0.9 && fast == 0.0, "{doubled} {fast}");
}

#[test]
fn a_link_takes_the_records_that_it_can_carry_while_the_processors_compute() {
    let weather = storm(0);
    for mb_s in [1000.0, 1500.0] {
        let plan = plan_for(&weather, &[mb_s; 6], AMPLE_CELLS, None).unwrap();
        let copied = 1.0 - twinned(&weather, &plan, |_| true);
        let link_s = copied * SHARE_CELLS * 2.3 / (mb_s * 1e6);
        let steps_s = 0.8 * block_costs_s(&plan, &weather).iter().sum::<f64>() / 48.0;
        assert!((0.15..0.6).contains(&(link_s / steps_s)), "{link_s} s beside {steps_s} s");
    }
}

#[test]
fn large_nodes_on_one_host_receive_records_however_many_cores_they_have() {
    let weather = Weather::real_load(16, Shape::Storm(0), 1);
    for threads in [1, 8, 64] {
        let nodes = Vec::from_iter(nodes(4).into_iter().map(|it| Capacity { threads, ..it }));
        let of = |it: &Capacity| NodeResources {
            node: it.node,
            link_bytes_per_s: 600e6,
            link_cores: 1.0,
            has_wire: false,
            cores: threads.into(),
            max_cells: AMPLE_CELLS,
        };
        let resources = Resources { nodes: &Vec::from_iter(nodes.iter().map(of)), ..STORM };
        assert!(!plan(&Problem { resources, ..weather.problem(&nodes) }).unwrap().has_twins());
    }
}

/// The cells that nodes read from other nodes, as a share of the grid. Corners count more than once.
pub fn halo_share(weather: &Weather, plan: &Plan) -> f64 {
    let (grid, mut cells) = (&weather.grid, 0);
    let steppers = |at: usize| {
        let it = &plan.assignments[at];
        &it.nodes[..=usize::from(it.has_twin)]
    };
    for (own, block) in plan.blocks().enumerate() {
        for read in grid.surroundings(&grid.region(block), [3; 3]) {
            for (other, part) in grid.overlaps(&plan.assignments, |it| it.block, &read) {
                let lacking = steppers(own).iter().filter(|it| !steppers(other).contains(it));
                cells += part.volume() * lacking.count();
            }
        }
    }
    cells as f64 / grid.whole().volume() as f64
}

#[test]
fn twins_lie_together_as_a_storm_moves() {
    let loaded = Weather::real_load(48, Shape::Nothing, 1);
    let mut plan = plan_for(&loaded, &[1e6; 6], AMPLE_CELLS, None).unwrap();
    for weather in (0..4).map(storm) {
        plan = plan_for(&weather, &[60.0; 6], AMPLE_CELLS, Some(&plan)).unwrap_or(plan);
        let (twins, halo) = (twinned(&weather, &plan, |_| true), halo_share(&weather, &plan));
        println!("{twins} {halo}");
        assert!(twins > 0.9 && halo < 0.08, "twins for {twins}, and halos of {halo}");
    }
}

#[test]
fn after_a_loss_within_a_cycle_the_new_holders_are_twins_and_nothing_moves_again() {
    let (weather, lost) = (storm(0), NodeId(5));
    let first = plan_for(&weather, &[250.0; 6], AMPLE_CELLS, None).unwrap();
    let mut taken_over = first.clone();
    taken_over.assignments.iter_mut().for_each(|it| it.nodes.retain(|&node| node != lost));
    let plan = plan_to_gain(1.8, &weather, &[250.0; 5], AMPLE_CELLS, Some(&first)).unwrap();
    assert!(plan.nodes().all(|node| node != lost));
    assert_eq!(moved(&weather.grid, &taken_over, &plan), [0.0; 2]);
    for (old, new) in first.assignments.iter().zip(&plan.assignments) {
        assert_eq!(new.has_twin, old.has_twin);
    }
}
