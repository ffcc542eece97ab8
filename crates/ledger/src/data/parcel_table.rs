//! Encodes the ledger's parcels with each serial number as a difference from the one before.
//!
//! Serial numbers grow with a node's age, and larger numbers take more bytes. Their differences do
//! not grow. Format 6 has the numbers themselves.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serializer};

use crate::{Format, Parcel, ParcelId};

type Parcels = BTreeMap<ParcelId, Parcel>;

/// The serial number to which that of `id` is relative, if `last` is the parcel before it.
fn base(last: Option<ParcelId>, id: ParcelId) -> u64 {
    let last = last.filter(|last| last.origin == id.origin && Format::in_use() >= Format::V7);
    last.map_or(0, |last| last.serial)
}

pub(crate) fn serialize<S: Serializer>(parcels: &Parcels, to: S) -> Result<S::Ok, S::Error> {
    let mut last = None;
    to.collect_seq(parcels.iter().map(|(&id, parcel)| {
        (ParcelId { serial: id.serial - base(last.replace(id), id), ..id }, parcel)
    }))
}

pub(crate) fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Parcels, D::Error> {
    let mut last = None;
    let restore = |(id, parcel): (ParcelId, Parcel)| {
        let id = ParcelId { serial: id.serial.wrapping_add(base(last, id)), ..id };
        last = Some(id);
        (id, parcel)
    };
    Ok(Vec::deserialize(from)?.into_iter().map(restore).collect())
}
