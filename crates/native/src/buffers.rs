//! Python's buffers as slices.
//!
//! As with `socket.recv_into`, the caller lets no other thread use a buffer that is being written.

use pyo3::buffer::PyUntypedBuffer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// A buffer in C order. Its owner can neither move nor free it while this exists.
pub struct Contiguous(PyUntypedBuffer);

impl Contiguous {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<Contiguous> {
        let buffer = PyUntypedBuffer::get(object)?;
        match buffer.is_c_contiguous() {
            true => Ok(Contiguous(buffer)),
            false => Err(PyValueError::new_err("the buffer is not contiguous")),
        }
    }

    pub fn bytes(&self) -> &[u8] {
        match self.0.len_bytes() {
            0 => &[],
            // SAFETY: the buffer is contiguous, and stays exported for as long as `self` lives.
            length => unsafe { std::slice::from_raw_parts(self.0.buf_ptr().cast(), length) },
        }
    }

    pub fn bytes_mut(&mut self) -> PyResult<&mut [u8]> {
        match self.0.len_bytes() {
            _ if self.0.readonly() => Err(PyValueError::new_err("the buffer is read-only")),
            0 => Ok(&mut []),
            length => {
                // SAFETY: as in `bytes`, and the buffer is writable.
                Ok(unsafe { std::slice::from_raw_parts_mut(self.0.buf_ptr().cast(), length) })
            }
        }
    }
}

/// An array with the axes z, y, x and member, and any strides. Its items have 4 or 8 bytes.
pub struct Strided {
    buffer: PyUntypedBuffer,
    shape: [usize; 4],
    strides: [isize; 4],
}

impl Strided {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<Strided> {
        let buffer = PyUntypedBuffer::get(object)?;
        let layout = (buffer.shape().try_into(), buffer.strides().try_into());
        match (layout, buffer.item_size(), buffer.suboffsets()) {
            ((Ok(shape), Ok(strides)), 4 | 8, None) => Ok(Strided { buffer, shape, strides }),
            _ => Err(PyValueError::new_err("a field has four axes, and items of 4 or 8 bytes")),
        }
    }

    pub fn shape(&self) -> [usize; 4] {
        self.shape
    }

    /// The size of all the members of one cell.
    pub fn cell_bytes(&self) -> usize {
        self.shape[3] * self.buffer.item_size()
    }

    /// Copies the cells from `first` on along x, one to the start of every `step` bytes of `to`.
    pub fn copy_run(&self, first: [usize; 3], to: &mut [u8], step: usize) {
        let (members, item_bytes) = (self.shape[3], self.buffer.item_size());
        // A copy of a constant length needs no call.
        match item_bytes {
            _ if members > 1 && self.strides[3] == item_bytes as isize => {
                self.copy_items(first, to, step, 1, self.cell_bytes());
            }
            4 => self.copy_items(first, to, step, members, 4),
            _ => self.copy_items(first, to, step, members, 8),
        }
    }

    #[inline(always)]
    fn copy_items(
        &self,
        first: [usize; 3],
        to: &mut [u8],
        step: usize,
        items: usize,
        bytes: usize,
    ) {
        let ([z, y, x], count) = (first, to.len().div_ceil(step));
        assert!(z < self.shape[0] && y < self.shape[1] && x + count <= self.shape[2]);
        assert!(count > 0 && (count - 1) * step + items * bytes <= to.len());
        let (from, to, strides) =
            (self.buffer.buf_ptr().cast::<u8>(), to.as_mut_ptr(), self.strides);
        let start: isize = first.iter().zip(strides).map(|(&at, by)| at as isize * by).sum();
        for item in 0..items {
            for cell in 0..count {
                let offset = start + cell as isize * strides[2] + item as isize * strides[3];
                // SAFETY: by the assertions, the item is in the array and its place is in `to`.
                unsafe { from.offset(offset).copy_to(to.add(cell * step + item * bytes), bytes) };
            }
        }
    }
}
