//! One iteration of a whole grid in one loop, with no blocks, halos or shards.

use bytes::Bytes;
use stratus_grid::Cells;
use stratus_protocol::Iteration;
use stratus_protocol::ledger::{Ack, Definition};

use crate::assignments::Assigned;
use crate::model::{ENDLESS, FIELD_BYTES, POISON, Rule, around, parse};

/// `state`, with the fields that `assigned` has replaced.
pub fn assign(state: &Cells, assigned: &Assigned) -> Cells {
    let (mut bytes, mut values) = (state.bytes().to_vec(), assigned.values.bytes().iter());
    for (offset, byte) in bytes.iter_mut().enumerate() {
        if assigned.fields.0.iter().any(|span| span.contains(&(offset % state.cell_bytes()))) {
            *byte = *values.next().expect("every cell is assigned");
        }
    }
    Cells::new(state.region(), bytes)
}

/// The state after `iteration` with these batches, and its statistic. `None` if the model fails.
pub fn iterate(
    definition: &Definition,
    (before, statistic_before): (&Cells, i128),
    iteration: Iteration,
    mut batches: Vec<(Ack, Bytes)>,
) -> Option<(Cells, i128)> {
    let (grid, whole, rule) = (&definition.grid, before.region(), Rule::of(&definition.model));
    let read = definition.model.reads_statistics.then_some(statistic_before as f64);
    let rule = rule.reading(read.as_ref());
    let size = before.cell_bytes();
    let state = |cell| &before.bytes()[whole.index_of(cell) * size..][..size];
    batches.sort_by_key(|(ack, _)| ack.sequence);

    let (mut totals, mut statistic) = (vec![0; whole.volume()], 0);
    for (ack, rows) in &batches {
        let own = ack.reach.unwrap_or([u8::MAX; 3]);
        let reach = [0, 1, 2].map(|axis| rule.reach.emit[axis].min(own[axis].into()));
        for (row, fields) in (0..).zip(rows.chunks(FIELD_BYTES)) {
            if *fields == [0xff; FIELD_BYTES] {
                continue;
            }
            let observation @ (nearest, value) = parse(grid, fields);
            if value == POISON || value == ENDLESS {
                return None;
            }
            let triggered = rule.trigger(grid, &state, observation, ack.sequence << 32 | row);
            statistic += i128::from(triggered >> 32);
            around(grid, nearest, reach, |cell, offset| {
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

/// A batch's diagnostics, given what its iteration reads.
pub fn diagnose(
    definition: &Definition,
    (before, statistic_before): (&Cells, i128),
    (sequence, rows): (u64, &Bytes),
) -> Vec<u8> {
    let read = definition.model.reads_statistics.then_some(statistic_before as f64);
    let (grid, rule) = (&definition.grid, Rule::of(&definition.model).reading(read.as_ref()));
    let size = before.cell_bytes();
    let state = |cell| &before.bytes()[before.region().index_of(cell) * size..][..size];
    let diagnose = |(row, fields): (u64, &[u8])| {
        let is_kept = *fields != [0xff; FIELD_BYTES];
        let trigger = || rule.trigger(grid, &state, parse(grid, fields), sequence << 32 | row);
        let hash = if is_kept { trigger() } else { 0 };
        hash.to_le_bytes().into_iter().chain([is_kept.into()])
    };
    (0..).zip(rows.chunks(FIELD_BYTES)).flat_map(diagnose).collect()
}
