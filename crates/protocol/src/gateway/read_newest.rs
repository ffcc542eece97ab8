//! Reads a window of the newest commit with no lease, and so with no entry of the log.
//!
//! A lease only keeps a commit from being dropped. It is the commit's name that makes a read whole:
//! each holder gives the cells of that iteration, or says that it lacks them. So a read that comes too
//! late just fails, and begins again with the next commit (journal 9500).
//!
//! During a run, a slow read would come too late every time. So it takes a lease (journal 10501).

use std::collections::BTreeSet;
use std::rc::Rc;

use stratus_grid::{Region, Span};

use super::read::{assemble, checked_cell_bytes, stored};
use super::settings::{
    MAX_UNLEASED_NODES, UNLEASED_ATTEMPTS, UNLEASED_RETRY_TIME, UNLEASED_TIMEOUT,
};
use super::{Gateway, catch_up};
use crate::request::ClientResult;
use crate::transfer::{Gather, Purpose};
use crate::{Error, Ledger, Requester, Response, SimId};

pub(super) async fn read(
    cx: &Rc<Gateway>,
    requester: &Requester,
    sim: SimId,
    region: Region,
    field: Option<Span>,
) -> ClientResult {
    let (began, node_count) = (cx.rt.now(), node_count(&cx.ledger(), sim, region));
    for _ in 0..UNLEASED_ATTEMPTS {
        let is_slow = node_count > MAX_UNLEASED_NODES || cx.rt.now() > began + UNLEASED_RETRY_TIME;
        if is_slow && cx.ledger().head(sim).is_some_and(|(_, run)| !run.open.is_empty()) {
            break;
        }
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

/// How many nodes have computed `region` in the newest commit that `ledger` has.
fn node_count(ledger: &Ledger, sim: SimId, region: Region) -> usize {
    let Some(sim) = ledger.simulations.get(&sim) else { return 0 };
    let newest = sim.committed.and_then(|k| ledger.checkpoints.get(&sim.state(k)));
    let grid = sim.definition.grid;
    let Some(newest) = newest.filter(|_| grid.whole().encloses(&region)) else { return 0 };
    let assignments = &newest.plan().assignments;
    let blocks = grid.overlaps(assignments, |it| it.block, &region);
    BTreeSet::from_iter(blocks.iter().map(|&(at, _)| assignments[at].nodes.first())).len()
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
