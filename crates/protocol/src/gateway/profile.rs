//! Adds up what a simulation's steps have cost on every node.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use stratus_kernel::Profile;

use super::settings::{PROFILE_TIMEOUT, PROFILES_AT_ONCE};
use super::{Gateway, lookup_or_sync};
use crate::message::{DataRequest, PeerResponse};
use crate::peers::call;
use crate::request::{ClientResult, SimulationProfile};
use crate::transfer::read_file;
use crate::{Ledger, Response, SimId};

pub(super) async fn gather(cx: &Rc<Gateway>, sim: SimId) -> ClientResult {
    let find =
        |ledger: &Ledger| ledger.simulation(sim).map(|it| (it.module_file, it.definition.clone()));
    let (file, definition) = lookup_or_sync(cx, find).await?;
    // The times are of use without the functions' names and lines.
    let file = cx.rt.timeout(PROFILE_TIMEOUT, read_file(&cx.transfer, file)).await.flatten();
    let model = file.and_then(|file| definition.model_with(&file));
    let functions = model.map(|it| it.source.functions).unwrap_or_default();

    let nodes =
        Vec::from_iter(cx.ledger().members.holders().filter(|it| it.is_alive()).map(|it| it.id));
    let ask = async |node| {
        let asking = call(&cx.peers, node, DataRequest::Profile(sim), Bytes::new());
        match cx.rt.timeout(PROFILE_TIMEOUT, asking).await?? {
            (PeerResponse::Profile(profile), _) => Some(*profile),
            _ => None,
        }
    };
    let mut answers =
        std::pin::pin!(stream::iter(nodes).map(ask).buffer_unordered(PROFILES_AT_ONCE));
    let mut all = SimulationProfile { sum: Profile::default(), functions, silent_nodes: 0 };
    while let Some(answer) = answers.next().await {
        match answer {
            Some(profile) => all.sum.add(profile, 1.0),
            None => all.silent_nodes += 1,
        }
    }
    all.sum.stages.resize(
        definition.model.stages.as_ref().map_or(0, |it| it.modules().count()),
        <_>::default(),
    );
    Ok(Response::Profile(Box::new(all)))
}
