//! Keeps the speeds that a forecast has measured for its next cycle.
//!
//! Small experiments spend their time on messages, so speeds that are learned from them would
//! unbalance the forecast. Between cycles, experiments may only restore the speed of a node that
//! was suspected of being slow.

use std::collections::BTreeMap;

use super::settings::FORECAST_SPEEDS_TIMEOUT;
use super::speeds::SpeedEstimator;
use crate::{Ledger, NodeId, Time};

#[derive(Default)]
pub struct ForecastSpeeds {
    speeds: BTreeMap<NodeId, f64>,
    /// `None` until this leader has seen a forecast, or has read the speeds in the ledger.
    expires: Option<Time>,
}

impl ForecastSpeeds {
    /// Records the present speeds, while a forecast is running.
    pub fn note(&mut self, ledger: &Ledger, now: Time) {
        self.speeds = ledger.members.iter().map(|member| (member.id, member.speed())).collect();
        self.expires = Some(now + FORECAST_SPEEDS_TIMEOUT);
    }

    /// The changes to make, of those that `estimator` has `learned` from experiments.
    pub fn restrict(
        &mut self,
        mut learned: Vec<(NodeId, f64)>,
        estimator: &mut SpeedEstimator,
        ledger: &Ledger,
        now: Time,
    ) -> Vec<(NodeId, f64)> {
        // A new leader cannot tell how long ago the forecast ran, so it starts the timeout again.
        let expires = *self.expires.get_or_insert_with(|| {
            let kept = ledger.forecast_speeds.iter();
            self.speeds = kept.map(|&(node, percent)| (node, f64::from(percent) / 100.0)).collect();
            now + FORECAST_SPEEDS_TIMEOUT
        });
        if now >= expires {
            return learned;
        }
        for member in &ledger.members {
            if self.speeds.get(&member.id).is_some_and(|&kept| member.speed() >= kept) {
                estimator.forget(member.id);
                learned.retain(|&(node, _)| node != member.id);
            }
        }
        for (node, speed) in &mut learned {
            *speed = self.speeds.get(node).map_or(*speed, |kept| kept.min(*speed));
        }
        learned
    }
}
