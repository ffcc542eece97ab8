//! One iteration of a whole grid in one loop, with no blocks, halos or shards.

use bytes::Bytes;
use stratus_grid::Cells;
use stratus_protocol::Iteration;
use stratus_protocol::ledger::{Ack, Definition};

use crate::model::{ENDLESS, FIELD_BYTES, POISON, Rule, around, parse};

/// The state after `iteration` and its statistic, or `None` if the model fails in it.
pub fn iterate(
    definition: &Definition,
    before: &Cells,
    iteration: Iteration,
    mut batches: Vec<(Ack, Bytes)>,
) -> Option<(Cells, i128)> {
    let (grid, whole, rule) = (&definition.grid, before.region(), Rule::of(&definition.model));
    let size = before.cell_bytes();
    let state = |cell| &before.bytes()[whole.index_of(cell) * size..][..size];
    let lifetime = definition.model.lifetime.unwrap_or(u64::MAX);
    batches.retain(|(ack, _)| {
        iteration.checked_sub(ack.first_iteration).is_some_and(|age| age < lifetime)
    });
    batches.sort_by_key(|(ack, _)| ack.sequence);

    let (mut totals, mut statistic) = (vec![0; whole.volume()], 0);
    for (ack, rows) in &batches {
        for (row, fields) in (0..).zip(rows.chunks(FIELD_BYTES)) {
            let observation @ (nearest, value) = parse(grid, fields);
            if value == POISON || value == ENDLESS {
                return None;
            }
            let triggered = rule.trigger(grid, &state, observation, ack.sequence << 32 | row);
            statistic += i128::from(triggered >> 32);
            around(grid, nearest, rule.reach.emit, |cell, offset| {
                let total = &mut totals[whole.index_of(cell)];
                *total = rule.fold(*total, triggered, offset);
            });
        }
    }
    let mut bytes = Vec::new();
    let cells = whole.rows().flat_map(|[z, y, _]| (0..whole.high[2]).map(move |x| [z, y, x]));
    for (cell, total) in cells.zip(totals) {
        rule.aggregate(grid, &state, cell, (iteration, total), &mut bytes);
    }
    Some((Cells::new(whole, bytes), statistic))
}
