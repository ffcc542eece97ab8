//! Decoded values. Any of them can be read from the disk or computed again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratus_codec::HISTORY;
use stratus_grid::Cells;

use super::SortedRows;
use crate::{BlockId, Iteration, Ledger, Name, Time};

/// How long a value that no run needs stays after its last use. A reader takes a few requests to
/// read a commit; a parcel is asked for by every node at the start of a cycle.
const IDLE_CELLS: Duration = Duration::from_secs(2);
const IDLE_PARCEL: Duration = Duration::from_secs(20);
/// Memory for values that may be asked for again, on a node of ordinary size.
const SPARE_BYTES: usize = 192 << 20;

#[derive(Clone)]
pub(super) enum Value {
    Cells(Cells),
    Parcel(Arc<SortedRows>),
}

#[derive(Default)]
pub(crate) struct Memory {
    values: BTreeMap<Name, (Value, Time)>,
}

enum Need {
    /// A run is using it.
    Now,
    /// The next record would be smaller for it.
    History(Iteration),
    /// The next run will start from it.
    Next,
    /// It may be asked for, for this long after its last use.
    Perhaps(Duration),
    Never,
}

impl Memory {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn cells(&self, id: BlockId) -> Option<Cells> {
        match self.values.get(&Name::Block(id))? {
            (Value::Cells(cells), _) => Some(cells.clone()),
            (Value::Parcel(_), _) => None,
        }
    }

    pub fn put_cells(&mut self, id: BlockId, cells: Cells, now: Time) {
        self.put(Name::Block(id), Value::Cells(cells), now);
    }

    pub(super) fn put(&mut self, name: Name, value: Value, now: Time) {
        self.values.insert(name, (value, now));
    }

    pub(super) fn touch(&mut self, name: Name, now: Time) -> Option<Value> {
        let (value, used) = self.values.get_mut(&name)?;
        *used = now;
        Some(value.clone())
    }

    /// Keeps what runs are using; then their history, newest first, while both fit in half of the
    /// node's `memory_bytes`; and some of the rest, most recently used first.
    pub(super) fn evict(&mut self, ledger: &Ledger, now: Time, memory_bytes: usize) {
        let (mut history, mut spare, mut evicted) = (Vec::new(), Vec::new(), Vec::new());
        let mut working_room = memory_bytes / 2;
        for (&name, (value, used)) in &self.values {
            let bytes = match value {
                Value::Cells(cells) => cells.bytes().len(),
                // Evicting it would free nothing, and the next question would load a second one.
                Value::Parcel(rows) if Arc::strong_count(rows) > 1 => continue,
                Value::Parcel(rows) => rows.bytes(),
            };
            match self.need(ledger, name) {
                Need::Now => working_room = working_room.saturating_sub(bytes),
                Need::History(iteration) => history.push((iteration, name, bytes)),
                Need::Next => spare.push((*used, name, bytes)),
                Need::Perhaps(idle) if now < *used + idle => spare.push((*used, name, bytes)),
                Need::Perhaps(_) | Need::Never => evicted.push(name),
            }
        }
        let spare_room = (memory_bytes / 16).max(SPARE_BYTES).min(memory_bytes / 4);
        evicted.extend(overflow(history, working_room).chain(overflow(spare, spare_room)));
        evicted.iter().for_each(|name| drop(self.values.remove(name)));
    }

    fn need(&self, ledger: &Ledger, name: Name) -> Need {
        let Name::Block(id) = name else {
            return if ledger.keeps(name) { Need::Perhaps(IDLE_PARCEL) } else { Need::Never };
        };
        let mut need = if ledger.keeps(name) { Need::Perhaps(IDLE_CELLS) } else { Need::Never };
        for (_, run) in ledger.runs_of(id.sim).chain(ledger.active_runs()) {
            let starts_here = ledger.simulations[&run.sim].state(run.done) == id.state();
            let Some(next) = run.open.front() else {
                if starts_here && run.is_prefetching {
                    return Need::Now;
                }
                need = if starts_here { Need::Next } else { need };
                continue;
            };
            // Older cells are kept until the last record that may be coded against them is made.
            let last_user = BlockId { iteration: id.iteration + HISTORY as u64, ..id };
            let is_history = next.chain_blocks > 0
                && last_user.iteration > run.done
                && !self.values.contains_key(&Name::Block(last_user));
            let is_own = run.sim == id.sim && id.iteration <= run.opened();
            if starts_here || is_own && id.iteration > run.done {
                return Need::Now;
            }
            need = if is_own && is_history { Need::History(id.iteration) } else { need };
        }
        need
    }
}

/// The values that do not fit in `room`, if those of the highest merit go in first.
fn overflow<Merit: Ord>(
    mut values: Vec<(Merit, Name, usize)>,
    room: usize,
) -> impl Iterator<Item = Name> {
    values.sort_unstable();
    let mut total = 0;
    values.into_iter().rev().filter_map(move |(_, name, bytes)| {
        total += bytes;
        (total > room).then_some(name)
    })
}
