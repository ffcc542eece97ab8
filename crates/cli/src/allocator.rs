//! The allocator. Blocks are made on one thread and freed on another, at gigabytes a second.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, c_char};

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: HugePages = HugePages;

/// A node that has no buffer of this size, such as an idle one, uses no huge pages.
const LARGE_BYTES: usize = 1 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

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

/// jemalloc, with transparent huge pages under large buffers. A step streams through seven copies
/// of its block, and with small pages it waits for a page walk in each every 4 KB.
///
/// The advice is withdrawn when a buffer is freed. Otherwise the operating system would fill the
/// pages that jemalloc gives back again, to make huge pages round the small objects that remain.
struct HugePages;

// SAFETY: jemalloc does all the allocating, and advice changes no memory's contents.
unsafe impl GlobalAlloc for HugePages {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is the same.
        advise(unsafe { Jemalloc.alloc(layout) }, layout.size(), true)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        advise(unsafe { Jemalloc.alloc_zeroed(layout) }, layout.size(), true)
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let old = advise(old, layout.size(), false);
        // SAFETY: likewise.
        advise(unsafe { Jemalloc.realloc(old, layout, bytes) }, bytes, true)
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { Jemalloc.dealloc(advise(start, layout.size(), false), layout) }
    }
}

/// If a buffer is large, says whether the huge pages that it touches are wanted. Returns `start`.
#[inline(always)]
fn advise(start: *mut u8, bytes: usize, is_wanted: bool) -> *mut u8 {
    #[cfg(target_os = "linux")]
    if bytes >= LARGE_BYTES && !start.is_null() {
        let before = start.addr() % HUGE_PAGE_BYTES;
        let length = (before + bytes).next_multiple_of(HUGE_PAGE_BYTES);
        let advice = if is_wanted { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE };
        // SAFETY: this advice is harmless for any addresses, and so is its failure.
        unsafe { libc::madvise(start.wrapping_sub(before).cast(), length, advice) };
    }
    start
}
