//! Makes the costs of nodes comparable when some run the storm and others the calm.
//!
//! A unit of work is a guess, so its cost depends on a node's mix of cells and observations. That
//! dependence is measured between the two ends of the cluster and divided out. Otherwise all the
//! nodes at one end would look slow.

/// Mixes that lie closer than this are the same, and an end needs enough nodes to outvote one.
const LEAST_SPREAD: f64 = 0.3;
const FEWEST_AT_AN_END: usize = 3;

/// Divides each cost by what is usual for its mix, and multiplies it by what is usual overall.
/// A mix is the part of a node's work that is observations.
pub(super) fn discount<'a>(costs: impl Iterator<Item = (f64, &'a mut f64)>) {
    let mut costs: Vec<_> = costs.collect();
    costs.sort_by(|a, b| a.0.total_cmp(&b.0));
    let Some(last) = costs.len().checked_sub(FEWEST_AT_AN_END) else { return };
    let middle = (costs[FEWEST_AT_AN_END - 1].0 + costs[last].0) / 2.0;
    let centre = |end: &[(f64, &mut f64)]| {
        [median(end.iter().map(|node| node.0)), median(end.iter().map(|node| *node.1))]
    };
    let (low, high) = costs.split_at(costs.partition_point(|node| node.0 < middle));
    let ([low_mix, low_cost], [high_mix, high_cost]) = (centre(low), centre(high));
    let are_two_ends =
        low.len().min(high.len()) >= FEWEST_AT_AN_END && high_mix - low_mix >= LEAST_SPREAD;
    if !are_two_ends || low_cost <= 0.0 || high_cost <= 0.0 {
        return;
    }
    let [_, usual] = centre(&costs);
    for (mix, cost) in costs {
        let along = ((mix - low_mix) / (high_mix - low_mix)).clamp(0.0, 1.0);
        *cost *= usual / (low_cost + along * (high_cost - low_cost));
    }
}

pub(super) fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let middle = values.len().saturating_sub(1) / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(middle, f64::total_cmp).1 }
}

#[cfg(test)]
mod tests {
    fn discounted(mut nodes: Vec<(f64, f64)>) -> Vec<f64> {
        super::discount(nodes.iter_mut().map(|(mix, cost)| (*mix, cost)));
        nodes.into_iter().map(|(_, cost)| cost).collect()
    }

    #[test]
    fn only_a_node_that_is_slow_for_its_mix_stands_out() {
        let nodes = [vec![(0.25, 4.0); 20], vec![(1.0, 1.0); 4], vec![(0.625, 2.5), (1.0, 3.0)]];
        assert_eq!(discounted(nodes.concat()), [vec![4.0; 25], vec![12.0]].concat());
    }

    #[test]
    fn one_node_with_an_odd_mix_is_not_its_own_yardstick() {
        let nodes = [vec![(0.5, 1.0); 15], vec![(1.0, 10.0)]];
        assert_eq!(discounted(nodes.concat()), [vec![1.0; 15], vec![10.0]].concat());
    }
}
