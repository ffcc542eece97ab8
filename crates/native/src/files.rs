//! Moves many short runs of bytes to or from a file, for `python/stratus/member_files/spooled.py`.

use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::{FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::slice::from_ref;

use pyo3::prelude::*;

use crate::buffers::{Contiguous, Strided};
use crate::cells::interleave;

/// Arrays are joined until a write has this size.
const WRITE_BYTES: usize = 256 << 10;

/// Writes arrays of four axes one after another, each in C order.
#[pyfunction]
pub fn write_arrays(
    py: Python<'_>,
    file: RawFd,
    mut offset: u64,
    arrays: Vec<Bound<'_, PyAny>>,
) -> PyResult<()> {
    let arrays = arrays.iter().map(Strided::of).collect::<PyResult<Vec<_>>>()?;
    let (file, mut joined) = (borrowed(file), Vec::new());
    py.detach(|| {
        for (number, array) in (1..).zip(&arrays) {
            let (start, cells) = (joined.len(), array.shape()[..3].iter().product::<usize>());
            joined.resize(start + cells * array.cell_bytes(), 0);
            interleave(from_ref(array), &mut joined[start..]);
            if joined.len() >= WRITE_BYTES || number == arrays.len() {
                file.write_all_at(&joined, offset)?;
                offset += joined.len() as u64;
                joined.clear();
            }
        }
        Ok(())
    })
}

/// Fills a buffer with a run of the same length from each of `offsets`.
#[pyfunction]
pub fn read_runs(
    py: Python<'_>,
    file: RawFd,
    offsets: Vec<u64>,
    into: &Bound<'_, PyAny>,
) -> PyResult<()> {
    let mut into = Contiguous::of(into)?;
    let (file, into) = (borrowed(file), into.bytes_mut()?);
    let run_bytes = into.len() / offsets.len();
    let mut runs = into.chunks_mut(run_bytes).zip(offsets);
    Ok(py.detach(|| runs.try_for_each(|(run, offset)| file.read_exact_at(run, offset)))?)
}

pub fn borrowed(file: RawFd) -> ManuallyDrop<File> {
    // SAFETY: Python keeps the file open during the call, and this never closes it.
    ManuallyDrop::new(unsafe { File::from_raw_fd(file) })
}
