//! Gives up the copies that the cluster no longer needs from this node.
//!
//! Damage can lie unnoticed until the next scrub, so a copy is released only after a listed holder
//! has read its own from the disk and found it sound. This node is no longer listed by then, so two
//! nodes cannot each rely on the other's copy.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures_util::{StreamExt, stream};

use super::Membership;
use super::settings::{
    MAX_CONCURRENT_CHECKS, MAX_COPIES_PER_ROUND, MAX_PASSED_OVER_ROUNDS, SURPLUS_ROUND_TIME,
};
use crate::ledger::{Balance, Command, NodeIncarnation};
use crate::message::{DataRequest, PeerResponse};
use crate::peers::{fetch_one, propose};
use crate::runtime::cancel_on;
use crate::{Ledger, Name, NodeId, Requester, storage};

async fn has_sound_copy_elsewhere(
    cx: &Rc<Membership>,
    name: Name,
    is_pointless: impl Fn(&Ledger) -> bool,
) -> bool {
    check_elsewhere(cx, name, is_pointless).await.is_some()
}

/// Waits until a listed holder that stays has found its copy of a record sound, and returns all that
/// it has read for that. A holder whose copy is damaged drops it. Returns `None` as soon as the wait
/// `is_pointless`.
pub(super) async fn check_elsewhere(
    cx: &Rc<Membership>,
    name: Name,
    is_pointless: impl Fn(&Ledger) -> bool,
) -> Option<Vec<Name>> {
    if is_pointless(&cx.ledger()) {
        return None;
    }
    let sources = |ledger: &Ledger| ledger.non_draining(&ledger.holders(name));
    let accept = |answer, _| if let PeerResponse::Sound(read) = answer { Some(read) } else { None };
    let asking = fetch_one(&cx.peers, sources, || DataRequest::Check(name), accept);
    cancel_on(cx.when(is_pointless), asking).await
}

/// Releases those of `names` that have all their copies elsewhere, and for which this node is not
/// listed. No claim of any may be on its way to the log, so only the task that makes claims may call
/// this. What is left when the round ends is found again by [`give_up_surplus`].
pub(super) async fn release_unlisted(cx: &Rc<Membership>, mut names: Vec<Name>) {
    let is_needed = |ledger: &Ledger, name| !ledger.is_surplus_on(cx.config.disk, name);
    names.retain(|&name| !is_needed(&cx.ledger(), name));
    // A chain is released from its end.
    let checks = stream::iter(names.into_iter().rev()).map(async |name| {
        (name, has_sound_copy_elsewhere(cx, name, |ledger| is_needed(ledger, name)).await)
    });
    let round = checks.buffered(MAX_CONCURRENT_CHECKS).for_each(async |(name, is_spare)| {
        if is_spare {
            storage::release_surplus(&cx.store, name);
        }
    });
    cx.rt.timeout(SURPLUS_ROUND_TIME, round).await;
}

/// Releases the parcels and pages that were recorded with three other holders, as happens when an
/// upload is hedged.
pub(super) async fn release_spare_uploads(cx: &Rc<Membership>) {
    let is_upload = |name: &Name| !matches!(name, Name::Block(_));
    let names = Vec::from_iter(cx.store.catalog.borrow().ends().filter(is_upload));
    release_unlisted(cx, names).await;
}

/// Gives up the copies beyond the third. They arise when a holder returns while its copies are being
/// replaced, a commit is computed again, or a copy moves. The ledger never lets two holders do so.
/// The values that are `arriving` are being moved here.
pub(super) async fn give_up_surplus(
    cx: &Rc<Membership>,
    me: NodeIncarnation,
    arriving: &[Name],
    passed_over: &mut BTreeMap<Name, u32>,
) {
    let arriving = BTreeSet::from_iter(arriving);
    // A file can take several rounds to arrive, and its first pages are surplus until then.
    let is_arriving =
        |name| matches!(name, Name::Page(id, _) if arriving.contains(&Name::Page(id, 0)));
    let surplus = || {
        let (ledger, catalog) = (cx.ledger(), cx.store.catalog.borrow());
        let spare = catalog.ends().filter(|&name| ledger.has_copies_without(me.node, name));
        let spare = spare.filter(|&name| !is_arriving(name));
        let spare = spare.filter(|&name| catalog.is_at_rest(&ledger, name));
        Vec::from_iter(spare.take(MAX_COPIES_PER_ROUND))
    };
    let names = choose_to_give_up(&cx.ledger(), me.node, surplus(), passed_over);
    if names.is_empty() {
        return;
    }
    propose(&cx.peers, &Requester::CLUSTER, Command::DropReplicas(me, names)).await.ok();
    // Any later claim could still arrive, and would list a record that is gone.
    if cx.store.catalog.borrow().last_claim.get() < cx.ledger().member(me.node).claims_from {
        release_unlisted(cx, surplus()).await;
    }
}

/// The fullest holder goes first. It may need its copy as the base of a chain, so the others wait
/// only for a few rounds, which `passed_over` counts.
fn choose_to_give_up(
    ledger: &Ledger,
    me: NodeId,
    mut surplus: Vec<Name>,
    passed_over: &mut BTreeMap<Name, u32>,
) -> Vec<Name> {
    let before = std::mem::take(passed_over);
    if surplus.is_empty() || ledger.member(me).draining {
        return Vec::new();
    }
    let mut balance = Balance::of(ledger);
    surplus.retain(|&name| {
        let rounds = before.get(&name).copied().unwrap_or(0);
        passed_over.insert(name, rounds + 1);
        balance.gives_up(me, name) || rounds >= MAX_PASSED_OVER_ROUNDS
    });
    surplus
}
