//! Measures the traffic on the machine's link, which clients and other programs use too.
//!
//! A delay on a link that carries much is not a fault of the link.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use tokio::time::Instant;

const PERIOD: Duration = Duration::from_millis(100);

/// The total bytes in each direction, by the name of the interface.
type Totals = BTreeMap<String, [u64; 2]>;

pub(crate) struct Interfaces {
    /// A node on loopback shares no link, so only its own connections count.
    is_loopback: bool,
    totals: Totals,
    next_look: Instant,
}

impl Interfaces {
    pub fn new(is_loopback: bool) -> Self {
        Self { is_loopback, totals: Totals::new(), next_look: Instant::now() }
    }

    /// The most bytes that an interface has carried in one direction since the last reading, if a
    /// reading is due. `own` gives the totals of the node's connections.
    pub fn look(&mut self, own: impl FnOnce() -> [u64; 2], now: Instant) -> Option<u64> {
        (now >= self.next_look).then(|| {
            self.next_look = now + PERIOD;
            let table = (!self.is_loopback).then(|| fs::read_to_string("/proc/net/dev").ok());
            let mut totals = parse(&table.flatten().unwrap_or_default());
            totals.insert("lo".into(), own());
            self.growth(totals)
        })
    }

    fn growth(&mut self, totals: Totals) -> u64 {
        let earlier = std::mem::replace(&mut self.totals, totals);
        let pairs = earlier.iter().filter_map(|(name, old)| Some((old, self.totals.get(name)?)));
        let growths = pairs.flat_map(|(old, new)| [0, 1].map(|at| new[at].saturating_sub(old[at])));
        growths.max().unwrap_or(0)
    }
}

fn parse(table: &str) -> Totals {
    let row = |line: &str| {
        let (name, counters) = line.rsplit_once(':')?;
        let column = |index| counters.split_whitespace().nth(index)?.parse().ok();
        Some((name.trim().to_owned(), [column(0)?, column(8)?]))
    };
    table.lines().filter_map(row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_direction_counts_once_although_a_bond_repeats_it() {
        let table = |sent| {
            let row = format!("100 1 0 0 0 0 0 0 {sent} 2 0 0 0 0 0 0");
            parse(&format!(" face |bytes packets\n  eth0: {row}\n bond0:{row}\n"))
        };
        let mut interfaces = Interfaces::new(false);
        assert_eq!([500, 800, 0].map(|sent| interfaces.growth(table(sent))), [0, 300, 0]);
    }
}
