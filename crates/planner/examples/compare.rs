//! Prints what plans would cost, beside a static placement:
//! `cargo run --release -p stratus-planner --example compare [designs|shapes|members|drift]`

#[path = "../tests/planning/figures.rs"]
mod figures;
#[path = "../tests/planning/weather.rs"]
mod weather;

use std::time::Instant;

use figures::{Figures, moved};
use stratus_planner::{Assignment, Capacity, MachineId, NodeId, Plan, Problem, plan};
use weather::{Shape, Weather, nodes};

type Design = fn(&Problem<'_>) -> Option<Plan>;

fn main() {
    let wanted = std::env::args().nth(1);
    let tables: [(&str, fn()); 4] =
        [("designs", designs), ("shapes", shapes), ("members", members), ("drift", drift)];
    for (name, table) in tables {
        if wanted.as_ref().is_none_or(|wanted| wanted == name) {
            println!(
                "\n{name:<30} nodes   work  flush core-s   halo blocks  nbrs partn. takeover \
                 moved% copies%     ms"
            );
            table();
        }
    }
}

/// The second cycle of a storm, by each design.
fn designs() {
    let designs: [(&str, Design); 4] = [
        ("static", by_volume),
        ("one curve", one_curve),
        ("afresh", |problem| plan(&Problem { previous: None, ..*problem })),
        ("planner", plan),
    ];
    for (real, count) in
        [(false, 16), (false, 64), (false, 400), (false, 1000), (true, 40), (true, 400)]
    {
        let weather = |shape| match real {
            true => Weather::real_load(count, shape, 1),
            false => Weather::stand_in(shape, 1),
        };
        let days = [Shape::Nothing, Shape::Storm(0), Shape::Storm(1)].map(weather);
        for (name, design) in designs {
            let mut history = History::new(design, count);
            history.advance(&days[0]);
            history.advance(&days[1]);
            history.show(
                &format!("{name}, {}", if real { "real load" } else { "stand-in" }),
                &days[2],
            );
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
        history.nodes.push(Capacity { node: NodeId(id), machine: MachineId(id), speed: 1.0 });
        history.show("one joins", &weather);
        history.nodes[1].speed = 0.1;
        history.show("one slows to a tenth", &weather);
        history.nodes[1].speed = 1.0;
        history.show("it recovers", &weather);
    }
}

/// Many cycles, in each of which one node is lost and another joins.
fn drift() {
    let mut histories = [16, 64, 1000].map(|count| History::new(plan, count));
    for cycle in 0..=100 {
        let weather = Weather::stand_in(Shape::Storm(cycle), 4);
        for history in &mut histories {
            match cycle % 10 {
                0 => history.show(&format!("cycle {cycle}"), &weather),
                _ => history.advance(&weather),
            }
            history.nodes.remove(cycle as usize * 7 % history.nodes.len());
            history.advance(&weather);
            let id = 1000 + cycle;
            history.nodes.push(Capacity { node: NodeId(id), machine: MachineId(id), speed: 1.0 });
        }
    }
}

struct History {
    design: Design,
    nodes: Vec<Capacity>,
    plan: Option<Plan>,
}

impl History {
    fn new(design: Design, count: usize) -> History {
        History { design, nodes: nodes(count), plan: None }
    }

    fn advance(&mut self, weather: &Weather) {
        let problem = Problem { previous: self.plan.as_ref(), ..weather.problem(&self.nodes) };
        self.plan = (self.design)(&problem).or(self.plan.take());
    }

    fn show(&mut self, label: &str, weather: &Weather) {
        let (old, start) = (self.plan.clone(), Instant::now());
        self.advance(weather);
        let elapsed_ms = start.elapsed().as_secs_f64() * 1e3;
        let new = self.plan.as_ref().expect("the first call gives a plan");
        let [state, copies] = old.map_or([0.0; 2], |old| moved(&weather.grid, &old, new));
        let Figures { work, flushed, total_work_s, halo, blocks, neighbours, partners, takeover } =
            Figures::of(new, weather, &self.nodes);
        println!(
            "{label:<30} {:5} {work:6.2} {flushed:6.2} {total_work_s:6.2} {halo:6.2} {blocks:6.1} \
             {neighbours:5.1} {partners:6.1} {takeover:8.2} {:6.1} {:7.1} {elapsed_ms:6.1}",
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
    Some(Plan { assignments: blocks.iter().enumerate().map(assign).collect() })
}

/// One cut of the key order, by the sum of each block's shares of the arithmetic and the bytes.
fn one_curve(problem: &Problem<'_>) -> Option<Plan> {
    use stratus_grid::Block;
    let count = problem.nodes.len();
    let size = |block: Block| {
        let samples = &problem.samples[block.span(problem.samples, |sample| sample.key)];
        let cells = problem.grid.region(block).volume() as f64;
        [samples.iter().map(|s| 300.0 * f64::from(s.weight)).sum::<f64>() + 12.0 * cells, cells]
    };
    let whole = size(Block::ROOT);
    let (mut pending, mut before, mut assignments) = (vec![Block::ROOT], 0.0, Vec::new());
    while let Some(block) = pending.pop() {
        let [ns, cells] = size(block);
        let weight = (ns / whole[0] + cells / whole[1]) / 2.0 * count as f64;
        if weight > 0.15 || cells > 262_144.0 {
            pending.extend(block.halves().into_iter().rev());
            continue;
        }
        let seat = (before + weight / 2.0) as usize;
        let nodes =
            [seat, seat + 1 + assignments.len() % 4].map(|at| problem.nodes[at % count].node);
        assignments.push(Assignment { block, nodes: nodes.to_vec(), shards: Vec::new() });
        before += weight;
    }
    Some(Plan { assignments })
}
