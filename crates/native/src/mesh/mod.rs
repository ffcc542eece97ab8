//! The geometry of an unstructured mesh on the sphere, for `python/stratus/mesh`.
//!
//! Only + - * / and square roots are used, in an order that depends on where the centres are and
//! not on how they are numbered. So every processor, and every order of cells, gives the same map.

mod slots;
mod tree;
mod triangles;
mod vector;

use std::sync::OnceLock;
use std::thread;

use bytemuck::Pod;
use pyo3::buffer::{Element, PyBuffer};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use self::tree::Tree;
use self::triangles::{Triangle, Triangles, sides};
use self::vector::Vector;

const MIN_PLACES_A_THREAD: usize = 1 << 16;

type Bytes<'py> = Bound<'py, PyBytes>;

fn items<T: Element + Pod>(array: &Bound<'_, PyAny>) -> PyResult<Vec<T>> {
    PyBuffer::get(array)?.to_vec(array.py())
}

fn bytes<'py, T: Pod>(py: Python<'py>, items: &[T]) -> Bytes<'py> {
    PyBytes::new(py, bytemuck::cast_slice(items))
}

/// The unit vector of each pair of a latitude and a longitude in degrees. NumPy's sine differs
/// between processors, and this one does not.
#[pyfunction]
pub fn unit_vectors<'py>(degrees: &Bound<'py, PyAny>) -> PyResult<Bytes<'py>> {
    let vector = |pair: &[f64; 2]| {
        let [(up, ring), (y, x)] = pair.map(|it| libm::sincos(it.to_radians()));
        [ring * x, ring * y, up]
    };
    let (py, degrees) = (degrees.py(), items::<f64>(degrees)?);
    Ok(bytes(py, &py.detach(|| Vec::from_iter(degrees.as_chunks().0.iter().map(vector)))))
}

/// The centres of a mesh's cells. Every array that goes in or out is in the mesh's own order.
#[pyclass(frozen)]
pub struct Centres {
    tree: Tree,
    triangles: Triangles,
    intruders: OnceLock<Vec<(Triangle, u32)>>,
}

impl Centres {
    /// A row is kept in the slot of its nearest centre, or else of its triangle's nearest corner.
    /// These are the centres that can then hold a row of a triangle, besides its corners.
    fn intruders(&self, at_nearest: bool) -> &[(Triangle, u32)] {
        if at_nearest {
            self.intruders.get_or_init(|| self.triangles.intruders(&self.tree))
        } else {
            &[]
        }
    }

    /// Each pair of a centre that can hold a row, and another corner of that row's triangle.
    fn links(&self, at_nearest: bool) -> impl Iterator<Item = (usize, usize)> {
        let intruders = self.intruders(at_nearest).iter();
        let others = intruders.flat_map(|&(all, own)| all.map(|it| (own as usize, it as usize)));
        self.triangles.corners.iter().flat_map(|&it| sides(it)).chain(others)
    }

    fn in_mesh_order<T: Pod>(&self, values: &[T]) -> Vec<T> {
        let mut ordered = vec![T::zeroed(); values.len()];
        values.iter().zip(&self.tree.cells).for_each(|(&it, &cell)| ordered[cell as usize] = it);
        ordered
    }

    fn rows_of<'a, T>(&self, values: &'a [T], width: usize) -> PyResult<Vec<&'a [T]>> {
        if values.len() != width * self.tree.cells.len() {
            return Err(PyValueError::new_err("the array needs a row for each cell"));
        }
        Ok(self.tree.cells.iter().map(|&cell| &values[cell as usize * width..][..width]).collect())
    }
}

#[pymethods]
impl Centres {
    /// From at least three unit vectors.
    #[new]
    fn new(points: &Bound<'_, PyAny>) -> PyResult<Centres> {
        let values = items::<f64>(points)?;
        Ok(points.py().detach(|| {
            let tree = Tree::new(values.as_chunks().0);
            Centres { triangles: Triangles::new(&tree), tree, intruders: OnceLock::new() }
        }))
    }

    /// The cells that are no corner of any triangle.
    fn isolated(&self) -> Vec<u32> {
        let cells = self.tree.cells.iter().enumerate();
        cells.filter(|it| self.triangles.around(it.0).is_empty()).map(|it| *it.1).collect()
    }

    /// Each triangle's three cells, as uint32.
    fn triangles<'py>(&self, py: Python<'py>) -> Bytes<'py> {
        let corners = self.triangles.corners.as_flattened().iter();
        bytes(py, &Vec::from_iter(corners.map(|&it| self.tree.cells[it as usize])))
    }

    /// The area of the unit sphere that there is for one cell, near each cell.
    fn areas<'py>(&self, py: Python<'py>) -> Bytes<'py> {
        bytes(py, &py.detach(|| self.in_mesh_order(&self.triangles.areas(&self.tree.points))))
    }

    /// Each cell's row and column as uint32, the box's shape, and the axis of the fold.
    fn slot_map<'py>(&self, py: Python<'py>) -> (Bytes<'py>, [u32; 2], Vector) {
        let points = &self.tree.points;
        let map = py.detach(|| slots::slot_map(points, &self.triangles.areas(points)));
        (bytes(py, &self.in_mesh_order(&map.slots)), map.shape, map.up)
    }

    /// The most rows and columns from the slot of any row to a corner of its triangle.
    fn triangle_reach(&self, slots: &Bound<'_, PyAny>, at_nearest: bool) -> PyResult<[u32; 2]> {
        let given = items::<u32>(slots)?;
        let own = self.rows_of(&given, 2)?;
        let widen = |most: [u32; 2], (a, b): (usize, usize)| {
            [0, 1].map(|n| most[n].max(own[a][n].abs_diff(own[b][n])))
        };
        Ok(slots.py().detach(|| self.links(at_nearest).fold([0; 2], widen)))
    }

    /// The most rows and columns from the slot of any row to a cell within a chord of that row.
    fn reach(&self, slots: &Bound<'_, PyAny>, chord: f64, at_nearest: bool) -> PyResult<[u32; 2]> {
        let given = items::<u32>(slots)?;
        let own = Vec::from_iter(self.rows_of(&given, 2)?.iter().map(|it| [it[0], it[1]]));
        Ok(slots.py().detach(|| {
            let extents = self.triangles.extents(&self.tree.points, self.intruders(at_nearest));
            self.tree.reach(&own, &Vec::from_iter(extents.iter().map(|it| it + chord)))
        }))
    }

    /// The most levels by which one height can differ between a row's own column and a corner of
    /// its triangle. `heights` are float32, and rise along each cell's row.
    fn level_shift(
        &self,
        heights: &Bound<'_, PyAny>,
        levels: usize,
        at_nearest: bool,
    ) -> PyResult<usize> {
        let given = items::<f32>(heights)?;
        let columns = self.rows_of(&given, levels)?;
        let is_below = |low: &[f32], high: &[f32]| {
            low.iter().zip(high).fold(true, |all, (low, high)| all & (low <= high))
        };
        Ok(heights.py().detach(|| {
            let mut shift = 0;
            for (a, b) in self.links(at_nearest) {
                let (a, b) = (columns[a], columns[b]);
                while !(is_below(a, &b[shift..]) && is_below(b, &a[shift..])) {
                    shift += 1;
                }
            }
            shift
        }))
    }

    /// For each unit vector, its triangle's cells and then its nearest cell, as uint32; and the
    /// weights of the three, nearest first. The weights of a place that is off the mesh are zeros.
    fn locate<'py>(&self, places: &Bound<'py, PyAny>) -> PyResult<(Bytes<'py>, Bytes<'py>)> {
        let (py, places) = (places.py(), items::<f64>(places)?);
        let locate = |&place: &Vector| {
            let nearest = self.tree.nearest::<1>(place)[0].1 as u32;
            let found = self.triangles.locate(&self.tree, place, nearest).unwrap_or_default();
            let [a, b, c] = found.map(|it| it.0);
            ([a, b, c, nearest].map(|it| self.tree.cells[it as usize]), found.map(|it| it.1))
        };
        let (cells, weights): (Vec<_>, Vec<_>) =
            py.detach(|| by_district(&self.tree, places.as_chunks().0, locate).into_iter().unzip());
        Ok((bytes(py, &cells), bytes(py, &weights)))
    }
}

/// Maps places on all cores, with neighbours in turn. In any other order, each misses the cache.
fn by_district<T: Clone + Default + Send>(
    tree: &Tree,
    places: &[Vector],
    find: impl Fn(&Vector) -> T + Sync,
) -> Vec<T> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let share = places.len().div_ceil(cores).max(MIN_PLACES_A_THREAD);
    let fill = |places: &[Vector], found: &mut [T]| {
        let mut order: Vec<_> = (0..places.len()).collect();
        order.sort_by_cached_key(|&number| tree.district(places[number]));
        order.into_iter().for_each(|number| found[number] = find(&places[number]));
    };
    let mut found = vec![T::default(); places.len()];
    thread::scope(|scope| {
        let mut shares = places.chunks(share).zip(found.chunks_mut(share));
        let own = shares.next();
        for (places, found) in shares {
            scope.spawn(|| fill(places, found));
        }
        own.into_iter().for_each(|(places, found)| fill(places, found));
    });
    found
}
