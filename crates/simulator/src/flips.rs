//! Bits that flip in a node's memory: in cached cells, in halos and in rows.
//!
//! A step's kernel flips one in its own inputs, which are the node's cached values themselves. The
//! checkers compare every commit with the reference, so they allow no consequence.

use stratus_grid::Cells;
use stratus_kernel::Input;
use stratus_protocol::{Iteration, SimId, working_for};

use crate::World;
use crate::ids::HostId;

/// The input of a step in which a bit flips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flipped {
    /// A cell that the step computes anew.
    OwnCell,
    /// A cell of another block, whether it was received or is cached here.
    HaloCell,
    /// An observation's value.
    Row,
}

/// A bit that is to flip in the next step of this iteration that has such an input.
pub(crate) struct Flip {
    at: (SimId, Iteration),
    what: Flipped,
}

impl Flip {
    /// Flips the bit, if the step is the one. Its `halo` is what it reads beyond its region.
    pub fn strike(&self, input: &Input<'_>, halo: [u32; 3]) -> Option<()> {
        (working_for().zip(Some(input.iteration)) == Some(self.at)).then_some(())?;
        let byte = match self.what {
            Flipped::Row => input.observations.iter().find_map(|it| it.rows().next()?.last())?,
            Flipped::OwnCell => input.state.iter().find_map(|it| byte_in(it, input.region))?,
            Flipped::HaloCell => {
                let read = input.grid.surroundings(&input.region, halo);
                let mut halos = read.iter().flat_map(|it| it.uncovered_by([input.region]));
                halos.find_map(|part| input.state.iter().find_map(|it| byte_in(it, part)))?
            }
        };
        // SAFETY: the byte is on the heap, and no other thread has this world. Only hardware can
        // change a shared value, so no safe code could stand in for it.
        unsafe { std::ptr::from_ref(byte).cast_mut().write_volatile(byte ^ 1) };
        Some(())
    }
}

fn byte_in(cells: &Cells, part: stratus_grid::Region) -> Option<&u8> {
    cells.runs(part.intersect(&cells.region())?).next()?.1.first()
}

impl World {
    /// Flips a bit in an input of the next step that `host` takes towards `iteration` of `sim`.
    pub fn flip_in_memory(&mut self, host: HostId, at: (SimId, Iteration), what: Flipped) {
        if let Some(process) = &self[host].process {
            *process.processor.gauge.flip.lock().expect("unpoisoned") = Some(Flip { at, what });
        }
    }

    /// A phase of a random run: bits flip on some nodes, as an idle simulation goes on.
    pub(crate) fn run_with_flipped_bits(&mut self) -> Option<()> {
        std::mem::take(&mut self.oracle.wrong_bits.is_flip_due).then_some(())?;
        let idle = self.ledger().simulations.values().filter(|it| it.committed == Some(it.until));
        let idle = Vec::from_iter(idle.map(|it| (it.id, it.until + 1)));
        let (sim, next) = self.pick(idle)?;
        for host in self.hosts() {
            let what = self.pick([Flipped::OwnCell, Flipped::HaloCell, Flipped::Row])?;
            self.flip_in_memory(host, (sim, next), what);
        }
        drop(self.run(sim, next + 2));
        for host in self.hosts() {
            let process = self[host].process.as_ref();
            process.map(|it| it.processor.gauge.flip.lock().expect("unpoisoned").take());
        }
        Some(())
    }
}
