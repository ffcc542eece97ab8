//! Parcels as they were logged before format 9. A batch could name *rivals*: batches that might
//! have the same rows under other ids. It was left out if the simulation had one.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{
    Booking, CommandResult, Ledger, Manifest, NewBatch, NodeIncarnation, ParcelId, SimId,
    Simulation,
};

/// What a [`Manifest`] was.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldManifest {
    sim: SimId,
    parcel: ParcelId,
    batches: Vec<OldBatch>,
    checked_below: u64,
    acked_by: Vec<NodeIncarnation>,
    sender: Option<IpAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct OldBatch {
    id: String,
    rows: u32,
    fingerprint: u64,
    is_resent: bool,
    #[serde(with = "crate::since_format_7")]
    rivals: Option<Rivals>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Rivals {
    Id(String),
    Prefix { prefix: String, from_sequence: u64 },
}

impl Rivals {
    /// Whether one is among the unsealed batches of `sim`, or among those that it has `taken` since.
    fn are_among(&self, sim: &Simulation, taken: &[String]) -> bool {
        match self {
            Rivals::Id(id) => sim.recent_batches.contains_key(id) || taken.contains(id),
            Rivals::Prefix { prefix, from_sequence } => (sim.recent_batches)
                .range(prefix.clone()..)
                .map_while(|(id, ack)| id.starts_with(prefix).then_some((id, ack.sequence)))
                .chain(taken.iter().zip(sim.next_sequence..))
                .any(|(id, sequence)| id.starts_with(prefix) && sequence >= *from_sequence),
        }
    }
}

impl Ledger {
    /// Records an old parcel, in which a batch that has a rival counts as resent.
    pub(crate) fn record_old(&mut self, old: OldManifest) -> CommandResult {
        let OldManifest { sim, parcel, checked_below, acked_by, sender, .. } = old;
        let (simulation, mut taken, mut batches) = (self.simulation(sim)?, Vec::new(), Vec::new());
        for OldBatch { id, rows, fingerprint, is_resent, rivals } in old.batches {
            let mut rivals = rivals.into_iter().chain([Rivals::Id(id.clone())]);
            let is_resent = is_resent || rivals.any(|it| it.are_among(simulation, &taken));
            taken.extend((!is_resent).then(|| id.clone()));
            batches.push(NewBatch {
                id,
                rows,
                dropped: 0,
                fingerprint,
                is_resent,
                aliases: Vec::new(),
                source: 0,
                key: 0,
            });
        }
        let booking = Booking::default();
        self.record(Manifest { sim, parcel, batches, booking, checked_below, acked_by, sender })
    }
}
