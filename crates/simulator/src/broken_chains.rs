//! Flipped bits in the chains of commits that only leases keep.
//!
//! Every holder of a block may be damaged, which the nemesis never allows. Only the durable commit
//! from which the leased ones can be recomputed keeps a sound copy.

use std::collections::BTreeSet;
use std::time::Duration;

use stratus_protocol::{BlockId, Iteration, Name, Request, SimId};

use crate::check::Promise;
use crate::ids::HostId;
use crate::{World, model};

/// How long a lease lasts, less a margin for the time of its renewal.
const LEASE_TIME: Duration = Duration::from_secs(55);

/// A record of a block: where it is, its iteration, and how many iterations it was coded against.
type Link = (HostId, Iteration, u8);

impl World {
    /// A phase of a random run: leased commits of a new simulation expire, and their chains break.
    pub(crate) fn break_leased_chains(&mut self) {
        self.pace.disk_bytes = self.pace.disk_bytes.max(1 << 21);
        self.pass(Duration::from_secs(20));
        let mut definition = model::random_definition(&mut self.rng);
        definition.retention = 0;
        let sim = self.create(definition);
        self.lease_at_random(sim);
        self.damage_leased_chains(sim);
        self.recover();
    }

    /// Leases some of a new simulation's first commits, and runs it until they have expired. A node
    /// may restart on the way, so that the holders' chains begin at different iterations.
    pub fn lease_at_random(&mut self, sim: SimId) {
        let (odds, restart_at) = (self.rng.u32(1..8), self.rng.u64(..80));
        for iteration in 1..50 {
            if let Some(host) = self.pick(self.hosts()).filter(|_| iteration == restart_at) {
                self.kill(host);
                let absence = self.between(20..5120);
                self.after(absence, move |world| world.start(host));
            }
            if iteration == 49 || self.one_in(odds) {
                self.run(sim, iteration).expect("the model cannot fail");
                self.renew(sim, iteration);
            }
        }
        self.run(sim, 50).expect("the model cannot fail");
        self.until("they expire", |it| it.ledger().simulations[&sim].oldest() == 50);
        self.until("all run", |it| it.hosts().iter().all(|&host| it.is_ready(host)));
    }

    /// Damages the chains of a simulation's leased commits, on running nodes or on stopped ones, and
    /// perhaps cuts the power as they are mended. Then requires every commit to be read.
    pub fn damage_leased_chains(&mut self, sim: SimId) {
        let leased = Vec::from_iter(self.ledger().simulations[&sim].leases.keys().copied());
        let renewed_at = self.now;
        leased.iter().for_each(|&iteration| self.renew(sim, iteration));
        let (damage, is_stopped) = (self.choose_links(sim), self.rng.bool());
        self.hosts().into_iter().filter(|_| is_stopped).for_each(|host| self.kill(host));
        for (host, id) in damage {
            self.trace(format_args!("damage: {id:?} at {host}"));
            self.flip_bit_of(host, Name::Block(id));
        }
        self.heal();
        for _ in 0..self.rng.u32(..3) {
            let pause = self.between(640..5120);
            self.pass(pause);
            let victims = if self.rng.bool() { self.hosts() } else { vec![self.busy] };
            victims.into_iter().for_each(|host| self.cut_power(host));
            self.heal();
        }
        // Each disk is scrubbed in this time.
        self.pass(Duration::from_secs(if is_stopped { 0 } else { 17 }));
        leased.into_iter().for_each(|it| self.require_leased(sim, it, renewed_at + LEASE_TIME));
    }

    /// A read that begins well before its lease lapses must succeed, unless that gave way for room.
    fn require_leased(&mut self, sim: SimId, iteration: Iteration, lapses_at: Duration) {
        let state = self.ledger().simulations[&sim].state(iteration);
        let is_early = self.now + Duration::from_secs(10) < lapses_at;
        let has_no_holder = !self.ledger().is_readable(state);
        let is_read = self.read(sim, iteration).is_ok();
        let is_leased = self.ledger().simulations[&sim].leases.contains_key(&iteration);
        let gave_way = self.oracle.displaced_leases.contains(&(sim, iteration));
        let is_lost = !is_read && (is_leased || is_early && !gave_way);
        Promise::Durable.require(!is_lost, format_args!("leased commit {iteration} is lost"));
        self.marks.extend((has_no_holder && is_read).then_some("a broken chain was read"));
    }

    fn renew(&mut self, sim: SimId, iteration: Iteration) {
        let iteration = Some(iteration);
        self.call(Request::TakeLease { sim, iteration, reader: None, user: None }).ok();
    }

    /// As many as three records on each holder of one leased block. An evicted commit has none.
    fn choose_links(&mut self, sim: SimId) -> Vec<(HostId, BlockId)> {
        let simulation = self.ledger().simulations[&sim].clone();
        let stored = simulation.leases.range(..simulation.oldest()).filter(|it| !it.1.is_evicted);
        let Some(state) = self.pick(stored.map(|it| simulation.state(*it.0))) else {
            return Vec::new();
        };
        let blocks = Vec::from_iter(self.ledger().checkpoints[&state].plan().blocks());
        let end = state.block(self.pick(blocks).expect("a plan has blocks"));
        let (links, mut damaged) = (self.chains_of(end), BTreeSet::new());
        for host in self.hosts().repeat(self.rng.usize(1..4)) {
            let mut own = Vec::from_iter(links.iter().filter(|link| link.0 == host));
            self.rng.shuffle(&mut own);
            let is_spare = |&&(_, iteration, _): &&Link| {
                let (ledger, id) = (self.ledger(), BlockId { iteration, ..end });
                let holders = ledger.holders(Name::Block(id)).into_iter();
                let mut others = holders.map(|it| HostId::of(ledger.member(it)));
                !ledger.is_durable(id.state())
                    || others.any(|other| other != host && !damaged.contains(&(other, iteration)))
            };
            let chosen = own.into_iter().find(is_spare);
            damaged.extend(chosen.map(|link| (link.0, link.1)));
        }
        damaged.into_iter().map(|(host, iteration)| (host, BlockId { iteration, ..end })).collect()
    }

    /// The links of the chains that end at `end` on its holders.
    pub fn chains_of(&self, end: BlockId) -> Vec<Link> {
        let mut links = Vec::new();
        for node in self.ledger().holders(Name::Block(end)) {
            let host = HostId::of(self.ledger().member(node));
            let Some(process) = &self[host].process else { continue };
            let names =
                process.store.sizes().into_iter().map(|(name, _)| postcard::from_bytes(&name));
            let records: BTreeSet<(Name, u8)> = names.flatten().collect();
            for id in (0..=end.iteration).filter_map(|back| end.earlier(back)) {
                let name = Name::Block(id);
                let Some(&(_, past_len)) = records.range((name, 0)..=(name, u8::MAX)).next() else {
                    break;
                };
                links.push((host, id.iteration, past_len));
                if past_len == 0 {
                    break;
                }
            }
        }
        links
    }
}
