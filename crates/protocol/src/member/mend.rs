//! Decodes the blocks of expired commits whose chains have lost a link on every holder.
//!
//! Each link comes from whichever node has a sound record of it, and is checked against its digest.
//! The links stay in memory. Only a block that the ledger keeps and confirms is stored, and repair
//! then copies it as any other.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use stratus_codec::MAX_PAST;
use stratus_grid::{Cells, Digest};

use super::Membership;
use super::settings::{ATTEMPTS_BEFORE_HELP, LINK_TIMEOUT, LIST_LINKS_TIMEOUT, MEND_PAUSE};
use crate::ledger::{Definition, UnderReplicated};
use crate::message::{Coding, DataRequest, PeerResponse, RecordMeta};
use crate::peers::call;
use crate::runtime::cancel_on;
use crate::storage::{self, PastStates, chain_start};
use crate::{BlockId, Name, NodeId};

/// The records of each block, and the nodes that have them, in the order in which they are tried.
type Sources = BTreeMap<BlockId, Vec<(NodeId, Coding)>>;

/// The last few iterations of a block, newest first.
type Past = [(Digest, Cells)];

pub(super) async fn mend_chains(cx: &Rc<Membership>) {
    let store = &cx.store;
    let has_loose_records = || store.catalog.borrow().has_loose_records();
    let has_unheld_blocks = || cx.ledger().unheld_leased_blocks().next().is_some();
    let (mut attempt, mut unheld_attempts) = (0, 0);
    loop {
        while !has_loose_records() && !has_unheld_blocks() {
            let seen = cx.ledger().members_changed_at;
            let damage = store.fault_detected.until(|| has_loose_records().then_some(()));
            cancel_on(cx.when(|ledger| ledger.members_changed_at != seen), damage).await;
        }
        cx.rt.sleep(MEND_PAUSE).await;
        unheld_attempts = if has_unheld_blocks() { unheld_attempts + 1 } else { 0 };
        let mut lost = store.catalog.borrow().lost_ends(&cx.ledger());
        if unheld_attempts > ATTEMPTS_BEFORE_HELP {
            lost.extend(ends_to_help_with(cx));
        }
        if lost.is_empty() || store.failed_write.get().is_some() {
            attempt = 0;
            continue;
        }
        mend_all(cx, lost, attempt).await;
        attempt += 1;
    }
}

/// The blocks with no holder whose chains fall to this node, as a repair would. The nodes that have
/// their remnants may be unable to write.
fn ends_to_help_with(cx: &Rc<Membership>) -> Vec<BlockId> {
    let (ledger, catalog) = (cx.ledger(), cx.store.catalog.borrow());
    let repairers = ledger.repairers();
    let is_mine = |id: BlockId| {
        let name = Name::Block(chain_start(id));
        repairers(&UnderReplicated { name, holders: <_>::default(), lacking: 1 }).first().copied()
            == cx.id()
    };
    let mine = |name| match name {
        Name::Block(id) if is_mine(id) && catalog.is_lost(&ledger, id) => Some(id),
        _ => None,
    };
    ledger.unheld_leased_blocks().filter_map(mine).collect()
}

async fn mend_all(cx: &Rc<Membership>, lost: BTreeSet<BlockId>, attempt: usize) {
    let last_of_each = BTreeMap::from_iter(lost.into_iter().map(|id| (chain_start(id), id)));
    let ends = Vec::from_iter(last_of_each.into_values());
    let (sources, mut has_mended) = (find_links(cx, &ends, attempt).await, false);
    for end in ends {
        has_mended |= mend(cx, end, &sources).await;
    }
    if has_mended {
        tracing::info!("blocks were decoded from the sound parts of their damaged chains");
        // The join claims them.
        cx.store.must_rejoin.set(true);
        cx.store.fault_detected.notify();
    }
}

/// Asks every node for its links, since the ledger lists none. The first attempt prefers this
/// node's. Later ones begin with the others in turn, because a node may have links with wrong cells.
async fn find_links(cx: &Rc<Membership>, ends: &[BlockId], attempt: usize) -> Sources {
    let mut nodes =
        Vec::from_iter(cx.ledger().members.iter().filter(|it| it.is_reachable()).map(|it| it.id));
    nodes.sort_by_key(|&node| Some(node) != cx.id());
    let list = async |node| {
        let asking = call(&cx.peers, node, DataRequest::Links(ends.to_vec()), Bytes::new());
        match cx.rt.timeout(LIST_LINKS_TIMEOUT, asking).await?? {
            (PeerResponse::Links(links), _) if !links.is_empty() => Some((node, links)),
            _ => None,
        }
    };
    let mut lists =
        Vec::from_iter(join_all(nodes.into_iter().map(list)).await.into_iter().flatten());
    let first = attempt % lists.len().max(1);
    lists.rotate_left(first);
    let mut sources = Sources::new();
    for (node, links) in lists {
        links.into_iter().for_each(|link| sources.entry(link.id).or_default().push((node, link)));
    }
    sources
}

/// Decodes all that it can of the chain up to `end`. Returns whether any more records count.
async fn mend(cx: &Rc<Membership>, end: BlockId, sources: &Sources) -> bool {
    let Some(definition) = cx.ledger().definition_of(end.state()) else { return false };
    let raw_bytes = definition.grid.region(end.block).volume() * definition.model.state.bytes();
    // It goes before all cones, since the lease lapses unless a reader can renew it.
    let _memory = cx.store.reserve_for_cone(i64::MIN, (raw_bytes * (MAX_PAST + 3)) as u64).await;
    let (mut past, mut has_mended) = (Vec::new(), false);
    for iteration in chain_start(end).iteration..=end.iteration {
        let id = BlockId { iteration, ..end };
        // A record that can be read again needs no more disk space.
        has_mended |= storage::restore_if_readable(&cx.store, Name::Block(id)).await;
        let links = sources.get(&id).map_or(&[][..], Vec::as_slice);
        let Some((label, cells)) = decode_any(cx, links, &past, &definition).await else {
            past.clear();
            continue;
        };
        let decoded = (label.summary.digest, cells.clone());
        // A chain ends where it did before.
        let bases = &past[..label.past_len.into()];
        has_mended |= store_if_lost(cx, id, (label, cells), bases, definition.clone()).await;
        past.insert(0, decoded);
        past.truncate(MAX_PAST);
    }
    has_mended
}

/// The label and cells of the first of `links` that can be fetched, and decodes to its digest.
async fn decode_any(
    cx: &Rc<Membership>,
    links: &[(NodeId, Coding)],
    past: &Past,
    definition: &Arc<Definition>,
) -> Option<(RecordMeta, Cells)> {
    for &(node, link) in links.iter().filter(|(_, it)| usize::from(it.past_len) <= past.len()) {
        let Some((label, payload)) = fetch_link(cx, node, link).await else { continue };
        let (digests, cells): (Vec<_>, Vec<_>) =
            past.iter().take(link.past_len.into()).cloned().unzip();
        if link.past_len > 0 && digests.into_iter().sum::<Digest>() != label.past_digest {
            continue;
        }
        let (definition, digest) = (definition.clone(), label.summary.digest);
        let decode = move || {
            let (region, schema) = (definition.grid.region(link.id.block), &definition.model.state);
            let cells = stratus_codec::decode(&payload, region, schema, &cells).ok()?;
            (Digest::of(&definition.grid, &cells) == digest).then_some(cells)
        };
        if let Some(cells) = cx.compute_urgent(decode).await {
            return Some((label, cells));
        }
    }
    None
}

async fn fetch_link(
    cx: &Rc<Membership>,
    node: NodeId,
    link: Coding,
) -> Option<(RecordMeta, Bytes)> {
    let asking = call(&cx.peers, node, DataRequest::Link(link), Bytes::new());
    let is_silent = cx.when(|ledger| ledger.members.get(node).is_none_or(|it| !it.is_reachable()));
    match cx.rt.timeout(LINK_TIMEOUT, cancel_on(is_silent, asking)).await??? {
        (PeerResponse::Copy(label), payload) if label.past_len == link.past_len => {
            Some((label, payload))
        }
        _ => None,
    }
}

/// Returns whether the block was flushed. It is a difference if the one before it is here, since the
/// disks may have no room for many whole blocks.
async fn store_if_lost(
    cx: &Rc<Membership>,
    id: BlockId,
    (label, cells): (RecordMeta, Cells),
    past: &Past,
    definition: Arc<Definition>,
) -> bool {
    let (store, name) = (&cx.store, Name::Block(id));
    let is_wanted = store.catalog.borrow().is_lost(&cx.ledger(), id)
        && label.is_verified(&cx.ledger(), name)
        && store.failed_write.get().is_none();
    if !is_wanted {
        return false;
    }
    let past = PastStates::for_mending(store, id, past);
    let encode = move || past.recode(&cells, &definition.model.state, label);
    let (label, payload) = cx.compute_urgent(encode).await;
    storage::store(store, name, label, payload) && storage::flushed(store, name).await.is_some()
}
