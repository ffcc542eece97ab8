//! What clients ask for. They look at the true ledger only to choose requests that make sense.

use stratus_grid::{Cells, Region, RowFormat};
use stratus_protocol::ledger::{
    ANCHOR_INTERVAL, Ack, Booking, CallerId, Definition, Diagnosed, Probe, Side, Simulation,
    StopRule,
};
use stratus_protocol::{Error, Iteration, Reader, Request, Response, SimId};

use crate::check::{Promise, newest_statistic};
use crate::{HostId, World, model};

const MAX_SIMULATIONS: usize = 3;

/// Far enough for two anchors to follow the first.
const MAX_ITERATIONS: Iteration = 130;
const MAX_BATCHES: usize = 25;

impl World {
    /// Makes a simulation and loads its initial state.
    pub fn create(&mut self, definition: Definition) -> SimId {
        let name = self.new_name("sim");
        let Ok(Response::Simulation(sim)) = self.call(Request::Create { name, definition }) else {
            Promise::Progress.broken(format_args!("a simulation was refused"));
        };
        self.finish_loading(sim);
        sim
    }

    /// A simulation's definition, with its module.
    pub fn definition(&self, sim: SimId) -> Definition {
        self.oracle.as_sent(&self.ledger().simulations[&sim].definition)
    }

    /// Sends a batch, and waits for its acknowledgment.
    pub fn observe(&mut self, sim: SimId, id: &str, rows: Vec<u8>) -> Result<Ack, Error> {
        self.book(sim, id, rows, Booking::default())
    }

    /// Likewise, for some chosen iterations.
    pub fn book(
        &mut self,
        sim: SimId,
        id: &str,
        rows: Vec<u8>,
        booking: Booking,
    ) -> Result<Ack, Error> {
        match self.call(Request::Observe {
            sim,
            id: id.into(),
            rows: rows.into(),
            booking,
            key: 0,
            sender: None,
        })? {
            Response::Ack(ack) => Ok(ack),
            other => unreachable!("the checker has refused {other:?}"),
        }
    }

    /// Runs a simulation until `iteration` is committed.
    pub fn run(&mut self, sim: SimId, iteration: Iteration) -> Result<(), Error> {
        self.call(Request::Run { sim, until: iteration })?;
        self.call(Request::Wait { sim, iteration }).map(drop)
    }

    /// Reads a whole commit, which the checkers compare with the reference.
    pub fn read(&mut self, sim: SimId, iteration: Iteration) -> Result<(), Error> {
        let region = self.ledger().simulation(sim)?.definition.grid.whole();
        self.call(Request::Read { sim, iteration, region, field: None, if_stored: false }).map(drop)
    }

    pub(crate) fn finish_loading(&mut self, sim: SimId) {
        while let Some(load) =
            self.ledger().simulation(sim).ok().cloned().and_then(|it| self.missing_piece(&it))
        {
            drop(self.call(load));
        }
        let is_loaded = |it: &Simulation| it.committed.is_some();
        self.until("it is loaded", |world| {
            world.ledger().simulations.get(&sim).is_none_or(is_loaded)
        });
    }

    /// A request that loads some piece of an initial state which is not yet in.
    pub fn missing_piece(&mut self, sim: &Simulation) -> Option<Request> {
        let missing =
            self.ledger().pieces(sim).into_iter().enumerate().filter(|(_, (_, is_in))| !is_in);
        let (piece, (region, _)) = self.pick(missing)?;
        let whole = Cells::new(
            sim.definition.grid.whole(),
            model::initial_state(&self.oracle.as_sent(&sim.definition)),
        );
        let cells = Cells::assemble(region, whole.cell_bytes(), &[whole]).bytes().clone();
        Some(Request::Load { sim: sim.id, piece, cells })
    }

    pub(crate) fn new_name(&mut self, kind: &str) -> String {
        self.clients.last_name += 1;
        format!("{kind}{}", self.clients.last_name)
    }

    /// Starts a few random clients.
    pub(crate) fn start_clients(&mut self) {
        self.clients.active = true;
        for _ in 0..self.rng.u32(1..5) {
            let caller = self.clients.new_caller();
            self.run_client(caller);
        }
        if self.rng.bool() {
            let caller = (!self.one_in(4)).then(|| self.clients.new_caller());
            self.run_settings_client(caller);
        }
        if self.clients.sets_batches_aside {
            let caller = self.clients.new_caller();
            self.run_bad_batch_client(caller);
        }
    }

    /// One client, which makes one request after another for as long as clients are active.
    fn run_client(&mut self, caller: CallerId) {
        let pause = self.between(5..1280);
        self.after(pause, move |world| {
            if world.clients.active {
                let (request, attempts) = (world.random_request(), world.rng.u32(1..6));
                let next = move |world: &mut World, _| world.run_client(caller);
                world.persist_as(Some(caller), request, attempts, Box::new(next));
            }
        });
    }

    /// Sends one node far more batches at once than any client should.
    pub(crate) fn flood(&mut self) {
        let Some(sim) = self.pick(self.ledger().simulations.values().cloned().collect::<Vec<_>>())
        else {
            return;
        };
        for _ in 0..if self.oracle.batches(sim.id).len() < MAX_BATCHES { 40 } else { 0 } {
            let batch = self.new_batch(&sim, 4);
            self.persist(batch, 2, Box::new(|_, _| {}));
        }
    }

    fn random_request(&mut self) -> Request {
        let ids: Vec<SimId> = self.ledger().simulations.keys().copied().collect();
        let has_room = ids.len() < MAX_SIMULATIONS;
        let Some(id) = self.pick(ids).filter(|_| !has_room || !self.one_in(60)) else {
            let keep_every = self.one_in(4).then(|| self.rng.u64(5..70));
            let mut definition =
                Definition { keep_every, ..model::random_definition(&mut self.rng) };
            definition.model.reads_statistics = self.one_in(4);
            return Request::Create { name: self.new_name("sim"), definition };
        };
        let sim = self.ledger().simulations[&id].clone();
        if let Some(load) = self.missing_piece(&sim).filter(|_| !self.one_in(8)) {
            for _ in 0..self.rng.u32(..40) {
                self.missing_piece(&sim)
                    .into_iter()
                    .for_each(|it| self.persist(it, 3, Box::new(|_, _| {})));
            }
            return load;
        }
        let (newest, iteration) = (sim.committed.unwrap_or(0), self.random_iteration(&sim));
        let is_spent =
            sim.failure.is_some() && !self.clients.sets_batches_aside || newest >= MAX_ITERATIONS;
        match self.rng.u32(..118) {
            115.. => self.random_series(&sim, iteration),
            105..110 => self.random_diagnosis(&sim),
            110.. => match self.pick(sim.recorders.iter().map(|it| it.probe.name.clone())) {
                Some(probe) if sim.recorders.len() > 2 || !self.one_in(4) => {
                    Request::Readings { sim: id, probe, from: self.rng.u64(..=newest), limit: 40 }
                }
                _ => self.new_probe(&sim),
            },
            100.. if self.oracle.batches(id).len() < MAX_BATCHES => {
                let (pieces, at) = (self.rng.usize(1..7), self.random_booking(&sim).at);
                let assigned = self.new_assignment(&sim, pieces, at);
                self.start_assigning(id, assigned)
            }
            0..20 if self.oracle.batches(id).len() < MAX_BATCHES => self.new_batch(&sim, 40),
            20..24 => self.repeated_batch(&sim),
            24..44 => Request::Run { sim: id, until: self.random_goal(&sim) },
            44..46 => Request::Cancel { sim: id },
            46..50 => Request::Wait { sim: id, iteration: sim.until },
            50..58 => {
                let reader = (iteration % 2 == 1).then_some(Reader(iteration % 8));
                Request::TakeLease {
                    sim: id,
                    iteration: self.rng.bool().then_some(iteration),
                    reader,
                    user: None,
                }
            }
            58..61 => Request::Tag { sim: id, tag: self.new_name("tag"), iteration },
            61..64 => Request::Untag {
                sim: id,
                tag: self.pick(sim.tags.keys().cloned()).unwrap_or("none".into()),
            },
            64..67 if has_room => self.random_fork(&sim, iteration),
            67..73 if is_spent || self.one_in(12) => Request::Delete { sim: id },
            73 if newest % 2 == 0 => Request::Sync,
            73 => Request::CatchUp,
            74 => Request::BackgroundSync,
            75..77 => Request::Release { sim: id, readers: [1, 3, newest % 8].map(Reader).into() },
            77..79 => Request::Status,
            79..81 => self.repeated_batch(&sim),
            81..83 => Request::Commits { sim: id, from: self.rng.u64(..=newest), limit: 40 },
            83..85 => {
                Request::Batches { sim: id, from: self.rng.u64(..=sim.next_sequence), limit: 9 }
            }
            85..88 => self.run_with_stop(&sim),
            _ => self.random_read(&sim, iteration),
        }
    }

    /// The diagnostics of some batch or of its rows, in a committed iteration that it took part in.
    fn random_diagnosis(&mut self, sim: &Simulation) -> Request {
        let iterations = |ack: &Ack| {
            let last = sim.definition.last_iteration(ack.cohort()).min(sim.committed.unwrap_or(0));
            let mark = sim.succession.set_aside.0.get(&ack.sequence);
            ack.first_iteration.max(sim.base.iteration + 1)
                ..=mark.map_or(last, |it| last.min(it - 1))
        };
        let acks = self.oracle.batches(sim.id).values().copied();
        let acks =
            Vec::from_iter(acks.filter(|it| !it.is_assignment && !iterations(it).is_empty()));
        let Some(batch) = self.pick(acks) else { return Request::Sync };
        let iteration = self.rng.u64(iterations(&batch));
        let sent = self.oracle.batches(sim.id).iter().find(|(_, it)| **it == batch);
        let of = match sent.filter(|_| (iteration + batch.sequence).is_multiple_of(3)) {
            Some((id, _)) => Diagnosed::Table(self.oracle.rows[id].clone()),
            None => Diagnosed::Batch(batch),
        };
        let on = if iteration.is_multiple_of(2) { Side::Analysis } else { Side::Background };
        Request::Diagnose { sim: sim.id, of, rows: 0..usize::MAX, iteration, on }
    }

    pub(crate) fn random_goal(&mut self, sim: &Simulation) -> Iteration {
        let newest = sim.committed.unwrap_or(0);
        let goal = MAX_ITERATIONS.min(newest + (1 << self.rng.u32(..6)));
        // Where links are slow, an anchor that ends a run is written in another way.
        let may_stop_early = !self.link_bytes_per_s.is_empty() && goal % 2 == 1;
        if may_stop_early { goal.min((newest + 1).next_multiple_of(ANCHOR_INTERVAL)) } else { goal }
    }

    /// A run whose rule is near the newest statistic, so that some later commit is likely to meet it.
    fn run_with_stop(&mut self, sim: &Simulation) -> Request {
        let until = self.random_goal(sim);
        let below = (1.0 + newest_statistic(sim).unwrap_or(0.0)) * (0.9 + 0.15 * self.rng.f64());
        Request::RunWithStop { sim: sim.id, until, rule: StopRule { statistic: 0, below } }
    }

    /// Mostly the newest commit, and otherwise one that is tagged, old, expired or yet to come.
    fn random_iteration(&mut self, sim: &Simulation) -> Iteration {
        let newest = sim.committed.unwrap_or(0);
        match self.rng.u32(..12) {
            0 => self.rng.u64(..=newest + 2),
            1 => newest.saturating_sub(self.rng.u64(..4)),
            2..5 => self.pick(sim.durable_commits().chain(sim.leases.keys().copied())).unwrap_or(0),
            _ => newest,
        }
    }

    pub(crate) fn new_batch(&mut self, sim: &Simulation, max_rows: usize) -> Request {
        // Only a huge batch makes the planner shard a block. Use one only with a short lifetime.
        let is_brief = sim.definition.model.lifetime.is_some_and(|iterations| iterations <= 3);
        let is_huge = is_brief && max_rows > 10 && self.one_in(10);
        let count = if is_huge { 5000 } else { self.rng.usize(1..=max_rows) };
        let mut rows = model::random_rows(&mut self.rng, &sim.definition.grid, count);
        if self.clients.active && self.one_in(150) {
            rows =
                model::with_last_value(rows, [model::POISON, model::ENDLESS][self.rng.usize(..2)]);
        }
        if self.one_in(8) {
            let dropped = self.rng.usize(..count) * model::FIELD_BYTES;
            rows.splice(dropped..dropped, [RowFormat::GAP_BYTE; model::FIELD_BYTES]);
        }
        let booking = if is_huge { Booking::default() } else { self.random_booking(sim) };
        // Every other batch comes from a client on one of the first two hosts.
        let sender = [HostId(0), HostId(1)].get(count % 4).map(|host| host.address().ip());
        Request::Observe {
            sim: sim.id,
            id: self.new_name("batch"),
            rows: rows.into(),
            booking,
            key: 0,
            sender,
        }
    }

    /// A request for a probe with a few positions: at cells, between them and at the grid's ends.
    pub fn new_probe(&mut self, sim: &Simulation) -> Request {
        let (grid, count) = (sim.definition.grid, self.rng.usize(1..6));
        let mut place = |axis: usize| {
            let end = f64::from(grid.shape()[axis] - u32::from(!grid.periodic()[axis]));
            let any = end * self.rng.f64();
            [any, any, any.floor(), end][self.rng.usize(..4)]
        };
        let positions = Vec::from_iter((0..count).map(|_| [0, 1, 2].map(&mut place)));
        let (name, fields) = (self.new_name("probe"), self.random_fields(sim));
        Request::AddProbe {
            sim: sim.id,
            probe: Probe { name, positions, fields, attributes: String::new() },
        }
    }

    /// Mostly no booking. A booked iteration may have started by the time that the batch arrives.
    fn random_booking(&mut self, sim: &Simulation) -> Booking {
        let is_ahead = self.clients.active && self.one_in(4);
        let at = is_ahead.then(|| sim.started + (1 << self.rng.u32(..5)));
        // Every third batch has a reach of its own.
        let number = sim.next_sequence;
        let reach = (number % 3 == 2).then(|| [3, 6, 12].map(|it| (number / it % 2) as u8));
        Booking {
            at,
            lifetime: self.one_in(4).then(|| 1 << self.rng.u32(..7)),
            reach,
            ..Booking::default()
        }
    }

    /// Resends a batch. With the same id it is a duplicate. With a new id, or in a fork that left
    /// it out, it counts again.
    fn repeated_batch(&mut self, sim: &Simulation) -> Request {
        let left_out = self.oracle.forks.get(&sim.name).into_iter().flat_map(|fork| &fork.without);
        let ids = Vec::from_iter(self.oracle.batches(sim.id).keys().chain(left_out).cloned());
        let Some(id) = self.pick(ids) else { return Request::Sync };
        if let Some(assigned) = self.oracle.assignments.get(&id).cloned() {
            return self.start_assigning(sim.id, assigned);
        }
        let (rows, booking) = (self.oracle.rows[&id].clone(), self.oracle.bookings[&id]);
        let id = if self.one_in(4) { self.new_name("batch") } else { id };
        Request::Observe { sim: sim.id, id, rows, booking, key: 0, sender: None }
    }

    /// One cell's values in a few commits up to `last`.
    fn random_series(&mut self, sim: &Simulation, last: Iteration) -> Request {
        let low = sim.definition.grid.shape().map(|length| self.rng.u32(..length));
        let (region, step) = (Region { low, high: low.map(|it| it + 1) }, self.rng.usize(1..4));
        let iterations = (last.saturating_sub(self.rng.u64(..8))..=last).step_by(step).collect();
        let first = || sim.definition.model.state.variables().remove(0).bytes.into();
        Request::ReadSeries { sim: sim.id, iterations, region, field: self.rng.bool().then(first) }
    }

    fn random_read(&mut self, sim: &Simulation, iteration: Iteration) -> Request {
        let shape = sim.definition.grid.shape();
        let low = shape.map(|length| self.rng.u32(..length) * self.rng.u32(..2));
        let high = [0, 1, 2]
            .map(|axis| shape[axis] - self.rng.u32(..shape[axis] - low[axis]) * self.rng.u32(..2));
        let variables = sim.definition.model.state.variables();
        let field = self.rng.bool().then(|| {
            let variable = &variables[self.rng.usize(..variables.len())];
            let members = variable.members(low[2] as usize % 2..variable.size.unwrap_or(0));
            members.unwrap_or(variable.bytes.clone()).into()
        });
        let region = Region { low, high };
        match high[2] % 3 {
            1 => Request::ReadNewest { sim: sim.id, region, field },
            _ => Request::Read { sim: sim.id, iteration, region, field, if_stored: false },
        }
    }
}
