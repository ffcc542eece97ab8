//! Every quick way to fold spreads and boxes is held to the careful way, one transition at a time.

use std::sync::Arc;

use proptest::prelude::*;
use stratus_grid::{Origin, Region};

use super::super::log::{Record, record_words};
use super::super::vectors::{self, Portable};
use super::{Collector, ShardWriter, Word, record};
use crate::{Failure, Fold, Model, Statistic, Totals, TransitionField};

#[derive(Clone, Debug)]
struct Case {
    /// The kind of record that each observation emits.
    kind: u8,
    folds: Vec<Fold>,
    statistics: Vec<f64>,
    reach: [u32; 3],
    extent: [u32; 3],
    /// These two are used over and over: the observations in each cell, and the words of records.
    crowds: Vec<usize>,
    numbers: Vec<f64>,
    /// A word of the log to replace.
    spoiler: Option<(usize, f64)>,
}

fn cases() -> impl Strategy<Value = Case> {
    let quanta = || prop::sample::select(vec![1.0, 0.25, 1.0 / f64::from(1 << 24), 0.1, 3.0, 1e-7]);
    let powers = || (-26..3).prop_map(|exponent| 2_f64.powi(exponent));
    let any_fold = prop_oneof![quanta().prop_map(Fold::Sum), Just(Fold::Min), Just(Fold::Max)];
    let folds = prop_oneof![
        prop::collection::vec(powers().prop_map(Fold::Sum), 1..10),
        prop::collection::vec(any_fold, 1..10)
    ];
    let statistics = prop::collection::vec(prop_oneof![5 => powers(), 1 => quanta()], 0..10);
    // Small multiples of a half make ties, and zeros of both signs.
    let number = prop_oneof![-2.0..2.0, (-5..6).prop_map(|halves| f64::from(halves) / 2.0)];
    let spoilers = vec![f64::NAN, f64::from_bits(record::ABSENT), f64::INFINITY, 1e9, -3e15, 4e18];
    let spoiler = prop::option::weighted(0.4, (0..3000_usize, prop::sample::select(spoilers)));
    let kind = prop_oneof![3 => Just(record::SPREAD), 1 => Just(record::BOX)];
    let shape = (kind, [0..3_u32, 0..3, 0..5], [1..5_u32, 1..6, 1..34]);
    let crowds = prop::collection::vec(0..11_usize, 1..8);
    (folds, statistics, shape, crowds, prop::collection::vec(number, 53), spoiler).prop_map(
        |(folds, statistics, (kind, reach, extent), crowds, numbers, spoiler)| Case {
            kind,
            folds,
            statistics,
            reach,
            extent,
            crowds,
            numbers,
            spoiler,
        },
    )
}

impl Case {
    fn model(&self) -> Model {
        let json = include_str!("../../../../tests/specimens/storm.json");
        let mut model: Model = serde_json::from_str(json).unwrap();
        let field = |(n, &fold)| TransitionField { name: format!("field{n}"), fold };
        let statistic = |(n, &quantum)| Statistic { name: format!("statistic{n}"), quantum };
        model.transition = self.folds.iter().enumerate().map(field).collect();
        model.statistics = self.statistics.iter().enumerate().map(statistic).collect();
        model.reach.emit = self.reach;
        model
    }

    /// Sweeps the region, with one log for each row.
    fn totals(
        &self,
        read: impl Fn(&mut Collector, &[Word]) -> Result<(), Failure>,
    ) -> Result<Totals, Failure> {
        let (model, region) = (Arc::new(self.model()), Region { low: [0; 3], high: self.extent });
        let (mut collector, mut writer) =
            (Collector::new(&model), ShardWriter::new(&model, &region)?);
        let [zs, ys, xs] = [0, 1, 2].map(|axis| {
            -i64::from(self.reach[axis])..i64::from(self.extent[axis] + self.reach[axis])
        });
        let (mut crowds, mut rows) = (self.crowds.iter().cycle(), 0..);
        let mut numbers = self.numbers.iter().cycle().enumerate().map(|(n, &number)| {
            self.spoiler.filter(|spoiler| spoiler.0 == n).map_or(number, |spoiler| spoiler.1)
        });
        collector.begin(region)?;
        for z in zs {
            for y in ys.clone() {
                for (x, &crowd) in xs.clone().zip(&mut crowds) {
                    collector
                        .expect([z, y, x], rows.by_ref().take(crowd).map(|n| Origin::new(1, n)));
                }
                let log = self.log(&model, collector.items.len(), &mut numbers);
                read(&mut collector, &log)?;
                collector.expect_none();
            }
            if let Ok(closed) = u32::try_from(z - i64::from(self.reach[0])) {
                collector.export(closed, &mut writer);
            }
        }
        Ok(writer.finish(&collector.statistics(&[])))
    }

    fn log(
        &self,
        model: &Model,
        items: usize,
        numbers: &mut impl Iterator<Item = f64>,
    ) -> Vec<Word> {
        let mut log = Vec::new();
        for item in 0..items {
            for kind in [self.kind, record::STATISTICS] {
                log.push((u64::from(kind) | (item as u64) << 32).to_le_bytes());
                let (first, words) = (log.len(), record_words(model)[usize::from(kind)]);
                log.extend(numbers.take(words).map(f64::to_le_bytes));
                let field = item / 3 % self.folds.len();
                if kind == self.kind && !matches!(self.folds[field], Fold::Sum(_)) {
                    let padding = if kind == record::BOX { record::BOX_PADDING_WORDS } else { 0 };
                    log[first + padding + field] = record::ABSENT.to_le_bytes();
                }
            }
        }
        log
    }
}

fn read_carefully(collector: &mut Collector, mut log: &[Word]) -> Result<(), Failure> {
    let sizes = record_words(&collector.model);
    while let Some(Record { kind, site, item, words, rest }) = Record::first(log, &sizes) {
        let folded = match kind {
            record::SPREAD => collector.spread(item, words),
            record::BOX => collector.cells(item, words),
            _ if collector.inside(item, [0; 3]).is_some() => {
                collector.statistics.add_from(0, words)
            }
            _ => Ok(()),
        };
        folded
            .map_err(|refusal| refusal.explain(&collector.model, collector.origin(item), site))?;
        log = rest;
    }
    Ok(())
}

fn assert_quick_ways_agree(case: &Case) {
    let expected = case.totals(read_carefully);
    assert_eq!(case.totals(|it, log| it.read_with(Portable, log)), expected);
    #[cfg(target_arch = "x86_64")]
    if Collector::new(&Arc::new(case.model())).longest_table() <= vectors::LINE_LANES {
        if let Some(v) = vectors::Avx2::detect() {
            // SAFETY: the processor has its features.
            assert_eq!(case.totals(|it, log| unsafe { it.read_with_avx2(v, log) }), expected);
        }
        if let Some(v) = vectors::Avx512::detect() {
            // SAFETY: likewise.
            assert_eq!(case.totals(|it, log| unsafe { it.read_with_avx512(v, log) }), expected);
        }
    }
}

/// Nine observations in each cell, which reach no other. Each has one value and one statistic.
fn crowded(extent: [u32; 3], value: f64, statistic: f64) -> Case {
    Case {
        kind: record::SPREAD,
        folds: vec![Fold::Sum(1.0)],
        statistics: vec![1.0],
        reach: [0; 3],
        extent,
        crowds: vec![9],
        numbers: vec![value, 1.0, 1.0, 1.0, statistic],
        spoiler: None,
    }
}

#[test]
fn a_large_value_overflows_with_the_run_before_it() {
    let ninth_value = Some((8 * 5, (i64::MAX as f64).next_down()));
    assert_quick_ways_agree(&Case { spoiler: ninth_value, ..crowded([1; 3], 1e12, 0.0) });
}

#[test]
fn a_statistic_may_pass_64_bits() {
    assert_quick_ways_agree(&crowded([4, 5, 33], 1.0, 2e15));
}

proptest! {
    #[test]
    fn quick_ways_give_the_same_totals_and_failures_as_careful_ones(case in cases()) {
        assert_quick_ways_agree(&case);
    }
}
