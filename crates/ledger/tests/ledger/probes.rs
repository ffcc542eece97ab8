//! The readings of probes take a bounded part of the ledger.

use stratus_ledger::{Command, Fields, Probe};

use crate::age::Forecast;

/// A probe of so many points.
pub fn of(points: usize) -> Probe {
    Probe {
        name: "masts".into(),
        positions: vec![[0.0; 3]; points],
        fields: Fields(Vec::from_iter(std::iter::once(0..4))),
        attributes: String::new(),
    }
}

#[test]
fn a_run_waits_while_its_readings_are_not_sealed() {
    let mut forecast = Forecast::new(1);
    forecast.cluster.command(Command::AddProbe(forecast.sim, of(1 << 15).into())).unwrap();
    // This forecast never seals readings, and 32 commits have 8 MiB of them.
    forecast.cycle(1);
    assert_eq!(forecast.simulation().committed, Some(32));
}
