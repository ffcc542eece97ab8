//! Logs the requests that change something, each under its [`Call`], which the ledger applies once.

use std::rc::Rc;

use super::{Gateway, check_name, create, find_batches, fork, lookup_or_sync, read, submit, sync};
use crate::ledger::{Call, CallerId, Command, Member};
use crate::request::ClientResult;
use crate::{Error, Ledger, Request, Requester, Response};

/// Handles a request for which [`Request::is_change`] is true.
pub(super) async fn respond(
    cx: &Rc<Gateway>,
    requester: Requester,
    request: Request,
) -> ClientResult {
    let tagged = match request {
        Request::Tag { sim, iteration, .. } | Request::MoveTag { sim, iteration, .. } => {
            Some((sim, iteration))
        }
        _ => None,
    };
    let response = match requester.call {
        Some(_) => decide(cx, &requester, request).await?,
        // With no call there is no other attempt, so a refusal need not be logged. Logging it could
        // fail too: the ledger may have forgotten the call's index during a long compilation.
        None => attempt(cx, &Requester { call: Some(new_call(cx)), ..requester }, request)
            .await
            .map_err(|error| match error {
                Error::StaleCall(_) => Error::Unavailable("this node was behind; try again".into()),
                error => error,
            })?,
    };
    let tagged = match response {
        Response::Iteration(named) => tagged.map(|(sim, _)| (sim, named)),
        _ => tagged,
    };
    let tagged = tagged.filter(|&(sim, k)| !cx.ledger().is_tagged_in_archive(sim, k));
    if let Some((sim, iteration)) = tagged {
        let holder = cx.ledger().predecessor_with(sim, iteration).map_or(sim, |it| it.id);
        read::await_copies(cx, holder, iteration).await?;
    }
    Ok(response)
}

/// Creates a call for a request that came without one, because this node may propose the request
/// twice.
fn new_call(cx: &Gateway) -> Call {
    let serial = cx.calls_made.replace(cx.calls_made.get() + 1);
    let caller = CallerId(cx.config.process ^ serial.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    Call { caller, sequence: 0, after: cx.ledger().index }
}

/// Returns the call's only outcome. This node can refuse a request without proposing it, so a
/// refusal is logged too: otherwise another attempt could succeed after the client was told of a
/// failure.
async fn decide(cx: &Rc<Gateway>, call: &Requester, request: Request) -> ClientResult {
    match attempt(cx, call, request).await {
        Err(error) if !error.is_transient() => {
            submit(cx, call, Command::Refuse(error.shortened())).await
        }
        outcome => outcome,
    }
}

async fn attempt(cx: &Rc<Gateway>, call: &Requester, request: Request) -> ClientResult {
    let adds_data = |ledger: &Ledger| match &request {
        Request::Create { name, .. } => ledger.named(name).is_none(),
        other => matches!(other, Request::Fork(_) | Request::Tag { .. } | Request::MoveTag { .. }),
    };
    // One machine alone has no usable space, and a refusal for that would blame the disks.
    let check_machines = |ledger: &Ledger| match ledger.has_machines(2, Member::is_staying) {
        false if adds_data(ledger) => ledger.check_durability(),
        _ => Ok(()),
    };
    lookup_or_sync(cx, check_machines).await?;
    let command = match request {
        Request::Create { name, definition } => {
            return create::create(cx, call, name, definition, None).await;
        }
        Request::Restore { name, definition, restore } => {
            return create::create(cx, call, name, definition, Some(restore)).await;
        }
        Request::SetArchive(config) => Command::SetArchive(config),
        Request::RestoreCluster(step) => Command::RestoreCluster(step),
        Request::Fork(request) => return fork(cx, call, request).await,
        Request::SetAside { sim, ids } => {
            sync(cx).await?;
            Command::SetAside(sim, find_batches(cx, sim, &ids).await?)
        }
        Request::Resume { sim } => Command::Resume(sim),
        Request::Run { sim, until } => Command::Run { sim, until },
        Request::RunWithStop { sim, until, rule } => Command::RunWithStop { sim, until, rule },
        Request::RunAfter { sim, until, rule, after } => {
            Command::RunAfter { sim, until, rule, after }
        }
        Request::Cancel { sim } => Command::Cancel(sim),
        Request::SetRetention { sim, retention } => Command::SetRetention { sim, retention },
        Request::SetReaders { sim, readers } => Command::SetReaders { sim, readers },
        Request::Tag { sim, tag, iteration } => {
            check_name("tag", &tag)?;
            Command::Tag { sim, tag, iteration }
        }
        Request::MoveTag { sim, tag, iteration } => {
            check_name("tag", &tag)?;
            Command::MoveTag { sim, tag, iteration }
        }
        Request::AddProbe { sim, probe } => {
            check_name("probe's name", &probe.name)?;
            Command::AddProbe(sim, Box::new(probe))
        }
        Request::DiscardDraft { sim, id, if_unconfirmed: true } => Command::AbandonDraft(sim, id),
        Request::DiscardDraft { sim, id, .. } => Command::DiscardDraft(sim, id),
        Request::Untag { sim, tag } => Command::Untag { sim, tag },
        Request::Delete { sim } => Command::Delete(sim),
        Request::ClearFailure { sim } => Command::ClearFailure(sim),
        Request::Drain { node } => Command::Drain(node),
        Request::Remove { node } => Command::Remove(node),
        Request::ClearFault { node } => Command::ClearFault(node),
        Request::Grant { name, token } => Command::Grant { name, token },
        Request::Revoke { name } => Command::Revoke(name),
        Request::RevokeAgain(hashes) => Command::RevokeAgain(hashes),
        Request::SetLimits { user, changes } => Command::SetLimits(user, changes),
        _ => unreachable!("the request changes nothing"),
    };
    submit(cx, call, command).await
}
