//! Corrects predicted costs where measurements differ from them by more than noise.
//!
//! Following each measurement would move blocks after every report. So, from the root of the tree
//! down, a block gets its own factor only if its measurements differ significantly from the factor
//! that it would inherit. Most of the variance is between nodes, not blocks, so all of one node's
//! measurements count as one sample.

use std::collections::BTreeSet;

use stratus_grid::Block;

use crate::{NodeId, Plan};

/// The significance threshold, in standard errors. Noise seldom reaches it in ten thousand blocks.
const SIGNIFICANT: f64 = 4.5;
/// The smallest difference, as a logarithm, that is worth correcting.
const NEGLIGIBLE: f64 = 0.05;
/// The median distance between two draws from a normal distribution, in standard deviations.
const MEDIAN_DISTANCE: f64 = 0.954;

/// A factor on the predicted cost of each measured block.
#[derive(Default)]
pub struct Correction {
    /// The measured blocks, in key order.
    entries: Vec<Entry>,
}

struct Entry {
    block: Block,
    runner: Option<NodeId>,
    predicted_ns: f64,
    /// The logarithm of measured over predicted.
    error: f64,
    factor: f64,
}

impl Correction {
    /// Takes disjoint blocks in key order, each with its predicted and its measured cost.
    pub fn new(blocks: impl Iterator<Item = (Block, f64, f64)>, plan: Option<&Plan>) -> Correction {
        let entry = |(block, predicted_ns, measured_ns): (Block, f64, f64)| Entry {
            block,
            runner: plan.and_then(|plan| plan.at(block)?.nodes.first().copied()),
            predicted_ns,
            error: libm::log(measured_ns / predicted_ns),
            factor: 1.0,
        };
        let mut entries: Vec<Entry> = blocks.map(entry).collect();
        let mut distances: Vec<f64> =
            changes(&entries).map(|pair| (pair[0].error - pair[1].error).abs()).collect();
        distances.sort_by(f64::total_cmp);
        if let Some(median) = distances.get(distances.len() / 2) {
            settle(&mut entries, 0.0, median / MEDIAN_DISTANCE);
        }
        Correction { entries }
    }

    /// The factor for any block: the mean over the measured blocks that it meets.
    pub fn factor(&self, block: Block) -> f64 {
        let (first, last) = block.keys().into_inner();
        let start = self.entries.partition_point(|entry| *entry.block.keys().end() < first);
        let met = self.entries[start..].iter().take_while(|entry| entry.block.first_key() <= last);
        let (corrected, predicted) = met.fold((0.0, 0.0), |(corrected, predicted), entry| {
            (corrected + entry.factor * entry.predicted_ns, predicted + entry.predicted_ns)
        });
        if predicted > 0.0 { corrected / predicted } else { 1.0 }
    }
}

/// Adjacent pairs of entries that are independent, because they do not share a known runner.
fn changes(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.windows(2).filter(|pair| pair[0].runner.is_none() || pair[0].runner != pair[1].runner)
}

fn settle(entries: &mut [Entry], inherited: f64, scatter: f64) {
    let runners: BTreeSet<NodeId> = entries.iter().filter_map(|entry| entry.runner).collect();
    let samples = (runners.len() + entries.iter().filter(|e| e.runner.is_none()).count()) as f64;
    let mean = entries.iter().map(|entry| entry.error).sum::<f64>() / entries.len() as f64;
    let believed =
        (mean - inherited).abs() > NEGLIGIBLE.max(SIGNIFICANT * scatter / samples.sqrt());
    let error = if believed { mean } else { inherited };
    let [first, last] = [0, entries.len() - 1].map(|index| entries[index].block.first_key().0);
    let Some(turn) = (first ^ last).checked_ilog2() else {
        return entries.iter_mut().for_each(|entry| entry.factor = libm::exp(error));
    };
    let cut = entries.partition_point(|entry| entry.block.first_key().0 >> turn & 1 == 0);
    let (low, high) = entries.split_at_mut(cut);
    settle(low, error, scatter);
    settle(high, error, scatter);
}
