//! What things cost on the median machine.

use serde::{Deserialize, Serialize};
use stratus_grid::{Grid, Region, Work};
use stratus_protocol::inspect::Contents;

use crate::storm::{CELL_BYTES, HALO_CELLS, TOTAL_BYTES};

/// The cost model. Journal 140 says where each figure comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    /// Triggering one observation, and combining its transitions.
    pub trigger_ns: f64,
    /// Aggregating, digesting and coding one cell.
    pub cell_ns: f64,
    /// Decoding one cell of one iteration.
    pub decode_ns: f64,
    /// Sorting one observation.
    pub sort_ns: f64,
    /// Indexing or copying one observation.
    pub scan_ns: f64,
    /// Searching a parcel for one region.
    pub search_ns: f64,
    /// Making a plan, for each node.
    pub plan_ns: f64,
    /// The share of a job's time that follows the speed of the machine's memory.
    pub job_memory_share: f64,

    /// A cell in a record that is coded against 0, 1, 2, 3 or more iterations.
    pub record_bytes: [f64; 5],
    /// A cell in a halo.
    pub halo_bytes: f64,
    /// Processor time at each end, to code or decode it.
    pub halo_ns: f64,

    /// Processor time at each end, for one message.
    pub message_ns: f64,
    /// Processor time at each end, for one byte: TLS, TCP and the VM's tunnel.
    pub traffic_ns: f64,
    /// The same for a byte of reports or of the log, which also has to be encoded or applied.
    pub control_ns: f64,
    /// Processor time for a byte that is written or read.
    pub disk_ns: f64,
    /// Processor time for a client to prepare a byte of a batch.
    pub client_ns: f64,
    /// The share of the time for traffic and disks that follows the speed of the machine's memory.
    pub traffic_memory_share: f64,

    /// A link's bandwidth, in each direction.
    pub link_bytes_per_s: f64,
    /// A message's time between machines.
    pub latency_s: f64,
    /// Connecting to a machine that has not been asked anything for 30 s. They take turns.
    pub connect_s: f64,
    /// A disk's bandwidth.
    pub disk_bytes_per_s: f64,
    /// The time of a flush, beyond that of its bytes.
    pub flush_s: f64,
}

impl Costs {
    /// Commit 0d2d0f4, on one-core AMD EPYC VMs.
    pub const MEASURED: Costs = Costs {
        trigger_ns: 170.0,
        cell_ns: 24.5,
        decode_ns: 6.0,
        sort_ns: 200.0,
        scan_ns: 20.0,
        search_ns: 15e3,
        plan_ns: 0.8e6,
        job_memory_share: 0.5,
        record_bytes: [16.0, 6.0, 3.0, 2.0, 2.0],
        halo_bytes: 16.0,
        halo_ns: 0.0,
        message_ns: 100e3,
        traffic_ns: 6.5,
        control_ns: 12.0,
        disk_ns: 1.0,
        client_ns: 4.0,
        traffic_memory_share: 0.75,
        link_bytes_per_s: 75e6,
        latency_s: 0.5e-3,
        connect_s: 30e-3,
        disk_bytes_per_s: 300e6,
        flush_s: 2e-3,
    };

    /// The present kernel and codec. Their times are those above, scaled by what a Xeon gained.
    pub const PRESENT: Costs = Costs {
        trigger_ns: 114.0,
        cell_ns: 19.6,
        decode_ns: 8.4,
        record_bytes: [11.4, 8.7, 4.7, 1.9, 1.25],
        halo_bytes: 2.2,
        halo_ns: 8.0,
        client_ns: 2.0,
        ..Costs::MEASURED
    };

    /// The processor seconds for the work that this thread has counted since the last call.
    pub(super) fn take_work_s(&self, observations_per_row: f64) -> f64 {
        let prices_ns = [
            (Work::TriggeredRow, self.trigger_ns * observations_per_row),
            (Work::SteppedCell, self.cell_ns),
            (Work::DecodedCell, self.decode_ns),
            (Work::SortedRow, self.sort_ns * observations_per_row),
            (Work::ScannedRow, self.scan_ns * observations_per_row),
            (Work::ParcelSearch, self.search_ns),
            (Work::PlannedNode, self.plan_ns),
        ];
        prices_ns.into_iter().map(|(work, ns)| work.take() as f64 * ns).sum::<f64>() / 1e9
    }

    /// The processor time at each end of a message.
    pub(super) fn transfer_ns(&self, flow: Flow, bytes: f64) -> f64 {
        let byte_ns = match flow {
            Flow::Control => self.control_ns,
            Flow::Halo => self.traffic_ns + self.halo_ns / self.halo_bytes,
            _ => self.traffic_ns,
        };
        self.message_ns + bytes * byte_ns
    }

    /// The size that the cells of a message or a record would have, and what they are for.
    pub(super) fn cell_bytes(&self, grid: &Grid, contents: &Contents) -> Option<(Flow, f64)> {
        let cells = |boxes: &[Region]| boxes.iter().map(Region::volume).sum::<usize>() as f64;
        let is_thin = |it: &Region| it.extent().into_iter().any(|side| side <= HALO_CELLS);
        Some(match contents {
            Contents::NoCells => return None,
            Contents::Boxes(boxes) if boxes.iter().all(is_thin) => {
                (Flow::Halo, cells(boxes) * self.halo_bytes)
            }
            Contents::Boxes(boxes) => (Flow::Migrated, cells(boxes) * CELL_BYTES as f64),
            &Contents::Record(block, history) => {
                let bytes = self.record_bytes[usize::from(history).min(4)];
                (Flow::Copy, cells(&[grid.region(block)]) * bytes)
            }
            &Contents::Totals(block) => (Flow::Halo, cells(&[grid.region(block)]) * TOTAL_BYTES),
        })
    }
}

/// What bytes are moved for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Flow {
    Control,
    Copy,
    Flushed,
    Halo,
    Input,
    /// Between nodes, for a step that has moved or for a reader.
    Migrated,
    Observation,
    Read,
}
