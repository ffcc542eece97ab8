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
