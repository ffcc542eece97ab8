//! Clients that assign fields: in pieces, in parts, twice, or after an attempt with other values.

use std::cell::Cell;
use std::rc::Rc;

use stratus_grid::{Block, Cells, Digest, Grid};
use stratus_protocol::ledger::{Ack, Confirmation, DraftId, Fields, Simulation};
use stratus_protocol::{Error, Iteration, Request, Response, SimId};

use crate::World;

/// An assignment as its client has it.
#[derive(Clone)]
pub struct Assigned {
    /// The assignment's id.
    pub id: String,
    grid: Grid,
    pub(crate) fields: Fields,
    /// The assigned fields of every cell.
    pub(crate) values: Cells,
    /// The pieces.
    pub blocks: Vec<Block>,
    /// The iteration that is booked.
    pub at: Option<Iteration>,
}

impl Assigned {
    pub(crate) fn piece(&self, block: Block) -> Cells {
        let whole = std::slice::from_ref(&self.values);
        Cells::assemble(self.grid.region(block), self.fields.bytes(), whole)
    }

    fn draft(&self, sim: SimId) -> DraftId {
        DraftId { sim, id: self.id.clone(), fields: self.fields.clone(), source: 0 }
    }

    /// The request that stores one piece.
    pub fn store(&self, sim: SimId, block: Block) -> Request {
        Request::StorePiece { to: self.draft(sim), block, cells: self.piece(block).into() }
    }

    /// The request that stores one piece with other values, as an abandoned attempt would.
    pub fn store_other(&self, sim: SimId, block: Block) -> Request {
        let cells = self.piece(block).bytes().iter().map(|byte| byte ^ 1).collect();
        Request::StorePiece { to: self.draft(sim), block, cells }
    }

    /// The request that drops the pieces.
    pub fn discard(&self, sim: SimId) -> Request {
        Request::DiscardDraft { sim, id: self.id.clone(), if_unconfirmed: false }
    }

    /// The request that confirms consecutive pieces.
    pub fn confirm(&self, sim: SimId, blocks: &[Block]) -> Request {
        let digest = blocks.iter().map(|&it| Digest::of(&self.grid, &self.piece(it))).sum();
        let blocks = blocks[0]..=blocks[blocks.len() - 1];
        Request::ConfirmPieces {
            of: self.draft(sim),
            sent: Confirmation { blocks, digest, at: self.at, room_until: None },
        }
    }
}

impl World {
    pub(crate) fn random_fields(&mut self, sim: &Simulation) -> Fields {
        let state = &sim.definition.model.state;
        let spans = state.offsets().map(|(field, start)| start..start + field.dtype.bytes());
        let surely = self.rng.usize(..state.0.len());
        let chosen = spans.enumerate().filter(|&(index, _)| index == surely || self.rng.bool());
        Fields(chosen.map(|(_, span)| span).collect())
    }

    /// New values for some fields of a simulation, in about this many `pieces`.
    pub fn new_assignment(
        &mut self,
        sim: &Simulation,
        pieces: usize,
        at: Option<Iteration>,
    ) -> Assigned {
        let (grid, fields) = (sim.definition.grid, self.random_fields(sim));
        let whole = grid.whole();
        let bytes = Vec::from_iter((0..whole.volume() * fields.bytes()).map(|_| self.rng.u8(..)));
        let (values, blocks) =
            (Cells::new(whole, bytes), grid.tiles(whole.volume().div_ceil(pieces)));
        let assigned =
            Assigned { id: self.new_name("assignment"), grid, fields, values, blocks, at };
        self.oracle.assignments.insert(assigned.id.clone(), assigned.clone());
        assigned
    }

    /// Sends an assignment, and waits for its acknowledgment.
    pub fn assign(&mut self, sim: SimId, assigned: &Assigned) -> Result<Ack, Error> {
        for &block in &assigned.blocks {
            self.call(assigned.store(sim, block))?;
        }
        match self.call(assigned.confirm(sim, &assigned.blocks))? {
            Response::Ack(ack) => Ok(ack),
            other => unreachable!("the checker has refused {other:?}"),
        }
    }

    /// Starts one or two clients that send an assignment between them. Returns a request that may
    /// disturb them.
    pub(crate) fn start_assigning(&mut self, sim: SimId, assigned: Assigned) -> Request {
        let (assigned, count) = (Rc::new(assigned.clone()), assigned.blocks.len());
        let share = if self.one_in(3) { count.div_ceil(2) } else { count };
        for blocks in assigned.blocks.chunks(share) {
            let (left, confirm) = (Rc::new(Cell::new(blocks.len())), assigned.confirm(sim, blocks));
            for &block in blocks {
                let (left, confirm) = (left.clone(), confirm.clone());
                let stored = move |world: &mut World, _| {
                    if left.replace(left.get() - 1) == 1 {
                        world.persist(confirm, 4, Box::new(|_, _| {}));
                    }
                };
                self.persist(assigned.store(sim, block), 4, Box::new(stored));
            }
        }
        match self.rng.u32(..8) {
            0 => assigned.discard(sim),
            1 | 2 => assigned.store_other(sim, assigned.blocks[self.rng.usize(..count)]),
            _ => Request::Sync,
        }
    }
}
