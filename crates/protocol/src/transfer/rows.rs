//! Requests the rows of some parcels from one of their holders.

use std::rc::Rc;

use bytes::Bytes;

use crate::message::{Area, DataRequest, PeerResponse};
use crate::peers::{Peers, call};
use crate::{Iteration, NodeId, ParcelId, SimId};

/// The rows that reach each of `areas`, from `parcels` of the cohort `first`. A response may cover
/// only the first few areas, so this can take several.
pub(crate) async fn request_rows(
    cx: &Rc<Peers>,
    source: NodeId,
    (sim, first): (SimId, Iteration),
    parcels: &[ParcelId],
    areas: &[Area],
) -> Option<Vec<Bytes>> {
    let mut rows = Vec::with_capacity(areas.len());
    while rows.len() < areas.len() {
        let rest = &areas[rows.len()..];
        let want = DataRequest::Rows { sim, first, parcels: parcels.into(), areas: rest.into() };
        let (PeerResponse::Rows(sizes), mut body) = call(cx, source, want, Bytes::new()).await?
        else {
            return None;
        };
        let is_sound = (1..=rest.len()).contains(&sizes.len());
        (is_sound && sizes.iter().sum::<usize>() == body.len()).then_some(())?;
        rows.extend(sizes.into_iter().map(|size| body.split_to(size)));
    }
    Some(rows)
}
