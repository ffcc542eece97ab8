//! The host for models that are compiled to WebAssembly.

use std::sync::Arc;

use crate::{Failure, Kernel, Model};

/// Checks a model and compiles it for this processor.
pub fn load(model: &Model) -> Result<Arc<dyn Kernel>, Failure> {
    crate::check(model)?;
    Err(Failure::uncertain("this build cannot run WebAssembly"))
}

pub(crate) fn check_module(module: &[u8]) -> Result<(), String> {
    wasmtime::wasmparser::validate(module).map(drop).map_err(|error| error.to_string())
}
