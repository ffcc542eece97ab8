//! Properties that every plan has, for arbitrary problems.

use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use stratus_grid::Grid;
use stratus_planner::{
    Capacity, Location, MachineId, NodeId, Plan, PlanDelta, Problem, Sample, plan,
};

/// One planning step: each node's speed if it is present, and clusters of observations.
type Step = (Vec<Option<f64>>, Vec<([u32; 3], f32, usize)>);

/// The most nodes. It is enough to give a small grid small shares.
const MAX_NODES: usize = 48;

fn step() -> impl Strategy<Value = Step> {
    let speed = prop_oneof![1 => Just(None), 4 => Just(Some(1.0)), 1 => (0.05..8.0).prop_map(Some)];
    (vec(speed, MAX_NODES), vec((any::<[u32; 3]>(), 1.0f32..1e5, 1..20usize), 0..6))
}

fn assert_valid(plan: &Plan, problem: &Problem<'_>) {
    let machine = |id: &NodeId| problem.nodes.iter().find(|n| n.node == *id).map(|n| n.machine);
    let machines: BTreeSet<_> = problem.nodes.iter().map(|node| node.machine).collect();
    let volumes = plan.assignments.iter().map(|a| problem.grid.region(a.block).volume());
    assert!(volumes.clone().all(|cells| cells > 0));
    assert_eq!(volumes.sum::<usize>(), problem.grid.whole().volume());
    assert!(plan.assignments.windows(2).all(|p| *p[0].block.keys().end() < p[1].block.first_key()));
    let location = |id| problem.nodes.iter().find(|n| n.node == id).expect("a node").location;
    for assignment in &plan.assignments {
        let is_with_runner = |other: Location| other.shares_rack(location(assignment.nodes[0]));
        let is_one_rack = problem.nodes.iter().all(|node| is_with_runner(node.location));
        assert!(
            machines.len() < 2 || is_one_rack || !is_with_runner(location(assignment.nodes[1]))
        );
        assert!(assignment.nodes.iter().chain(&assignment.shards).all(|n| machine(n).is_some()));
        let apart: BTreeSet<_> = assignment.nodes.iter().map(machine).collect();
        assert_eq!(apart.len(), assignment.nodes.len());
        assert!((machines.len().min(3)..=4).contains(&apart.len()));
        assert!(assignment.shards.is_empty() || problem.divisible && assignment.shards.len() > 1);
        assert!(assignment.shards.first().is_none_or(|&first| first == assignment.nodes[0]));
    }
}

/// Plans for each step until the planner keeps its plan, and checks every plan on the way.
fn plan_in_steps(
    shape: [u32; 3],
    (periodic, divisible, reach): ([bool; 3], bool, u32),
    count: usize,
    machines: &[u32],
    racks: &[Option<u32>],
    steps: Vec<Step>,
) -> Result<(), TestCaseError> {
    let (grid, mut current) = (Grid::new(shape, periodic)?, None);
    for (speeds, heaps) in steps {
        let member = |((id, speed), &machine): ((u32, Option<f64>), &u32)| {
            let place = machine * Location::RACK_WIDTH / 2;
            let location = Location { rack: racks[machine as usize], place };
            let typical = Capacity::new(NodeId(id), MachineId(machine));
            Some(Capacity { location, speed: speed?, ..typical })
        };
        let members = (0..count as u32).zip(speeds).zip(machines);
        let nodes: &Vec<_> = &members.filter_map(member).collect();
        let heap = |(place, weight, count): ([u32; 3], f32, usize)| {
            let key = grid.key([0, 1, 2].map(|axis| place[axis] % shape[axis]));
            vec![Sample { key, weight }; count]
        };
        let mut samples: Vec<_> = heaps.into_iter().flat_map(heap).collect();
        samples.sort_by_key(|sample| sample.key);
        let problem = Problem {
            resources: Default::default(),
            grid,
            cell_bytes: if count > 12 { 1024 } else { 16 },
            reach: [reach; 3],
            halo: [reach + 1; 3],
            overlap: [if divisible { 0 } else { reach / 2 }; 3],
            divisible,
            ordered: !divisible && reach % 2 == 0,
            seed: 0,
            nodes,
            samples: &samples,
            measurements: &[],
            previous: None,
            min_gain: 1.0,
            is_tiny: false,
            memory: Default::default(),
        };
        let mut plans = 0;
        let after =
            |previous: &Option<Plan>| plan(&Problem { previous: previous.as_ref(), ..problem });
        while let Some(new) = after(&current) {
            prop_assert_eq!(after(&current), Some(new.clone()));
            assert_valid(&new, &problem);
            let delta = PlanDelta::between(current.as_ref(), &new);
            prop_assert_eq!(&delta.apply(current.as_ref()), &new);
            prop_assert_eq!(PlanDelta::between(Some(&new), &new).changed_blocks(), 0);
            (current, plans) = (Some(new), plans + 1);
            prop_assert!(plans <= 5, "the planner does not come to rest");
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(500))]

    #[test]
    fn plans_cover_the_grid_keep_copies_apart_and_come_to_rest(
        shape in [1..12u32, 1..50u32, 1..300u32],
        (periodic, divisible, reach) in (any::<[bool; 3]>(), any::<bool>(), 0..4u32),
        count in prop_oneof![3 => Just(12), 1 => 20..=MAX_NODES],
        machines in vec(0..6u32, MAX_NODES),
        racks in vec(proptest::option::weighted(0.7, 0..3u32), 6),
        steps in vec(step(), 1..5),
    ) {
        plan_in_steps(shape, (periodic, divisible, reach), count, &machines, &racks, steps)?;
    }
}

/// These nodes are thin or not, depending on which of them a plan has named (journal 7001).
#[test]
fn plans_come_to_rest_beside_a_few_very_fast_nodes() {
    let machines = [
        0, 0, 4, 2, 1, 5, 2, 0, 0, 5, 0, 3, 0, 4, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3, 2, 2, 1, 0, 0,
        0, 0, 0, 0, 0, 2, 0, 0, 1, 2, 3, 0, 2, 0,
    ];
    let absent = [0, 1, 2, 6, 7, 8, 19, 31, 32, 33, 34, 37];
    let mut speeds = Vec::from_iter((0..44).map(|id| (!absent.contains(&id)).then_some(1.0)));
    for (id, speed) in [
        (9, 2.298663654999043),
        (11, 6.530256926731567),
        (42, 6.990451787274598),
        (43, 5.699052427360083),
    ] {
        speeds[id] = Some(speed);
    }
    let (racks, steps) = ([Some(1), None, Some(1), None, None, None], vec![(speeds, vec![])]);
    plan_in_steps([7, 18, 39], ([false, false, true], false, 2), 44, &machines, &racks, steps)
        .unwrap();
}
