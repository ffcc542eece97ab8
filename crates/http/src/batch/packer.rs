//! Casts columns to the model's types and interleaves them into rows, counting what is wrong.

use std::collections::{BTreeMap, BTreeSet};

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, Int8Array, RecordBatch};
use arrow_schema::{DataType, Schema};
use num_traits::AsPrimitive;
use stratus_grid::{Dtype, Field, RowFormat};

use super::decimals::without_scale;
use super::times::{in_seconds, is_date};
use super::{BadRows, Defect, InvalidRows, Refusal, Target};

/// The rows packed at a time. Each column is a pass over them, so they should fit in the CPU cache.
const STRIPE_ROWS: usize = 4096;
/// How far rounding to the model's type may move a position, in cells. An `f4` can exceed this
/// only beyond cell 2^21.
const MAX_POSITION_ERROR: f64 = 1.0 / 16.0;

pub(super) struct Packer<'a> {
    target: &'a Target,
    /// The number of rows before those that are being packed.
    rows_before: usize,
    /// For each field and defect: how many rows have it, and the first that does.
    defects: BTreeMap<(usize, Defect), (u64, u64)>,
}

/// Where one field's values go in a stripe of rows.
struct Slots<'a> {
    rows: &'a mut [u8],
    row_bytes: usize,
    offset: usize,
    dtype: Dtype,
    /// What a null or a NaN is stored as, if the field may be missing.
    missing: Option<&'static [u8]>,
    /// For a position or a kind, the least and the greatest value, and the defect of any other.
    limits: Option<[f64; 2]>,
    beyond_limits: Defect,
}

impl<'a> Packer<'a> {
    /// Checks that `columns` can fill every field of the target.
    pub fn new(target: &'a Target, columns: &Schema) -> Result<Packer<'a>, Refusal> {
        for (index, field) in target.schema.0.iter().enumerate() {
            check_column(field, index + target.dimensions < 3, columns)?;
        }
        Ok(Packer { target, rows_before: 0, defects: BTreeMap::new() })
    }

    /// Appends the rows of `part` to `packed`. After each stripe, `drain` may take what is there.
    pub fn push(
        &mut self,
        part: &RecordBatch,
        packed: &mut Vec<u8>,
        drain: &mut impl FnMut(&mut Vec<u8>),
    ) -> Result<(), Refusal> {
        let rows = part.num_rows();
        self.target.check_rows(self.rows_before.saturating_add(rows))?;
        for first in (0..rows).step_by(STRIPE_ROWS) {
            let (stripe, start) = (part.slice(first, STRIPE_ROWS.min(rows - first)), packed.len());
            // A column that the table leaves out is never written, so it stays zero.
            packed.resize(start + stripe.num_rows() * self.target.schema.bytes(), 0);
            self.push_stripe(&stripe, &mut packed[start..]);
            drain(packed);
        }
        Ok(())
    }

    /// Returns why rows were dropped.
    pub fn finish(self) -> Result<Vec<BadRows>, Refusal> {
        let is_accepted = self.defects.is_empty() || self.target.invalid == InvalidRows::Drop;
        let bad_rows = self.defects.into_iter().map(|((field, reason), (rows, first_row))| {
            BadRows { reason, column: self.target.schema.0[field].name.clone(), rows, first_row }
        });
        if is_accepted { Ok(bad_rows.collect()) } else { Err(Refusal::BadRows(bad_rows.collect())) }
    }

    fn push_stripe(&mut self, stripe: &RecordBatch, rows: &mut [u8]) {
        let Target { schema, invalid, kinds, .. } = self.target;
        let (row_bytes, mut dropped) = (schema.bytes(), BTreeSet::new());
        for (index, (field, offset)) in schema.offsets().enumerate() {
            let Some(column) = stripe.column_by_name(&field.name) else { continue };
            let missing = field.dtype.missing().filter(|_| field.may_be_missing);
            let kinds = (*kinds > 0 && field.name == "kind").then(|| [0.0, (kinds - 1) as f64]);
            let slots = Slots {
                rows,
                row_bytes,
                offset,
                dtype: field.dtype,
                missing,
                limits: (index < 3).then(|| self.target.limits(index)).or(kinds),
                beyond_limits: if index < 3 { Defect::OffGrid } else { Defect::OutOfRange },
            };
            slots.fill(&without_scale(in_seconds(column, field.dtype)), &mut |row, defect| {
                if *invalid == InvalidRows::Drop && !dropped.insert(row) {
                    return;
                }
                let row = (self.rows_before + row) as u64;
                self.defects.entry((index, defect)).or_insert((0, row)).0 += 1;
            });
        }
        for row in dropped {
            rows[row * row_bytes..][..row_bytes].fill(RowFormat::GAP_BYTE);
        }
        self.rows_before += stripe.num_rows();
    }
}

fn check_column(field: &Field, implied: bool, columns: &Schema) -> Result<(), Refusal> {
    let Field { name, dtype, .. } = field;
    let mut named = columns.fields().iter().filter(|column| column.name() == name);
    let floating = matches!(dtype, Dtype::F4 | Dtype::F8);
    let first = named.next();
    let extension = first.and_then(|column| column.extension_type_name());
    if let Some(kind) = extension.filter(|kind| *kind != "arrow.bool8") {
        return Err(Refusal::Malformed(format!(
            "the column '{name}' has the type {kind:.100}; convert it to plain numbers or dates"
        )));
    }
    let problem = match (first.map(|column| column.data_type()), named.next()) {
        (None, _) if implied => return Ok(()),
        (None, _) => {
            let names: Vec<_> = columns.fields().iter().take(40).map(|c| c.name()).collect();
            format!("the column '{name}' is missing: the table has {:.1000}", format!("{names:?}"))
        }
        (_, Some(_)) => format!("the table has two columns named '{name}'"),
        (Some(found), _) if found.is_integer() || found.is_floating() && floating => return Ok(()),
        (Some(DataType::Decimal128(_, scale)), _) if floating || *scale == 0 => return Ok(()),
        (Some(DataType::Duration(_) | DataType::Null), _) => return Ok(()),
        (Some(found), _) if is_date(found) && dtype.bytes() == 8 => return Ok(()),
        (Some(found), _) if is_date(found) => format!(
            "the column '{name}' has dates, which become seconds since 1970; declare it f8 or i8"
        ),
        (Some(found), _) => {
            let needed = if floating { "numbers" } else { "integers" };
            format!("the column '{name}' has type {:.100}, and needs {needed}", found.to_string())
        }
    };
    Err(Refusal::Malformed(problem))
}

impl Slots<'_> {
    fn fill(self, column: &dyn Array, note: &mut dyn FnMut(usize, Defect)) {
        match column.data_type() {
            DataType::Null => self.cast::<Int8Type>(&Int8Array::new_null(column.len()), note),
            DataType::Float16 => self.cast::<Float16Type>(column, note),
            DataType::Float32 => self.cast::<Float32Type>(column, note),
            DataType::Float64 => self.cast::<Float64Type>(column, note),
            DataType::Int8 => self.cast::<Int8Type>(column, note),
            DataType::Int16 => self.cast::<Int16Type>(column, note),
            DataType::Int32 => self.cast::<Int32Type>(column, note),
            DataType::Int64 => self.cast::<Int64Type>(column, note),
            DataType::UInt8 => self.cast::<UInt8Type>(column, note),
            DataType::UInt16 => self.cast::<UInt16Type>(column, note),
            DataType::UInt32 => self.cast::<UInt32Type>(column, note),
            DataType::UInt64 => self.cast::<UInt64Type>(column, note),
            DataType::Decimal128(_, 0) => self.cast::<Decimal128Type>(column, note),
            other => unreachable!("a column of {other} passed the check of its type"),
        }
    }

    /// Rounds once, straight from the column's type to the field's, as NumPy's `astype` does.
    fn cast<T>(self, column: &dyn Array, note: &mut dyn FnMut(usize, Defect))
    where
        T: ArrowPrimitiveType,
        T::Native: AsPrimitive<f32> + AsPrimitive<f64> + num_traits::ToPrimitive,
    {
        use num_traits::ToPrimitive;
        match self.dtype {
            Dtype::F4 => self.write::<T, 4>(column, note, |value| {
                let value: f32 = value.as_();
                value.is_finite().then(|| (value.to_le_bytes(), value.into()))
            }),
            Dtype::F8 => self.write::<T, 8>(column, note, |value| {
                let value: f64 = value.as_();
                value.is_finite().then(|| (value.to_le_bytes(), value))
            }),
            Dtype::I4 => self.write::<T, 4>(column, note, |value| {
                value.to_i32().map(|value| (value.to_le_bytes(), value.into()))
            }),
            Dtype::I8 => self.write::<T, 8>(column, note, |value| {
                value.to_i64().map(|value| (value.to_le_bytes(), value as f64))
            }),
        }
    }

    /// Writes one column. `convert` returns a value's bytes and its number, or `None` if the field
    /// cannot hold the value.
    fn write<T, const BYTES: usize>(
        self,
        column: &dyn Array,
        note: &mut dyn FnMut(usize, Defect),
        convert: impl Fn(T::Native) -> Option<([u8; BYTES], f64)>,
    ) where
        T: ArrowPrimitiveType<Native: AsPrimitive<f64>>,
    {
        let column = column.as_primitive::<T>();
        let allowed = self.limits.map_or(f64::MIN..=f64::MAX, |[least, most]| least..=most);
        let max_error = self.limits.map_or(f64::INFINITY, |_| MAX_POSITION_ERROR);
        let rows = self.rows.chunks_exact_mut(self.row_bytes);
        let is_usable = |value: T::Native| {
            convert(value).is_some_and(|(_, stored)| {
                allowed.contains(&stored) & ((stored - value.as_()).abs() <= max_error)
            })
        };
        // Most columns have no defect, and a check that never stops early is done on vectors.
        if column.null_count() == 0
            && column.values().iter().fold(true, |all, &it| all & is_usable(it))
        {
            for (row, (bytes, _)) in rows.zip(column.values().iter().flat_map(|&it| convert(it))) {
                row[self.offset..][..BYTES].copy_from_slice(&bytes);
            }
            return;
        }
        for (index, (row, &value)) in rows.zip(column.values()).enumerate() {
            if let Some(nan) =
                self.missing.filter(|_| column.is_null(index) || value.as_().is_nan())
            {
                row[self.offset..][..BYTES].copy_from_slice(nan);
                continue;
            }
            match convert(value) {
                _ if column.is_null(index) => note(index, Defect::Null),
                Some((_, stored)) if !allowed.contains(&stored) => note(index, self.beyond_limits),
                Some((_, stored)) if (stored - value.as_()).abs() > max_error => {
                    note(index, Defect::Imprecise);
                }
                Some((bytes, _)) => row[self.offset..][..BYTES].copy_from_slice(&bytes),
                None if value.as_().is_finite() => note(index, Defect::OutOfRange),
                None => note(index, Defect::NotFinite),
            }
        }
    }
}
