//! Reads a window of the newest commit with no lease, and so with no entry of the log.
//!
//! A lease only keeps a commit from being dropped. It is the commit's name that makes a read whole:
//! each holder gives the cells of that iteration, or says that it lacks them. So a read that comes too
//! late just fails, and begins again with the next commit (journal 9500).

use std::rc::Rc;

use stratus_grid::{Region, Span};

use super::read::{assemble, checked_cell_bytes, stored};
use super::settings::{UNLEASED_ATTEMPTS, UNLEASED_TIMEOUT};
use super::{Gateway, catch_up};
use crate::request::ClientResult;
use crate::transfer::{Gather, Purpose};
use crate::{Error, Requester, Response, SimId};

pub(super) async fn read(
    cx: &Rc<Gateway>,
    requester: &Requester,
    sim: SimId,
    region: Region,
    field: Option<Span>,
) -> ClientResult {
    for _ in 0..UNLEASED_ATTEMPTS {
        catch_up(cx).await?;
        let attempt = attempt(cx, requester, sim, region, field);
        match cx.rt.timeout(UNLEASED_TIMEOUT, attempt).await.transpose()? {
            Some(Some(window)) => return Ok(window),
            Some(None) => {}
            None => break,
        }
    }
    Ok(Response::Done)
}

/// Asks one holder of each block, once. The commit may be superseded meanwhile, since cells that are
/// on their way are still that commit's.
async fn attempt(
    cx: &Rc<Gateway>,
    requester: &Requester,
    sim: SimId,
    region: Region,
    field: Option<Span>,
) -> Result<Option<Response>, Error> {
    let (definition, iteration, digest, found) = {
        let ledger = cx.ledger();
        if ledger.is_revoked(requester.token) {
            return Err(Error::Revoked);
        }
        let simulation = ledger.simulation(sim)?;
        let iteration = simulation.committed.unwrap_or(0);
        ledger.check_kept(simulation, iteration)?;
        let digest = simulation.history[&iteration].summary.digest;
        (simulation.definition.clone(), iteration, digest, stored(&ledger, sim, iteration, region))
    };
    let cell_bytes = checked_cell_bytes(&definition, region, field)?;
    let Some((state, plan)) = found else { return Ok(None) };
    let _admission = cx.admit(region.volume() * cell_bytes, None)?;
    let mut gather = Gather::new(&cx.transfer, &definition, (state, &plan), Purpose::Read(field));
    let blocks = gather.add(&[region], None);
    if gather.run_once().await.is_none() {
        return Ok(None);
    }
    let cells = assemble(cx, region, cell_bytes, gather.take_parts(&blocks).await).await;
    Ok(Some(Response::Window { iteration, digest, cells: cells.into() }))
}
