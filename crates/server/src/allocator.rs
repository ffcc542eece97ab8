//! The allocator. Blocks are made on one thread and freed on another, at gigabytes a second.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::fs::File;
use std::io::{self, Read};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use stratus_node::{MemoryPool, MemoryUse};
use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_TCACHE_NONE, mallctl, mallocx, rallocx, sdallocx};

use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// The largest buffer that is zeroed by writing: the largest block. jemalloc zeroes a reused
/// buffer of 16 KiB or more by releasing its pages, and the page faults cost much more than
/// writing. A larger buffer may never be touched in full.
const MAX_WRITTEN_ZEROS: usize = 16 << 20;

/// Free pages are released when the resident memory is within the limit divided by this, or on a
/// small node within `MIN_RELEASE_MARGIN_BYTES`, which it can allocate between two measurements.
const RELEASE_MARGIN_DIVISOR: u64 = 16;
const MIN_RELEASE_MARGIN_BYTES: u64 = 40 << 20;
/// Huge pages are used while the resident memory is this far from that margin.
const HUGE_PAGE_MARGIN_BYTES: u64 = 512 << 20;
/// How fast a node takes pages that it has not just allocated. The monitor sleeps until those could
/// have reached the margin, or until an allocation reaches it.
const MAX_GROWTH_BYTES_PER_S: f64 = 1e8;
/// A node that allocates less than its resident memory in this time is idle, and releases its free pages.
const IDLE_PERIOD: Duration = Duration::from_secs(30);
const MIN_MONITOR_PERIOD: Duration = Duration::from_millis(10);
const MAX_MONITOR_PERIOD: Duration = Duration::from_secs(1);

/// A thread adds up its allocations to this size before it counts them. At least the second figure may
/// be allocated between two measurements.
const MIN_COUNTED_BYTES: usize = 64 << 10;
const MIN_ALLOWANCE_BYTES: i64 = 4 << 20;

/// Each thread keeps the objects of up to 32 KiB that it has freed, and no other thread can release
/// them. That comes to about 10 MiB, so a node with less memory than the first figure keeps only
/// objects of up to the second.
const MIN_CACHING_LIMIT_BYTES: u64 = 1 << 30;
const MAX_CACHED_BYTES: usize = 128;

static MONITOR: OnceLock<Thread> = OnceLock::new();
static POOL: OnceLock<Arc<MemoryPool>> = OnceLock::new();
static IS_SMALL_NODE: AtomicBool = AtomicBool::new(false);
/// What has been allocated in the present `IDLE_PERIOD`.
static ALLOCATED_BYTES: AtomicU64 = AtomicU64::new(0);
/// The resident memory above which free pages are released.
static THRESHOLD_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);
/// What may be allocated before the resident memory could pass the threshold.
static ALLOWANCE_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);

thread_local!(static UNCOUNTED_BYTES: Cell<usize> = const { Cell::new(0) });

struct Allocator;

// SAFETY: each method keeps its caller's promises to jemalloc.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        // SAFETY: see above.
        unsafe { allocate(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        // SAFETY: likewise, and the zeros fill exactly what was allocated.
        unsafe {
            if layout.size() > MAX_WRITTEN_ZEROS {
                return Jemalloc.alloc_zeroed(layout);
            }
            let start = allocate(layout);
            if !start.is_null() {
                start.write_bytes(0, layout.size());
            }
            start
        }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        make_room(bytes);
        // SAFETY: see above.
        unsafe {
            match uncached_flags(bytes, layout.align()) {
                Some(flags) => rallocx(start.cast(), bytes, flags).cast(),
                None => Jemalloc.realloc(start, layout, bytes),
            }
        }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        // SAFETY: see above.
        unsafe {
            match uncached_flags(layout.size(), layout.align()) {
                Some(flags) => sdallocx(start.cast(), layout.size(), flags),
                None => Jemalloc.dealloc(start, layout),
            }
        }
    }
}

/// # Safety
///
/// As for [`GlobalAlloc::alloc`].
unsafe fn allocate(layout: Layout) -> *mut u8 {
    // SAFETY: the size is not zero, and the flags have the alignment.
    unsafe {
        match uncached_flags(layout.size(), layout.align()) {
            Some(flags) => mallocx(layout.size(), flags).cast(),
            None => Jemalloc.alloc(layout),
        }
    }
}

/// The flags for an object that must bypass the thread's cache. An object may be made with the cache
/// and freed without it, or the reverse.
fn uncached_flags(bytes: usize, align: usize) -> Option<c_int> {
    let is_uncached = bytes > MAX_CACHED_BYTES && IS_SMALL_NODE.load(Relaxed);
    is_uncached.then(|| MALLOCX_TCACHE_NONE | MALLOCX_ALIGN(align))
}

/// Releases free pages first, if `bytes` more could take the node close to its limit. On busy cores
/// the monitor is too late for that.
fn make_room(bytes: usize) {
    let bytes = UNCOUNTED_BYTES.get() + bytes;
    UNCOUNTED_BYTES.set(if bytes < MIN_COUNTED_BYTES { bytes } else { 0 });
    let wanted = i64::try_from(bytes).unwrap_or(i64::MAX);
    if bytes < MIN_COUNTED_BYTES {
        return;
    }
    stratus_node::announcements::announce_allocation(bytes);
    ALLOCATED_BYTES.fetch_add(bytes as u64, Relaxed);
    if ALLOWANCE_BYTES.fetch_sub(wanted, Relaxed) < wanted {
        renew_allowance(wanted);
    }
}

/// Measures the room, and releases free pages unless `wanted` bytes fit in it.
fn renew_allowance(wanted: i64) {
    let room = THRESHOLD_BYTES.load(Relaxed) - with_children().unwrap_or(0) as i64;
    if room < wanted {
        release_free_pages();
        MONITOR.get().into_iter().for_each(Thread::unpark);
    }
    ALLOWANCE_BYTES.store(room.saturating_sub(wanted).max(MIN_ALLOWANCE_BYTES), Relaxed);
}

/// - One arena, large buffers included, so that what any thread frees serves every other.
/// - Freed pages are kept for half a minute: the next iteration finds them mapped. In a node, the
///   [`monitor`] decides instead.
/// - A free range serves a buffer of any size. By default it serves none that is 64 times smaller,
///   so once a cycle's states have merged into one range, the next cycle would take new pages.
/// - Huge pages are asked for, and [`allow_huge_pages`] decides whether they are given.
const OPTIONS: &CStr =
    c"narenas:1,oversize_threshold:0,dirty_decay_ms:30000,lg_extent_max_active_fit:63,thp:always";

#[repr(transparent)]
struct Options(*const c_char);

// SAFETY: it points to a constant.
unsafe impl Sync for Options {}

/// jemalloc reads this symbol before the first allocation.
#[unsafe(export_name = "_rjem_malloc_conf")]
static CONFIGURATION: Options = Options(OPTIONS.as_ptr());

/// Sets `oversize_threshold` on the first arena, which is created before the options are read. With
/// the default, jemalloc releases every free range of 8 MiB at once, which is a few blocks.
pub fn keep_large_runs() {
    set_to_never(c"arena.0.oversize_threshold");
}

/// Gives a setting the largest `size_t`, which is also the `ssize_t` of -1.
fn set_to_never(name: &CStr) {
    let mut never = usize::MAX;
    let (value, size) = ((&raw mut never).cast(), size_of::<usize>());
    // SAFETY: jemalloc checks the setting's size, and its old value is not asked for.
    let error = unsafe { mallctl(name.as_ptr(), null_mut(), null_mut(), value, size) };
    debug_assert_eq!(error, 0);
}

/// A huge page saves 512 page faults and many misses of the TLB, which are slow in a virtual
/// machine. But it is resident as a whole, so only a node with memory to spare takes them.
pub fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!is_allowed).ok();
}

/// Starts a thread that tells `pool` the resident memory, and releases the allocator's free pages
/// when the node is close to its limit. It ends at once on a system without `/proc`.
pub fn monitor(pool: Arc<MemoryPool>) -> io::Result<()> {
    fit_thread_caches(pool.limit_bytes());
    let margin = (pool.limit_bytes() / RELEASE_MARGIN_DIVISOR).max(MIN_RELEASE_MARGIN_BYTES);
    let threshold = pool.limit_bytes().saturating_sub(margin).max(pool.capacity_bytes());
    THRESHOLD_BYTES.store(i64::try_from(threshold).unwrap_or(i64::MAX), Relaxed);
    ALLOWANCE_BYTES.store(0, Relaxed);
    POOL.get_or_init(|| pool.clone()).set_page_releaser(|| renew_allowance(0));
    let watch = move || {
        MONITOR.get_or_init(std::thread::current);
        let mut peak = pool.limit_bytes();
        if resident_bytes().is_some() {
            // jemalloc's decay releases whole ranges, so it would take gigabytes between two cycles.
            set_to_never(c"arena.0.dirty_decay_ms");
        }
        let mut period_began = Instant::now();
        while let Some(mut resident) = with_children() {
            if period_began.elapsed() >= IDLE_PERIOD {
                period_began = Instant::now();
                if ALLOCATED_BYTES.swap(0, Relaxed) < resident {
                    release_free_pages();
                }
            }
            let (is_close, before_release) = (resident > threshold, resident);
            if is_close {
                release_free_pages();
                resident = with_children().unwrap_or(resident);
            }
            allow_huge_pages(resident + HUGE_PAGE_MARGIN_BYTES < threshold);
            let is_charged = pool.used_bytes(MemoryUse::Other) > 0;
            let free = || if is_charged { free_bytes() } else { 0 };
            pool.set_resident(resident, (!is_close).then(free));
            pool.request_eviction();
            if before_release > peak {
                peak = before_release;
                let uses = Vec::from_iter(pool.usage().by_use().map(|(name, it)| (name, it >> 20)));
                let (resident_mib, after_mib) = (peak >> 20, resident >> 20);
                tracing::warn!(resident_mib, after_mib, ?uses, "this node has passed its --memory");
            }
            // What a child process takes wakes nothing here.
            let is_alone = pool.used_bytes(MemoryUse::Helpers) == 0;
            let room_bytes = if is_alone { threshold.saturating_sub(resident) } else { 0 };
            let room_s = room_bytes as f64 / MAX_GROWTH_BYTES_PER_S;
            let period = Duration::from_secs_f64(room_s);
            std::thread::park_timeout(period.clamp(MIN_MONITOR_PERIOD, MAX_MONITOR_PERIOD));
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

fn fit_thread_caches(limit_bytes: u64) {
    IS_SMALL_NODE.store(limit_bytes < MIN_CACHING_LIMIT_BYTES, Relaxed);
}

/// The resident memory, with what the child processes have or are about to take.
fn with_children() -> Option<u64> {
    Some(resident_bytes()? + POOL.get().map_or(0, |pool| pool.used_bytes(MemoryUse::Helpers)))
}

/// The resident memory, with the program's own code. It allocates too little to be counted.
fn resident_bytes() -> Option<u64> {
    let mut status = String::with_capacity(4096);
    let file = File::open("/proc/self/status").ok()?;
    file.take(MIN_COUNTED_BYTES as u64 / 4).read_to_string(&mut status).ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The size of the free pages that have not been released. Some may never have been touched.
fn free_bytes() -> u64 {
    let (mut epoch, mut pages, mut size) = (0u64, 0usize, size_of::<usize>());
    let name = c"stats.arenas.0.pdirty";
    // SAFETY: jemalloc checks the size of each value. Writing the epoch updates its statistics.
    let errors = unsafe {
        [
            mallctl(c"epoch".as_ptr(), null_mut(), null_mut(), (&raw mut epoch).cast(), 8),
            mallctl(name.as_ptr(), (&raw mut pages).cast(), &raw mut size, null_mut(), 0),
        ]
    };
    debug_assert_eq!(errors, [0; 2]);
    (pages * rustix::param::page_size()) as u64
}

fn release_free_pages() {
    let name = c"arena.0.purge";
    // SAFETY: this command takes no value and returns none.
    let error = unsafe { mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    debug_assert_eq!(error, 0);
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::collections::BTreeSet;
    use std::hint::black_box;
    use std::sync::{Barrier, Mutex};

    /// Held by a test that frees large ranges and expects to get them again.
    static FREE_RANGES: Mutex<()> = Mutex::new(());

    /// The page faults of this thread so far.
    fn faults() -> usize {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(')').unwrap().1.split_whitespace().nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn the_blocks_of_the_next_iteration_reuse_the_pages_of_freed_blocks() {
        let _alone = FREE_RANGES.lock();
        super::keep_large_runs();
        super::release_free_pages();
        let iterate = || {
            let before = faults();
            let mut blocks = black_box([(); 16].map(|()| vec![0u8; 4 << 20]));
            blocks.iter_mut().for_each(|block| block.fill(1));
            drop(black_box(blocks));
            faults() - before
        };
        let (first, second) = (iterate(), iterate());
        assert!(second < first / 4, "{first} faults, then {second}");
    }

    #[test]
    fn small_buffers_reuse_the_pages_of_a_large_free_range() {
        let _alone = FREE_RANGES.lock();
        super::keep_large_runs();
        super::release_free_pages();
        let freed = black_box(vec![1u8; 64 << 20]).as_ptr_range();
        assert!(super::free_bytes() >= 32 << 20);
        let buffers = black_box([(); 512].map(|()| vec![1u8; 256 << 10]));
        let reused = buffers.iter().filter(|it| freed.contains(&it.as_ptr())).count();
        assert!(reused > 128, "{reused} buffers are in the freed range");
    }

    #[test]
    fn on_a_small_node_what_one_thread_frees_serves_the_others() {
        const THREADS: usize = 32;
        const OBJECTS: usize = 8;
        super::fit_thread_caches(128 << 20);
        let (addresses, end) = (Mutex::new(BTreeSet::new()), Barrier::new(THREADS));
        let work = || {
            let mut addresses = addresses.lock().unwrap();
            let objects = black_box([(); OBJECTS].map(|()| vec![1u8; 14 << 10]));
            addresses.extend(objects.iter().map(|object| object.as_ptr().addr()));
            drop(objects);
            drop(addresses);
            // A thread that ends gives up its cache.
            end.wait();
        };
        std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
        let used = addresses.into_inner().unwrap().len();
        assert!(used < THREADS * OBJECTS * 3 / 4, "{used} places were used");
    }
}
