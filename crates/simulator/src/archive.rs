//! A client that takes the steps of the `archive` crate, at a random pace and with duplicates.
//!
//! It writes no files. The checker notes what the manifests would hold, and watches what expires.

use std::time::Duration;

use stratus_protocol::ledger::{ArchiveConfig, ArchiveMode, ArchiveStep, Simulation};
use stratus_protocol::{ArchiveRequest, Request};

use crate::World;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

impl World {
    /// Gives the cluster an archive, which is written for as long as the run lasts.
    pub fn start_archiving(&mut self) {
        let (state_every, mode) = ([50, 100][self.rng.usize(..2)], ArchiveMode::Writing);
        let config =
            ArchiveConfig { location: "/archive".into(), state_every, mode, first_term: 0 };
        self.persist(Request::SetArchive(Some(config)), 3, Box::new(|_, _| {}));
        self.continue_archiving();
    }

    fn continue_archiving(&mut self) {
        let is_outage = self.clients.active && self.one_in(50);
        let pause = self.between(if is_outage { 2000..16_000 } else { 20..640 });
        self.after(pause, |world| {
            let archive = &world.ledger().archive;
            let mut steps = Vec::from_iter(
                (archive.written_at < archive.changed_at)
                    .then(|| ArchiveStep::CatalogWritten(world.ledger().index, 0)),
            );
            let sims = world.ledger().simulations.values().filter(|sim| sim.has_unarchived());
            for sim in Vec::from_iter(sims.cloned()) {
                steps.push(world.next_archive_step(&sim));
            }
            for step in steps {
                if world.clients.active && world.one_in(4) {
                    let (delay, step) = (world.between(5..10_240), step.clone());
                    world.after(delay, |world| world.send_archive_step(step));
                }
                world.send_archive_step(step);
            }
            world.continue_archiving();
        });
    }

    fn next_archive_step(&mut self, simulation: &Simulation) -> ArchiveStep {
        let (sim, watermark) = (simulation.id, simulation.watermark.as_ref().expect("it lags"));
        let Some(stretch) = &watermark.pending else {
            return ArchiveStep::Begin { sim, number: watermark.lineage.stretches };
        };
        let begun_at = stretch.begun_at;
        match self.pick(stretch.parts.remaining.iter().copied()) {
            Some(part) => ArchiveStep::PartWritten { sim, begun_at, part },
            None => {
                self.oracle.archive.note_manifest(simulation, stretch);
                ArchiveStep::Finish { sim, begun_at }
            }
        }
    }

    fn send_archive_step(&mut self, step: ArchiveStep) {
        let host = self.pick(self.holders()).expect("some host is left");
        self.call_and_forget(host, Request::Archive(ArchiveRequest::Log(step)), REQUEST_TIMEOUT);
    }
}
