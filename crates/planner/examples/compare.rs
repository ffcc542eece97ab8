//! Prints what plans would cost, beside a static placement:
//! `cargo run --release -p stratus-planner --example compare [designs|shapes|members|day|drift]`

#[path = "../tests/planning/figures.rs"]
mod figures;
#[path = "../tests/planning/weather.rs"]
mod weather;

use std::time::Instant;

use figures::{Figures, block_costs_s, moved};
use stratus_planner::{Assignment, Capacity, MachineId, Measurement, NodeId, Plan, Problem, plan};
use weather::{Random, Shape, Weather, nodes};

type Design = fn(&Problem<'_>) -> Option<Plan>;

fn main() {
    let wanted = std::env::args().nth(1);
    let tables: [(&str, fn()); 5] = [
        ("designs", designs),
        ("shapes", shapes),
        ("members", members),
        ("day", day),
        ("drift", drift),
    ];
    for (name, table) in tables {
        if wanted.as_ref().is_none_or(|wanted| wanted == name) {
            println!(
                "\n{name:<30} nodes   work  least  flush core-s   halo blocks  nbrs partn. \
                 takeover moved% copies%     ms"
            );
            table();
        }
    }
}

/// The second cycle of a storm, by each design.
fn designs() {
    let designs: [(&str, Design); 3] = [
        ("static", by_volume),
        ("afresh", |problem| plan(&Problem { previous: None, ..*problem })),
        ("planner", plan),
    ];
    for (real, count) in
        [(false, 16), (false, 64), (false, 400), (false, 1000), (true, 40), (true, 400)]
    {
        let days =
            [Shape::Nothing, Shape::Storm(0), Shape::Storm(1)].map(|s| sized(real, count, s));
        for (name, design) in designs {
            let mut history = History::new(design, count);
            history.advance(&days[0]);
            history.advance(&days[1]);
            history.show(&format!("{name}, {}", size_name(real)), &days[2]);
        }
    }
}

/// The first cycle, after an initial state that was placed with no observations.
fn shapes() {
    use Shape::*;
    for shape in [Storm(0), ManyStorms, Line, Sheet, Point, Gradient, Half, Even] {
        let weather = Weather::stand_in(shape, 2);
        for count in [3, 16, 64, 400, 1000] {
            let mut history = History::new(plan, count);
            history.advance(&Weather::stand_in(Nothing, 0));
            history.show(&format!("{shape:?}"), &weather);
        }
    }
}

fn members() {
    let weather = Weather::stand_in(Shape::Storm(0), 3);
    for count in [5, 16, 64, 400, 1000] {
        let mut history = History::new(plan, count);
        history.show("first", &weather);
        history.nodes.remove(count / 2);
        history.show("one leaves", &weather);
        let id = count as u32;
        history.nodes.push(Capacity {
            node: NodeId(id),
            machine: MachineId(id),
            threads: 1,
            speed: 1.0,
        });
        history.show("one joins", &weather);
        history.nodes[1].speed = 0.1;
        history.show("one slows to a tenth", &weather);
        history.nodes[1].speed = 1.0;
        history.show("it recovers", &weather);
    }
}

/// What befalls large shares in a day: real load on 16 and 400 nodes, and ten times that on 40.
fn day() {
    for (load, count) in [(16, 16), (400, 40), (400, 400)] {
        let [clear, today, tomorrow] =
            [Shape::Nothing, Shape::Storm(0), Shape::Storm(1)].map(|s| sized(true, load, s));
        let mut history = History::new(plan, count);
        history.advance(&clear);
        history.show("the first storm", &today);
        history.measure(&today);
        history.show("measured, with noise", &today);
        history.nodes.iter_mut().step_by(7).for_each(|node| node.speed = 0.7);
        history.show("a seventh slow to 0.7", &today);
        history.measure(&today);
        let gone = history.nodes.remove(count / 2);
        history.show("one leaves", &today);
        history.measure(&today);
        history.nodes.insert(count / 2, gone);
        history.show("it returns", &today);
        history.measurements.clear();
        history.show("the storm moves", &tomorrow);
    }
}

/// Many cycles, in each of which one node is lost and another joins.
fn drift() {
    for (real, count) in [(false, 16), (false, 1000), (true, 40)] {
        let mut history = History::new(plan, count);
        for cycle in 0..=300 {
            let weather = sized(real, count, Shape::Storm(cycle));
            match cycle % 50 {
                0 => history.show(&format!("cycle {cycle}, {}", size_name(real)), &weather),
                _ => history.advance(&weather),
            }
            history.nodes.remove(cycle as usize * 7 % count);
            history.advance(&weather);
            let id = 1000 + cycle;
            history.nodes.push(Capacity {
                node: NodeId(id),
                machine: MachineId(id),
                threads: 1,
                speed: 1.0,
            });
            history.advance(&weather);
        }
    }
}

fn sized(real: bool, nodes: usize, shape: Shape) -> Weather {
    if real { Weather::real_load(nodes, shape, 1) } else { Weather::stand_in(shape, 1) }
}

fn size_name(real: bool) -> &'static str {
    if real { "real load" } else { "stand-in" }
}

struct History {
    design: Design,
    nodes: Vec<Capacity>,
    plan: Option<Plan>,
    measurements: Vec<Measurement>,
}

impl History {
    fn new(design: Design, count: usize) -> History {
        History { design, nodes: nodes(count), plan: None, measurements: Vec::new() }
    }

    fn advance(&mut self, weather: &Weather) {
        let (previous, measurements) = (self.plan.as_ref(), &self.measurements[..]);
        let problem = Problem { previous, measurements, ..weather.problem(&self.nodes) };
        self.plan = (self.design)(&problem).or(self.plan.take());
    }

    /// Each node's costs are off by up to 30%, and each block's by up to 10% more.
    fn measure(&mut self, weather: &Weather) {
        let plan = self.plan.as_ref().expect("there is a plan to measure");
        let mut random = Random(plan.assignments.len() as u64);
        let luck: Vec<f64> = (0..=self.nodes.len()).map(|_| 0.7 + 0.6 * random.unit()).collect();
        let noisy = |(assignment, cost_s): (&Assignment, f64)| {
            let noise = luck[assignment.nodes[0].0 as usize] * (0.9 + 0.2 * random.unit());
            Measurement { block: assignment.block, cpu_s: cost_s * noise }
        };
        self.measurements =
            plan.assignments.iter().zip(block_costs_s(plan, weather)).map(noisy).collect();
    }

    fn show(&mut self, label: &str, weather: &Weather) {
        let (old, start) = (self.plan.clone(), Instant::now());
        self.advance(weather);
        let elapsed_ms = start.elapsed().as_secs_f64() * 1e3;
        let new = self.plan.as_ref().expect("the first call gives a plan");
        let [state, copies] = old.map_or([0.0; 2], |old| moved(&weather.grid, &old, new));
        let figures = Figures::of(new, weather, &self.nodes);
        let Figures { work, least_work, flushed, total_work_s, .. } = figures;
        let Figures { halo, blocks, neighbours, partners, takeover, .. } = figures;
        println!(
            "{label:<30} {:5} {work:6.2} {least_work:6.2} {flushed:6.2} {total_work_s:6.2} \
             {halo:6.2} {blocks:6.1} {neighbours:5.1} {partners:6.1} {takeover:8.2} {:6.1} {:7.1} \
             {elapsed_ms:6.1}",
            self.nodes.len(),
            100.0 * state,
            100.0 * copies,
        );
    }
}

/// Equal volumes in key order, each copied to the next node.
fn by_volume(problem: &Problem<'_>) -> Option<Plan> {
    let count = problem.nodes.len();
    let blocks = problem.grid.tiles(problem.grid.whole().volume().div_ceil(4 * count));
    let assign = |(index, &block): (usize, _)| {
        let ranked =
            (0..2).map(|rank| problem.nodes[(index * count / blocks.len() + rank) % count]);
        Assignment { block, nodes: ranked.map(|c: Capacity| c.node).collect(), shards: Vec::new() }
    };
    let assignments = blocks.iter().enumerate().map(assign).collect();
    Some(Plan { assignments, observation_percent: 100 })
}
