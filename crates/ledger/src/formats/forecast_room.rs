//! How entries of format 10 kept ordinary users' leases from taking the disk that a forecast needed.
//!
//! A lease that was granted lasted. So it was judged when it was asked for, as if no reader ever
//! released a pin and the forecasts went on as they had.

use std::collections::BTreeMap;

use crate::data::disk_space::MAX_COPIES;
use crate::data::leased_spans::LeasedSpans;
use crate::{ANCHOR_INTERVAL, Error, FOR_EVER, Format, Iteration, Ledger, Simulation};

impl Simulation {
    /// Whether it is a forecast whose commits expire.
    fn is_cycling(&self) -> bool {
        self.definition.priority > 0 && self.definition.retention != FOR_EVER
    }

    /// The spans that ordinary readers need, with a lease on one `more` commit. The lease on a
    /// retained commit that nobody has pinned is taken to lapse.
    fn readers_spans(&self, more: Option<Iteration>) -> LeasedSpans {
        let counted = self.leases.iter().filter(|&(&k, lease)| {
            lease.user.as_ref().is_some_and(|it| *it != self.definition.owner)
                && (lease.has_pinning_reader() || k < self.oldest())
        });
        self.spans_for(counted.map(|(&k, _)| k).chain(more))
    }
}

impl Ledger {
    /// Whether the leases of `user` on `sim` are not judged, since the forecast is that user's own.
    pub(super) fn is_own_forecast(&self, sim: &Simulation, user: &str) -> bool {
        self.format() >= Format::V10 && sim.is_cycling() && sim.definition.owner == user
    }

    /// Refuses `user` the lease that would leave a forecast too little room. Every retained commit must
    /// be readable, so the first span is granted, and so is any other if a refusal would gain nothing.
    pub(super) fn check_coming_spans(
        &self,
        sim: &Simulation,
        user: &str,
        iteration: Iteration,
    ) -> Result<(), Error> {
        if self.format() < Format::V10 || !sim.is_cycling() || sim.definition.owner == user {
            return Ok(());
        }
        let spans = sim.readers_spans(Some(iteration));
        if spans.ends.len() < 2 {
            return Ok(());
        }
        let before = sim.readers_spans(None);
        let more = self.bytes_of(sim, &spans).saturating_sub(self.bytes_of(sim, &before));
        let Some((leased, room)) = (more > 0).then(|| self.leased_bytes_and_room()) else {
            return Ok(());
        };
        // Like the users' pool, those who keep expired commits leave a quarter of the room.
        let has_expired = before.starts().any(|k| k < sim.oldest());
        if leased > room || leased + more <= if has_expired { room / 4 * 3 } else { room } {
            return Ok(());
        }
        let mut users = sim.leases.values().filter_map(|it| it.user.as_deref());
        Err(Error::Busy(format!(
            "readers such as {} have leases on other commits of {:?}, and more could keep the disk \
             that it needs; release some, or try again when they have lapsed, a minute after their \
             last read",
            users.find(|&it| it != sim.definition.owner).unwrap_or(user),
            sim.name
        )))
    }

    /// The disk that ordinary readers' leases will keep, and how much the forecasts leave for that.
    fn leased_bytes_and_room(&self) -> (u64, u64) {
        let (mut needed, mut leased) = (self.reserved_bytes(0), 0);
        for sim in self.simulations.values().filter(|it| it.is_cycling()) {
            let bytes = self.bytes_of(sim, &sim.readers_spans(None));
            let unreserved = sim.span_anchors() - sim.reserved_span_anchors();
            needed = needed.saturating_add(unreserved * sim.commit_bytes() * MAX_COPIES);
            needed = needed.saturating_sub(bytes.min(sim.span_bytes()));
            // An idle fork of a forecast has its priority, and may never grow.
            if bytes > 0 || sim.committed < Some(sim.until) {
                needed = needed.saturating_add(self.growth_bytes(sim));
            }
            leased += bytes;
        }
        (leased, self.enrolled_bytes().saturating_sub(needed))
    }

    /// How much more disk `sim` takes once its retention is full, if each interval between two anchors
    /// has the inputs of the busiest so far.
    fn growth_bytes(&self, sim: &Simulation) -> u64 {
        let retained = sim.definition.retention.div_ceil(ANCHOR_INTERVAL);
        let (mut peaks, mut now) = (BTreeMap::<u64, u64>::new(), 0);
        for ((first, last), bytes) in self.expiring_inputs(sim, |_, last| last > sim.oldest()) {
            let [first, last] = [first, last].map(|it| it.div_ceil(ANCHOR_INTERVAL));
            let intervals = last.saturating_sub(first) + retained + 1;
            let peak = peaks.entry(first).or_default();
            *peak = peak.saturating_add(bytes.saturating_mul(intervals));
            now += bytes;
        }
        let inputs = peaks.into_values().max().unwrap_or(0).saturating_sub(now);
        let anchors = (retained + 1).saturating_sub(sim.anchors.len() as u64);
        inputs.saturating_add(anchors.saturating_mul(sim.commit_bytes())).saturating_mul(MAX_COPIES)
    }

    /// The disk that ordinary readers' leases on forecasts will keep, if they last.
    pub(super) fn promised_span_bytes(&self) -> u64 {
        let read = self.simulations.values().filter(|it| it.is_cycling() && !it.leases.is_empty());
        read.map(|it| self.bytes_of(it, &it.readers_spans(None))).sum()
    }
}
