//! Computes the fields of an item side by side in one vector, if they all have the same formula. The
//! packed rows then need no permutations. (Larsen and Amarasinghe 2000, "Exploiting superword level
//! parallelism with multimedia instruction sets".)
//!
//! One vector of items becomes as many *parts* as an item has fields.

use std::collections::HashMap;

use stratus_grid::Dtype;

use super::super::rows::Access;
use super::instruction::{Home, Step, Value, opcode::*};
use super::lower::Lowering;

/// In a longer program the permutations matter little. This also bounds the recursion.
const MAX_STEPS: usize = 256;

/// For one value of each field, the parts that have them side by side.
type Known = HashMap<Vec<Value>, Vec<Value>>;

impl Lowering<'_> {
    /// Returns the steps that write every field of a row's items, or `None` if the fields differ.
    pub(super) fn interleaved_stores(&mut self, fields: &[(Value, Access)]) -> Option<Vec<Step>> {
        let (values, accesses): (Vec<_>, Vec<_>) = fields.iter().copied().unzip();
        let fits = fields.len() > 1 && self.lanes.is_multiple_of(fields.len());
        (fits && accesses[0].dtype != Dtype::I4 && self.steps.len() <= MAX_STEPS).then_some(())?;
        let (homes, parts) = (self.part_homes(&accesses)?, self.parts(&values, &mut Known::new())?);
        let store = |(part, home)| match accesses[0].dtype {
            Dtype::F4 => Step::Store(self.unary(NARROW, part), home),
            _ => Step::Store(part, home),
        };
        Some(parts.into_iter().zip(homes).map(store).collect())
    }

    /// Where each part is, if these fields have one type and fill a row's items in order.
    fn part_homes(&self, fields: &[Access]) -> Option<Vec<Home>> {
        let (size, numbers) = (fields[0].dtype.bytes(), 0..fields.len());
        let at = |n| Access { offset: n * size, item_bytes: fields.len() * size, ..fields[0] };
        let homes = numbers.clone().map(|part| Home::Row(at(part * self.lanes)));
        numbers.map(at).eq(fields.iter().copied()).then(|| homes.collect())
    }

    fn parts(&mut self, values: &[Value], known: &mut Known) -> Option<Vec<Value>> {
        if let Some(parts) = known.get(values) {
            return Some(parts.clone());
        }
        let reads = Vec::from_iter(values.iter().filter_map(|it| self.read_from.get(it).copied()));
        let parts = if values.iter().all(|&it| it == values[0]) {
            (0..values.len()).map(|part| self.repeat(values[0], part, values.len())).collect()
        } else if reads.is_empty() {
            self.same_step(values, known)?
        } else {
            let homes = self.part_homes(&reads).filter(|it| it.len() == values.len())?;
            let read = |home| {
                let packed = self.at(home);
                self.widen(packed, reads[0].dtype)
            };
            homes.into_iter().map(read).collect()
        };
        Some(known.entry(values.to_vec()).or_insert(parts).clone())
    }

    /// One part of a value that all the `fields` share.
    fn repeat(&mut self, value: Value, part: usize, fields: usize) -> Value {
        if matches!(self.homes[value], Some(Home::Constant(_))) {
            return value;
        }
        let word = |n: usize| (value, (part * self.lanes + n / 2) / fields * 2 + n % 2);
        self.gather(&Vec::from_iter((0..2 * self.lanes).map(word)))
    }

    /// The parts of values that one instruction computes, each from its own operands.
    fn same_step(&mut self, values: &[Value], known: &mut Known) -> Option<Vec<Value>> {
        let step = |value| self.computed.iter().find(|it| it.1 == value).map(|it| *it.0);
        let steps: Vec<_> = values.iter().map(step).collect::<Option<_>>()?;
        let (opcode, mut operands) = (steps[0].0, Vec::new());
        steps.iter().all(|step| step.0 == opcode).then_some(())?;
        for place in (0..3).filter(|&place| steps[0].1[place].is_some()) {
            let values: Vec<_> = steps.iter().map(|step| step.1[place]).collect::<Option<_>>()?;
            operands.push(self.parts(&values, known)?);
        }
        let part = |n: usize| match &operands[..] {
            [mask, ones, zeros] => self.blend(opcode, mask[n], ones[n], zeros[n]),
            [a, b] => self.binary(opcode, a[n], b[n]),
            _ => self.unary(opcode, operands[0][n]),
        };
        Some((0..values.len()).map(part).collect())
    }
}
