//! Serves a request for a product: keeps its commits on disk, while the nodes compute it.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, try_join_all};

use super::settings::WAIT_FOR_FORWARDING;
use super::{Gateway, leases, lookup_or_sync, read, sync};
use crate::message::{ProductName, ProductOrder};
use crate::request::ClientResult;
use crate::runtime::cancel_on;
use crate::{Account, Derivation, Error, Ledger, Requester, Response, products};

pub(super) async fn derive(
    cx: &Rc<Gateway>,
    requester: &Requester,
    derivation: &Derivation,
) -> ClientResult {
    let mut work: LocalBoxFuture<'_, _> = outputs(cx, requester, derivation).boxed_local();
    for &(sim, iteration) in &derivation.commits {
        work = async move { leases::keep_during(cx, requester, (sim, &[iteration]), work).await }
            .boxed_local();
    }
    work.await.map(Response::Cells)
}

async fn outputs(
    cx: &Rc<Gateway>,
    requester: &Requester,
    derivation: &Derivation,
) -> Result<Bytes, Error> {
    let (commits, whole) = (&derivation.commits, derivation.product.grid().whole());
    let origin = cx.joined().await.node;
    loop {
        let order = lookup_or_sync(cx, |it| order(it, requester, derivation, origin)).await?;
        if let Some(outputs) = products::known_answer(&cx.products, &order.name) {
            return Ok(outputs);
        }
        let stored =
            commits.iter().map(|&(sim, k)| read::await_stored(cx, requester, sim, k, whole));
        let plans = Vec::from_iter(try_join_all(stored).await?.into_iter().map(|(_, plan)| plan));
        let lost = cx.when(|ledger| {
            commits.iter().zip(&plans).any(|(&(sim, k), plan)| {
                read::stored(ledger, sim, k, whole).is_none_or(|now| !Arc::ptr_eq(&now.1, plan))
            })
        });
        let answer = products::answer(&cx.products, &order, derivation, plans.clone());
        let watched = futures_lite::future::or(answer, watch(cx, requester, derivation));
        if let Some(outcome) = cancel_on(lost, watched).await {
            return outcome;
        }
    }
}

/// A product can take any time, since steps of a higher priority go first. So its request ends early
/// only if this node has lost the leader. Where a holder is cut off, a replay gives another source.
async fn watch<T>(cx: &Rc<Gateway>, requester: &Requester, of: &Derivation) -> Result<T, Error> {
    loop {
        cx.rt.sleep(WAIT_FOR_FORWARDING).await;
        sync(cx).await?;
        for &(sim, iteration) in &of.commits {
            if read::is_cut_off(&cx.ledger(), sim, iteration, of.product.grid().whole()) {
                read::ask_for_replay(cx, requester, sim, iteration).await.ok();
            }
        }
    }
}

/// Only a simulation's owner and exempt users compute on its account.
fn order(
    ledger: &Ledger,
    requester: &Requester,
    Derivation { hash, commits, .. }: &Derivation,
    origin: crate::NodeId,
) -> Result<ProductOrder, Error> {
    let name = |&(sim, iteration): &(_, _)| {
        let simulation = ledger.simulation(sim)?;
        ledger.check_kept(simulation, iteration)?;
        Ok((simulation.state(iteration), simulation.history[&iteration].summary.digest))
    };
    let name = ProductName {
        recipe: *hash,
        times_overruled: ledger.times_overruled,
        commits: commits.iter().map(name).collect::<Result<_, Error>>()?,
    };
    let (sim, _) = commits[0];
    let definition = &ledger.simulation(sim)?.definition;
    let user = Account::user(requester.user.as_ref().unwrap_or(&definition.owner));
    Ok(ProductOrder { name, origin, sim, user, rank: requester.priority_of_reading(definition) })
}
