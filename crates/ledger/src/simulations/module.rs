//! A model's module, which is kept in a file. The ledger has only its hash.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratus_kernel::{Model, Source};
use twox_hash::XxHash3_128;

use crate::Definition;

/// The kernel interface of storage format 9. Its modules could draw random numbers, but were stored
/// without [`StoredModule::reads_row_numbers`].
const UNMARKED_INTERFACE: u32 = 3;

/// Stands for a module that has been taken out of a [`Definition`].
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct StoredModule {
    hash: u128,
    /// The module's size.
    pub bytes: u64,
    /// The size of its native code on the node that checked it, or 0 if that is unknown.
    #[serde(with = "crate::since_format_7")]
    pub native_bytes: u64,
    /// Whether its results depend on how rows are divided into batches. False if that is unknown.
    #[serde(with = "crate::since_format_10")]
    pub reads_row_numbers: bool,
    /// The most memory that compiling it took on the node that checked it, or 0 if that is unknown.
    #[serde(default, with = "crate::since_format_11")]
    pub compile_bytes: u64,
}

/// What a node learns of a model by compiling it.
#[derive(Clone, Copy, Debug, Default)]
pub struct CompileCost {
    /// The size of the native code.
    pub native_bytes: u64,
    /// The most memory that the compiler had.
    pub peak_bytes: u64,
}

impl StoredModule {
    /// Records what compiling the module costs.
    pub fn set_cost(&mut self, cost: CompileCost) {
        (self.native_bytes, self.compile_bytes) = (cost.native_bytes, cost.peak_bytes);
    }
}

impl PartialEq for StoredModule {
    /// The native code of one module differs between processors.
    fn eq(&self, other: &StoredModule) -> bool {
        (self.hash, self.bytes) == (other.hash, other.bytes)
    }
}

impl Definition {
    /// Whether both have the same module, and so share its compiled code on a node.
    pub(crate) fn has_module_of(&self, other: &Definition) -> bool {
        self.stored_module == other.stored_module && self.model.module == other.model.module
    }

    /// Whether the results may depend on how rows are divided into batches.
    pub fn may_read_row_numbers(&self) -> bool {
        let is_marked = self.stored_module.is_some_and(|it| it.reads_row_numbers);
        is_marked || self.model.interface == UNMARKED_INTERFACE
    }

    /// Takes the module and its source lines out of the model, as the contents of a file. Gives
    /// `None` if the model has no module.
    pub fn take_module(&mut self) -> Option<Bytes> {
        let reads_row_numbers = stratus_kernel::reads_row_numbers(&self.model);
        let module = Some(std::mem::take(&mut self.model.module)).filter(|it| !it.is_empty())?;
        let (hash, bytes) = (XxHash3_128::oneshot(&module), module.len() as u64);
        self.stored_module = Some(StoredModule {
            hash,
            bytes,
            native_bytes: 0,
            reads_row_numbers,
            compile_bytes: 0,
        });
        let source = std::mem::take(&mut self.model.source);
        let contents = (module, &source, &source.functions);
        Some(postcard::to_stdvec(&contents).expect("bytes and strings can be encoded").into())
    }

    /// The whole model, given the bytes from [`Definition::take_module`]. `None` for any other
    /// bytes.
    pub fn model_with(&self, file: &[u8]) -> Option<Model> {
        let ((module, mut source), rest): ((Bytes, Source), _) =
            postcard::take_from_bytes(file).ok()?;
        // Before storage format 11, the file ended here.
        if !rest.is_empty() {
            source.functions = postcard::from_bytes(rest).ok()?;
        }
        let is_its = self.stored_module?.hash == XxHash3_128::oneshot(&module);
        is_its.then(|| Model { module, source, ..self.model.clone() })
    }
}
