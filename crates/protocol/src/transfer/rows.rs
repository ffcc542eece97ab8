//! Requests the rows of parcels, or slices of them, from their holders.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;

use super::row_coding::{decode_rows, is_over_link};
use crate::ledger::{Holders, ParcelRef};
use crate::message::{Area, DataRequest, PeerResponse};
use crate::peers::{Peers, call, fetch_one};
use crate::storage::SLICE_BYTES;
use crate::{Ledger, Name, NodeId, ParcelId, SimId};

/// Puts last the holders that lack the memory for a parcel, and so read it for each request.
pub(crate) fn roomy_first(ledger: &Ledger, parcel: ParcelId, mut holders: Holders) -> Holders {
    if ledger.oversized_bytes(Name::Parcel(parcel)).is_some() {
        holders.sort_by_key(|&node| !ledger.has_memory_for(node, Name::Parcel(parcel)));
    }
    holders
}

/// Fetches the slice `range` of a parcel that is too large for some member's memory.
pub(crate) async fn fetch_slice(
    cx: &Rc<Peers>,
    sources: impl Fn(&Ledger) -> Holders,
    name: Name,
    range: Range<u64>,
) -> Bytes {
    let accept = |answer, slice: Bytes| {
        let is_whole = slice.len() as u64 == range.end - range.start;
        (matches!(answer, PeerResponse::Slice) && is_whole).then_some(slice)
    };
    fetch_one(cx, sources, || DataRequest::Slice(name, range.start), accept).await
}

/// The rows that reach each of `areas`, from the batches in `parcels`. One area may have all the rows of
/// a parcel that is too large for the source, so it is then requested in parts. They are not joined,
/// since a run's claim has no room for one more copy.
pub(crate) async fn request_rows(
    cx: &Rc<Peers>,
    source: NodeId,
    sim: SimId,
    parcels: &[ParcelRef],
    areas: &[Area],
) -> Option<Vec<Vec<Bytes>>> {
    let names = parcels.iter().map(|it| Name::Parcel(it.parcel));
    let too_large = names.filter(|&name| !cx.ledger().has_memory_for(source, name));
    let bytes: u64 = too_large.filter_map(|name| cx.ledger().oversized_bytes(name)).sum();
    if bytes == 0 {
        let rows = request_areas(cx, source, sim, parcels, areas).await?;
        return Some(rows.into_iter().map(|whole| vec![whole]).collect());
    }
    let count = bytes.div_ceil(2 * SLICE_BYTES) as u32;
    let divide = |&Area { block, share }: &Area| {
        share.divided(count).map(move |share| Area { block, share })
    };
    let parts = Vec::from_iter(areas.iter().flat_map(divide));
    let rows = request_areas(cx, source, sim, parcels, &parts).await?;
    Some(by_area(&rows, count))
}

/// Groups the parts of some areas, which have `count` each.
fn by_area(parts: &[Bytes], count: u32) -> Vec<Vec<Bytes>> {
    parts.chunks(count as usize).map(<[Bytes]>::to_vec).collect()
}

/// A response may cover only the first few areas, so this can take several.
async fn request_areas(
    cx: &Rc<Peers>,
    source: NodeId,
    sim: SimId,
    parcels: &[ParcelRef],
    areas: &[Area],
) -> Option<Vec<Bytes>> {
    let mut rows = Vec::with_capacity(areas.len());
    while rows.len() < areas.len() {
        let rest = &areas[rows.len()..];
        let (parcels, may_code) = (parcels.into(), is_over_link(cx, source));
        let want = DataRequest::Rows { sim, parcels, areas: rest.into(), may_code };
        let (sizes, mut body) = match call(cx, source, want, Bytes::new()).await? {
            (PeerResponse::Rows(sizes), body) => (sizes, body),
            (PeerResponse::CodedRows(sizes, coding), body) => {
                (sizes, decode_rows(cx, body, coding).await?)
            }
            _ => return None,
        };
        let is_sound = (1..=rest.len()).contains(&sizes.len());
        (is_sound && sizes.iter().sum::<usize>() == body.len()).then_some(())?;
        rows.extend(sizes.into_iter().map(|size| body.split_to(size)));
    }
    Some(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_an_area_are_not_copied() {
        let parts = Vec::from_iter((0..6).map(|part| Bytes::from(vec![part; 10])));
        let places = |parts: &[Bytes]| Vec::from_iter(parts.iter().map(|part| part.as_ptr()));
        let areas = Vec::from_iter(by_area(&parts, 3).iter().map(|area| places(area)));
        assert_eq!(areas, [places(&parts[..3]), places(&parts[3..])]);
    }
}
