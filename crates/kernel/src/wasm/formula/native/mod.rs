//! A program as x86-64 code, which keeps its values in registers.
//!
//! For any formula, the code is one loop over the vectors of a column or of some rows. Its only other
//! branch leaves the loop, and it addresses only the program's own columns and rows.
//! The opcodes come from a fixed table,
//! and the formula's constants are data in those columns, so a module cannot choose any code bytes.

mod assemble;
mod instruction;
mod interleaved;
mod lower;
mod packed;

use std::ffi::c_void;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};

use super::column::Column;
pub(super) use lower::Lowering;

/// Executable memory: its address and its length.
pub(super) struct Code(*mut c_void, usize);

// SAFETY: the memory is never written after `new` returns.
unsafe impl Send for Code {}
// SAFETY: likewise.
unsafe impl Sync for Code {}

impl Code {
    fn new(code: &[u8]) -> Option<Code> {
        let (null, writable) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, and as long as `code`.
        unsafe {
            let start = mmap_anonymous(null, code.len(), writable, MapFlags::PRIVATE).ok()?;
            let mapped = Code(start, code.len());
            start.cast::<u8>().copy_from(code.as_ptr(), code.len());
            mprotect(start, code.len(), MprotectFlags::READ | MprotectFlags::EXEC).ok()?;
            Some(mapped)
        }
    }

    /// Returns false if it stopped early, because an item fails or has an unusual value.
    ///
    /// # Safety
    ///
    /// The columns must be its program's, and the processor must have its instructions. A column must
    /// have this many `vectors`, and at least one.
    #[inline(always)]
    pub unsafe fn run(&self, columns: *mut Column, vectors: usize) -> bool {
        type Function = extern "sysv64" fn(*mut Column, usize) -> bool;
        // SAFETY: `assemble` wrote such a function there.
        unsafe { std::mem::transmute::<*mut c_void, Function>(self.0)(columns, vectors) }
    }

    /// The same for a program with rows, on their first `count` items.
    ///
    /// # Safety
    ///
    /// Also, those must fill at least one vector, and every row must have them.
    #[inline(always)]
    pub unsafe fn run_rows(&self, columns: *mut Column, rows: &[*mut u8], count: usize) -> bool {
        type Function = extern "sysv64" fn(*mut Column, *const *mut u8, usize) -> bool;
        // SAFETY: `assemble` wrote such a function there.
        let function = unsafe { std::mem::transmute::<*mut c_void, Function>(self.0) };
        function(columns, rows.as_ptr(), count)
    }
}

impl Drop for Code {
    fn drop(&mut self) {
        // SAFETY: nothing else refers to the mapping.
        _ = unsafe { munmap(self.0, self.1) };
    }
}
