//! `stratus.native`: the Python client's loops over bulk data.
//!
//! Each call releases the GIL once for a whole buffer, so a client's threads add up.
//! `python/stratus/native.pyi` has the interface as Python sees it.

mod buffers;
mod cells;
mod chunks;
mod files;
mod tls;
mod trust;

#[pyo3::pymodule]
mod native {
    #[pymodule_export]
    use crate::cells::{pack, weighted_sums};
    #[pymodule_export]
    use crate::chunks::write_compressed;
    #[pymodule_export]
    use crate::files::{read_runs, write_arrays};
    #[pymodule_export]
    use crate::tls::{Session, TlsSettings, UntrustedError};
}
