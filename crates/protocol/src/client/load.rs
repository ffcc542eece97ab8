//! Takes in a piece of an initial state.

use bytes::Bytes;
use stratus_grid::{Cells, Digest};

use super::upload::upload;
use super::{log, look};
use crate::context::Cx;
use crate::ledger::{Command, Outcome, Summary};
use crate::shelf::History;
use crate::{Error, Ledger, Name, Response, SimId};

pub(super) async fn load(cx: &Cx, sim: SimId, piece: usize, bytes: Bytes) -> Outcome {
    let _room = cx.intake.admit(cx, bytes.len())?;
    let find = |ledger: &Ledger| {
        let sim = ledger.simulation(sim)?;
        if sim.committed.is_some() {
            return Ok(None);
        }
        ledger.check_durability()?;
        let pieces = &ledger.checkpoints[&sim.base].plan().assignments;
        let unknown = || Error::Invalid(format!("the initial state has {} pieces", pieces.len()));
        let id = sim.base.block(pieces.get(piece).ok_or_else(unknown)?.block);
        Ok(Some((sim.definition.clone(), id, piece as f64 / pieces.len() as f64)))
    };
    let Some((definition, id, place)) = look(cx, find).await? else { return Ok(Response::Done) };
    let region = definition.grid.region(id.block);
    let size = region.volume() * definition.model.state.bytes();
    if bytes.len() != size {
        return Err(Error::Invalid(format!(
            "piece {piece} takes {size} bytes, not {}",
            bytes.len()
        )));
    }
    let (label, payload) = cx
        .urgently(move || {
            let cells = Cells::new(region, bytes);
            let summary =
                Summary { digest: Digest::of(&definition.grid, &cells), ..<_>::default() };
            History::default().encode(&cells, &definition.model.state, summary)
        })
        .await;
    log(cx, Command::Declare { sim, piece, digest: label.summary.digest }).await?;
    // Once loading is over, declarations are no longer compared, and these cells may be others.
    if cx.ledger().simulation(sim)?.committed.is_some() {
        return Ok(Response::Done);
    }
    let witnesses = upload(cx, Name::Block(id), label, payload, place).await?;
    log(cx, Command::Load { sim, piece, witnesses }).await
}
