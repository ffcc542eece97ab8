//! Writes the chunks of an export, for `python/stratus/client/exports.py`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::fd::RawFd;

use crc32fast::Hasher;
use pyo3::prelude::*;

use crate::buffers::Strided;
use crate::files::borrowed;

/// How much one system call writes. It stays in the cache from its compression on.
const WRITE_BYTES: usize = 256 << 10;

struct Checksummed<'a>(&'a File, Hasher);

impl Write for Checksummed<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&count| self.1.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes an array of four axes in C order, as one Zstandard frame that states its size and has a
/// checksum. Returns the CRC-32 of what was written.
#[pyfunction]
pub fn write_compressed(
    py: Python<'_>,
    file: RawFd,
    values: &Bound<'_, PyAny>,
    level: i32,
) -> PyResult<u32> {
    let (file, values) = (borrowed(file), Strided::of(values)?);
    let ([depth, height, width, _], cell_bytes) = (values.shape(), values.cell_bytes());
    py.detach(|| {
        let mut to = BufWriter::with_capacity(WRITE_BYTES, Checksummed(&file, Hasher::new()));
        let mut encoder = zstd::Encoder::new(&mut to, level)?;
        encoder.include_checksum(true)?;
        let mut run = vec![0; width * cell_bytes];
        encoder.set_pledged_src_size(Some((depth * height * run.len()) as u64))?;
        for number in 0..depth * height {
            values.copy_run([number / height, number % height, 0], &mut run, cell_bytes);
            encoder.write_all(&run)?;
        }
        encoder.finish()?.flush()?;
        Ok(to.get_ref().1.clone().finalize())
    })
}
