//! A committed iteration as a Zarr v3 store: its documents, and the cells behind each chunk.

use std::array::from_fn;

use bytes::Bytes;
use serde_json::{Map, Value, json};
use stratus_archive::ZarrDescription;
use stratus_grid::{Dtype, Grid, Region, Schema, Span};
use stratus_protocol::ledger::Definition;

use crate::metadata::{Attributes, Metadata, member_dimension};
use crate::path_simulation::on_three_axes;

/// The most values in a chunk. Smaller chunks waste less at a read window's edges, but need more
/// requests.
const MAX_CHUNK_VALUES: u64 = 1 << 17;
/// A chunk spans all levels if there are at most this many, because users often read whole columns.
const MAX_CHUNK_LEVELS: u32 = 128;
/// Readers take the fill value for a missing one. This one fits 32 bits and is no usual value or
/// marker. Exports have the same.
const INTEGER_FILL: i32 = -2_147_461_723;

/// The Zarr arrays of one simulation. They depend only on its definition, not on its blocks.
pub(crate) struct Store<'a> {
    pub grid: &'a Grid,
    pub dimensions: usize,
    pub state: &'a Schema,
}

/// One field's values in one box of the chunk grid.
#[derive(Debug, PartialEq)]
pub(crate) struct Chunk {
    pub field: Span,
    /// The shape of the field's chunks.
    shape: [u32; 3],
    /// The chunk's cells. At the grid's edge, the region is smaller than the chunk shape.
    pub region: Region,
}

impl Store<'_> {
    pub fn of(definition: &Definition) -> Store<'_> {
        let Definition { grid, dimensions, model, .. } = definition;
        Store { grid, dimensions: *dimensions, state: &model.state }
    }

    /// The chunk at `key`, such as `u/c/0/3/4`. A vector's chunks have all its members, so their
    /// keys end with another 0.
    pub fn chunk(&self, key: &str) -> Option<Chunk> {
        let (name, indices) = key.split_once("/c/")?;
        let variable = self.state.variables().into_iter().find(|it| it.name == name)?;
        let indices = variable.size.map_or(Some(indices), |_| indices.strip_suffix("/0"))?;
        let indices = indices.split('/').map(str::parse).collect::<Result<Vec<u32>, _>>().ok()?;
        let indices: [u32; 3] =
            on_three_axes(&indices, 0).filter(|_| indices.len() == self.dimensions)?;
        let size = self.chunk_shape(variable.size);
        let low = from_fn(|axis| indices[axis].saturating_mul(size[axis]));
        let high = from_fn(|axis| low[axis].saturating_add(size[axis]));
        let region = Region { low, high }.intersect(&self.grid.whole())?;
        Some(Chunk { field: variable.bytes.into(), shape: size, region })
    }

    /// Lays out a chunk's `values` in the full chunk shape, as Zarr requires at the edges too.
    pub fn pad(&self, chunk: &Chunk, values: Bytes) -> Bytes {
        let (low, size) = (chunk.region.low, chunk.shape);
        let full = Region { low, high: from_fn(|axis| low[axis] + size[axis]) };
        if full == chunk.region {
            return values;
        }
        let value_bytes = chunk.field.bytes;
        let runs = values.chunks_exact(chunk.region.extent()[2] as usize * value_bytes);
        let mut padded = vec![0; full.volume() * value_bytes];
        for (first, run) in chunk.region.rows().zip(runs) {
            padded[full.index_of(first) * value_bytes..][..run.len()].copy_from_slice(run);
        }
        padded.into()
    }

    /// The size of a chunk once it is padded.
    pub fn chunk_bytes(&self, chunk: &Chunk) -> usize {
        Region { low: [0; 3], high: chunk.shape }.volume() * chunk.field.bytes
    }

    /// The values at `key`, if it names a coordinate's one chunk.
    pub fn coordinate(&self, key: &str, metadata: &Metadata) -> Option<Vec<u8>> {
        let (name, chunk) = key.split_once('/')?;
        let coordinate = metadata.coordinates.get(name)?;
        let only_chunk = format!("c{}", "/0".repeat(coordinate.dimensions.len()));
        coordinate.bytes().filter(|_| chunk == only_chunk)
    }

    /// The group's document, whose attributes gain `provenance`, or an array's.
    pub fn document(
        &self,
        key: &str,
        metadata: &Metadata,
        provenance: Attributes,
    ) -> Option<Value> {
        match key.strip_suffix("zarr.json")? {
            "" => Some(self.group(metadata, provenance)),
            folder => self.arrays(metadata).remove(folder.strip_suffix('/')?),
        }
    }

    /// The periodic axes with their lengths, such as `y=4 x=8`, if there are any.
    pub fn periodic_axes(&self) -> Option<String> {
        let (shape, periodic) = (self.grid.shape(), self.grid.periodic());
        let axes = (0..3).filter(|&axis| periodic[axis]);
        let axes = axes.map(|axis| format!("{}={}", ["z", "y", "x"][axis], shape[axis]));
        Some(Vec::from_iter(axes).join(" ")).filter(|axes| !axes.is_empty())
    }

    fn chunk_shape(&self, members: Option<usize>) -> [u32; 3] {
        let max_cells =
            (MAX_CHUNK_VALUES / members.unwrap_or(1) as u64).max(MAX_CHUNK_LEVELS.into());
        let shape = self.grid.shape();
        let mut size = shape.map(u32::next_power_of_two);
        size[0] = shape[0].div_ceil(shape[0].div_ceil(MAX_CHUNK_LEVELS));
        let clipped = |size: [u32; 3]| from_fn(|axis| size[axis].min(shape[axis]));
        while clipped(size).map(u64::from).iter().product::<u64>() > max_cells {
            size[if size[1] >= size[2] { 1 } else { 2 }] /= 2;
        }
        clipped(size)
    }

    /// The group's document, with consolidated metadata for all arrays. An HTTP store cannot be
    /// listed, so without that xarray would find an empty dataset.
    fn group(&self, metadata: &Metadata, provenance: Attributes) -> Value {
        let mut attributes = metadata.attributes.clone();
        let mut others: Vec<&str> = metadata.coordinates.keys().map(String::as_str).collect();
        others.retain(|name| !metadata.dimensions.iter().any(|dimension| dimension == name));
        if !others.is_empty() {
            attributes.insert("coordinates".into(), others.join(" ").into());
        }
        attributes.extend(provenance);
        let arrays = self.arrays(metadata);
        json!({
            "zarr_format": 3,
            "node_type": "group",
            "attributes": attributes,
            "consolidated_metadata": {
                "kind": "inline", "must_understand": false, "metadata": arrays,
            },
        })
    }

    fn arrays(&self, metadata: &Metadata) -> Map<String, Value> {
        let seen = |all: [u32; 3]| all[3 - self.dimensions..].to_vec();
        let (shape, variables) = (seen(self.grid.shape()), self.state.variables());
        let fields = variables.iter().map(|field| {
            let attributes = metadata.fields.get(field.name).cloned().unwrap_or_default();
            let mut dimensions = metadata.dimensions.clone();
            dimensions.extend(member_dimension(&variables, field));
            let members = Vec::from_iter(field.size.map(|size| size as u32));
            let [shape, chunk] = [self.grid.shape(), self.chunk_shape(field.size)]
                .map(|cells| [seen(cells), members.clone()].concat());
            (field.name.to_owned(), array(field.dtype, &dimensions, &shape, &chunk, attributes))
        });
        let coordinates = metadata.coordinates.iter().map(|(name, coordinate)| {
            // A coordinate that does not lie along the grid labels the members of a vector.
            let members = || vec![coordinate.values.len() as u32];
            let shape = metadata.shape_of(coordinate, &shape).unwrap_or_else(members);
            let attributes = coordinate.attributes.clone();
            (
                name.clone(),
                array(coordinate.dtype, &coordinate.dimensions, &shape, &shape, attributes),
            )
        });
        fields.chain(coordinates).collect()
    }
}

/// The group's document and the coordinates, for the archive's copy of a state.
pub(crate) fn describe(
    definition: &Definition,
    commit: u64,
    provenance: Attributes,
) -> ZarrDescription {
    let metadata: Metadata =
        serde_json::from_str(&definition.attributes).expect("it was read before it was logged");
    let metadata = metadata.at(commit, &definition.model.state);
    let coordinates = metadata.coordinates.iter().filter_map(|(name, coordinate)| {
        Some((format!("{name}/c{}", "/0".repeat(coordinate.dimensions.len())), coordinate.bytes()?))
    });
    let group = Store::of(definition).group(&metadata, provenance);
    ZarrDescription { group, coordinates: coordinates.collect() }
}

fn array(
    dtype: Dtype,
    dimensions: &[String],
    shape: &[u32],
    chunk_shape: &[u32],
    mut attributes: Attributes,
) -> Value {
    // No value is ever missing, and xarray cannot open an array that has a number here.
    attributes.remove("_FillValue");
    let (data_type, fill_value) = match dtype {
        Dtype::F4 => ("float32", json!("NaN")),
        Dtype::F8 => ("float64", json!("NaN")),
        Dtype::I4 => ("int32", json!(INTEGER_FILL)),
        Dtype::I8 => ("int64", json!(INTEGER_FILL)),
    };
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": data_type,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": chunk_shape}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": fill_value,
        "codecs": [{"name": "bytes", "configuration": {"endian": "little"}}],
        "attributes": attributes,
        "dimension_names": dimensions,
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratus_grid::Field;

    use super::*;

    fn state() -> Schema {
        Schema(vec![Field::new("n", Dtype::I4)])
    }

    #[test]
    fn keys_beyond_the_grid_or_of_the_wrong_rank_are_not_chunks() {
        let grid = Grid::new([1, 1000, 1000], [false; 3]).unwrap();
        let store = Store { grid: &grid, dimensions: 2, state: &state() };
        assert!(store.chunk("n/c/3/1").is_some());
        for key in ["n/c/4/1", "n/c/0", "n/c/0/0/0", "m/c/0/0", "n/c/4294967295/0", "n/c/-1/0"] {
            assert_eq!(store.chunk(key), None, "{key}");
        }
    }

    proptest! {
        #[test]
        fn every_cell_is_where_a_reader_looks_for_it(
            shape in [1..300u32, 1..3000u32, 1..3000u32],
            pick in any::<[u32; 3]>(),
        ) {
            let (grid, state) = (Grid::new(shape, [false; 3]).unwrap(), state());
            let store = Store { grid: &grid, dimensions: 3, state: &state };
            let (cell, size) = (from_fn(|axis| pick[axis] % shape[axis]), store.chunk_shape(None));
            let [k, j, i] = from_fn(|axis| cell[axis] / size[axis]);
            let chunk = store.chunk(&format!("n/c/{k}/{j}/{i}")).unwrap();
            let mut values = vec![0; chunk.region.volume() * 4];
            values[chunk.region.index_of(cell) * 4] = 1;
            let padded = store.pad(&chunk, values.into());
            let full = Region { low: [0; 3], high: size };
            prop_assert_eq!(padded.len(), full.volume() * 4);
            prop_assert_eq!(padded[full.index_of(from_fn(|a| cell[a] % size[a])) * 4], 1);
        }
    }
}
