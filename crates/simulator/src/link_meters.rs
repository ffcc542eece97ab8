//! Shows nodes a rate for their links, so that plans get twins.
//!
//! The rate is made up, and delays no message. So plans may misjudge the links as well.

use std::time::Duration;

use stratus_protocol::{Event, TwinConfig};

use crate::World;

const READINGS_PER_S: u32 = 5;

impl World {
    /// Gives the hosts' links these rates, in turn. The first call must come before the nodes start.
    pub fn meter_links(&mut self, bytes_per_s: &[u64]) {
        if std::mem::replace(&mut self.link_bytes_per_s, bytes_per_s.to_vec()).is_empty() {
            self.every(Duration::from_secs(1) / READINGS_PER_S, World::read_link_meters);
        }
    }

    pub(crate) fn twin_config(&self) -> TwinConfig {
        match self.link_bytes_per_s.is_empty() {
            true => TwinConfig::default(),
            false => TwinConfig { test_call_bytes: 1, halo_ratio: 0.0 },
        }
    }

    fn read_link_meters(&mut self) {
        for (host, rate) in
            self.hosts().into_iter().zip(self.link_bytes_per_s.clone().iter().cycle())
        {
            if let Some(process) = self[host].process.as_ref().filter(|it| !it.paused) {
                let bytes = rate / u64::from(READINGS_PER_S);
                self.tell(process.id, Event::Carried(Duration::ZERO, [bytes; 2]));
            }
        }
    }
}
