//! The readings of probes take a bounded part of the ledger.

use stratus_ledger::{Command, Fields, Probe};

use crate::age::Forecast;

#[test]
fn a_run_waits_while_its_readings_are_not_sealed() {
    let mut forecast = Forecast::new(1);
    let probe = Probe {
        name: "largest".into(),
        positions: vec![[0.0; 3]; 1 << 15],
        fields: Fields(Vec::from_iter(std::iter::once(0..4))),
        attributes: String::new(),
    };
    forecast.cluster.command(Command::AddProbe(forecast.sim, probe.into())).unwrap();
    // This forecast never seals readings, and 32 commits have 8 MiB of them.
    forecast.cycle(1);
    assert_eq!(forecast.simulation().committed, Some(32));
}
