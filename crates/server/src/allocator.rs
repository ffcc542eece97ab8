//! The allocator. Blocks are made on one thread and freed on another, at gigabytes a second.

use std::ffi::{CStr, c_char};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - One arena, large buffers included, so that what any thread frees serves every other.
/// - Freed pages are kept for half a minute: the next iteration finds them mapped, and a node that
///   has gone idle gives them back.
const OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,dirty_decay_ms:30000";

#[repr(transparent)]
struct Options(*const c_char);

// SAFETY: it points to a constant.
unsafe impl Sync for Options {}

/// jemalloc reads this symbol before the first allocation.
#[unsafe(export_name = "_rjem_malloc_conf")]
static CONFIGURATION: Options = Options(OPTIONS.as_ptr());
