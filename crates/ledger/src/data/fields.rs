//! Some fields of the state, as an assignment or a probe names them.
//!
//! They are kept as places in a cell, for steps to use. A fork can move a field, so whatever is shown
//! to a client, or compared with an earlier request, goes by the fields' names.

use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use stratus_grid::{Digest, Field, Schema, Variable};
use twox_hash::XxHash3_64;

use crate::{Definition, Error, Format};

/// Some fields of the state, as ascending ranges of a cell's bytes. One range may have several
/// fields. A piece of an assignment has only these bytes of each cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fields(pub Vec<Range<usize>>);

impl Fields {
    /// The size of these fields of one cell.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    fn contain(&self, offset: usize) -> bool {
        self.0.iter().any(|it| it.contains(&offset))
    }

    /// Each value of a cell of `state` that is among these, with its offset.
    pub fn values<'a>(&'a self, state: &'a Schema) -> impl Iterator<Item = (&'a Field, usize)> {
        state.offsets().filter(|&(_, offset)| self.contain(offset))
    }

    /// The fields and vectors of `state` that are among these, in whole or in part.
    pub fn variables<'a>(&self, state: &'a Schema) -> Vec<Variable<'a>> {
        let mut all = state.variables();
        all.retain(|it| it.bytes.clone().step_by(it.dtype.bytes()).any(|at| self.contain(at)));
        all
    }

    /// Which member these are, if they have just one of a vector's several members.
    pub fn member(&self, state: &Schema) -> Option<u32> {
        let mut vectors = self.variables(state).into_iter().filter(|it| it.size > Some(1));
        let vector = vectors.next()?;
        let members = vector.bytes.step_by(vector.dtype.bytes()).positions(|at| self.contain(at));
        members.exactly_one().ok().map(|member| member as u32)
    }

    /// The types of these values of a cell of `definition`, as fields with no names.
    pub fn schema(&self, definition: &Definition) -> Schema {
        Schema(self.values(&definition.model.state).map(|it| Field::new("", it.0.dtype)).collect())
    }

    /// An error unless the ranges are in order, and are whole words of a cell of `definition`.
    pub fn check(&self, definition: &Definition) -> Result<(), Error> {
        let is_words = |it: &Range<usize>| !it.is_empty() && (it.start | it.end).is_multiple_of(4);
        let is_valid = self.0.iter().all(is_words)
            && self.0.is_sorted_by(|a, b| a.end <= b.start)
            && self.0.last().is_some_and(|it| it.end <= definition.model.state.bytes());
        is_valid.then_some(()).ok_or(Error::Invalid("these are not fields of the state".into()))
    }

    /// The fingerprint that `format` gives an assignment of values with this `digest` to these fields.
    pub(crate) fn fingerprint(&self, state: &Schema, digest: Digest, format: Format) -> u64 {
        if format < Format::V12 {
            return self.fingerprint_by_ranges(digest);
        }
        let names = Vec::from_iter(self.values(state).map(|(field, _)| &field.name));
        let encoded = postcard::to_stdvec(&names).expect("names can be encoded");
        XxHash3_64::oneshot_with_seed(digest.0, &encoded)
    }

    /// Whether `fingerprint` is that of such an assignment, whichever format recorded it.
    pub fn have_fingerprint(&self, state: &Schema, digest: Digest, fingerprint: u64) -> bool {
        [Format::CURRENT, Format::V11]
            .map(|it| self.fingerprint(state, digest, it))
            .contains(&fingerprint)
    }
}
