//! Finding the whole records on a disk, in one pass. A large disk is read by several threads.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::disk::Buffer;
use crate::fragment::{self, Fragment, Place, Stamp};
use crate::space::Extent;
use crate::superblock::Superblock;
use crate::{Disk, Entry, Error, PAGE_BYTES};

/// The size of one read. At twice the longest fragment, each fragment is whole in some read.
const WINDOW_PAGES: u64 = 2 * fragment::MAX_PAGES;
/// The memory that each thread reads into.
pub const THREAD_BUFFER_BYTES: u64 = WINDOW_PAGES * PAGE_BYTES as u64;
/// Each thread reads at least this many pages.
const MIN_THREAD_PAGES: u64 = 4 * WINDOW_PAGES;
/// This many unreadable pages in a row, or in one read, are not bad sectors, but a part of the disk that is away,
/// such as one stripe of a parallel file system.
const OUTAGE_PAGES: usize = 256;
/// The file's last stripe can be shorter. It is taken to be away if it has at least this many pages.
const LAST_OUTAGE_PAGES: usize = 16;

/// What a disk holds.
pub struct Recovered {
    /// The newest complete version of each name.
    pub records: BTreeMap<Vec<u8>, (Entry, Place)>,
    /// A sequence number beyond any that was seen.
    pub next_sequence: u64,
    /// The pages that may hold a record which only a bad sector kept from being found. They may
    /// overlap each other, the records that were found, and the disk's end.
    pub doubtful: Vec<Extent>,
    /// The pages that could not be read.
    pub bad_pages: Vec<u64>,
}

/// The valid fragments of one version of a record, by their offsets in its payload.
struct Writing {
    entry: Entry,
    found_bytes: u64,
    extents: BTreeMap<u64, Extent>,
}

/// Finds the records that lie wholly within `extents`, no two of which touch. The caller will reuse
/// all other pages, so this fails if the disk cannot be read, but for some bad sectors. It counts
/// its reads in `reads`.
pub fn recover(
    disk: &dyn Disk,
    secret: u128,
    extents: &[Extent],
    max_threads: u64,
    reads: &AtomicU64,
) -> Result<Recovered, Error> {
    let writings = Mutex::new(BTreeMap::<Stamp, Writing>::new());
    let found = |fragment: Fragment, extent| {
        let mut writings = writings.lock().expect("no thread panics");
        let writing = writings.entry(fragment.stamp).or_insert_with(|| {
            let (name, label) = (fragment.name.to_vec(), fragment.label.to_vec());
            let entry = Entry { name, label, bytes: fragment.total_bytes };
            Writing { entry, found_bytes: 0, extents: BTreeMap::new() }
        });
        writing.found_bytes += fragment.part.len() as u64;
        writing.extents.insert(fragment.offset, extent);
    };
    // Each fragment is handled by the thread in whose range it begins.
    let pages: u64 = extents.iter().map(|extent| extent.pages).sum();
    let threads = (pages / MIN_THREAD_PAGES).clamp(1, max_threads);
    let scan = |thread: u64| -> io::Result<Vec<u64>> {
        let (cuts, mut before) = ([thread, thread + 1].map(|cut| pages * cut / threads), 0);
        let (mut buffer, mut bad_pages) = (Buffer::default(), Vec::new());
        for extent in extents {
            let page = |cut: u64| extent.first + cut.saturating_sub(before).min(extent.pages);
            bad_pages.extend(each_piece(
                disk,
                secret,
                page(cuts[0])..page(cuts[1]),
                extent.end(),
                &mut buffer,
                reads,
                found,
            )?);
            before += extent.pages;
        }
        Ok(bad_pages)
    };
    let scanned: io::Result<Vec<u64>> = std::thread::scope(|scope| {
        let others = Vec::from_iter((1..threads).map(|thread| scope.spawn(move || scan(thread))));
        let mut bad_pages = scan(0)?;
        for other in others {
            bad_pages.extend(other.join().expect("no thread panics")?);
        }
        Ok(bad_pages)
    });
    let bad_pages = scanned.map_err(Error::Failed)?;
    let mut doubtful = Vec::from_iter(bad_pages.iter().copied().map(around));
    let writings = writings.into_inner().expect("no thread panics");
    let next_sequence = writings.last_key_value().map_or(0, |(stamp, _)| stamp.sequence + 1);
    let mut records = BTreeMap::new();
    for (stamp, Writing { entry, found_bytes, extents }) in writings {
        if found_bytes == entry.bytes {
            let place = Place { stamp, extents: extents.into_values().collect() };
            records.insert(entry.name.clone(), (entry, place));
        } else if !doubtful.is_empty() {
            doubtful.extend(extents.into_values());
        }
    }
    Ok(Recovered { records, next_sequence, doubtful, bad_pages })
}

/// The pages of any fragment that has `page` in it.
fn around(page: u64) -> Extent {
    let first = page.saturating_sub(fragment::MAX_PAGES);
    Extent { first, pages: page + fragment::MAX_PAGES - first }
}

/// Finds the fragments that begin in `range` and end by page `end`. Returns the bad pages.
fn each_piece(
    disk: &dyn Disk,
    secret: u128,
    range: Range<u64>,
    end: u64,
    buffer: &mut Buffer,
    reads: &AtomicU64,
    found: impl Fn(Fragment, Extent),
) -> io::Result<Vec<u64>> {
    let (mut page, mut bad_pages) = (range.start, Vec::new());
    while page < range.end {
        let window = Extent { first: page, pages: WINDOW_PAGES.min(end - page) };
        let bytes = buffer.pages(window.pages);
        bad_pages.extend(read_what_can_be_read(disk, page, bytes)?);
        reads.fetch_add(1, Relaxed);
        while page < window.end().min(range.end) {
            let rest = &bytes[(page - window.first) as usize * PAGE_BYTES..];
            let claimed = fragment::claimed_pages(secret, rest);
            if claimed.is_some_and(|pages| page + pages > window.end()) && window.end() < end {
                break;
            }
            // Skip only one page of an invalid fragment: other records may be on the rest.
            let fragment = Fragment::verify(secret, page, rest);
            let extent =
                Extent { first: page, pages: fragment.as_ref().map_or(1, Fragment::pages) };
            if let Some(fragment) = fragment {
                found(fragment, extent);
            }
            page = extent.end();
        }
    }
    Ok(bad_pages)
}

/// Reads a range, page by page after an error, so that a bad sector hides only its own record.
/// Returns the bad pages.
fn read_what_can_be_read(disk: &dyn Disk, first: u64, bytes: &mut [u8]) -> io::Result<Vec<u64>> {
    let mut bad_pages = Vec::new();
    if disk.read(first, bytes).is_ok() {
        return Ok(bad_pages);
    }
    for (page, bytes) in (first..).zip(bytes.chunks_mut(PAGE_BYTES)) {
        let Err(error) = disk.read(page, bytes) else { continue };
        if error.kind() != io::ErrorKind::UnexpectedEof {
            // A bad sector fails both before and after a read that succeeds, and again later.
            let fails_again = |_| Superblock::is_readable(disk) && disk.read(page, bytes).is_err();
            let is_bad = (0..2).all(fails_again);
            if !is_bad && disk.read(page, bytes).is_ok() {
                continue;
            }
            let begins_run = bad_pages.last().is_none_or(|last| last + 1 < page);
            bad_pages.push(page);
            if !is_bad || bad_pages.len() == OUTAGE_PAGES || begins_run && is_in_outage(disk, page)
            {
                return Err(error);
            }
        }
        bytes.fill(0);
    }
    Ok(bad_pages)
}

/// Whether `page` is one of [`OUTAGE_PAGES`] unreadable pages in a row, or of fewer that end the
/// file. A scan may cover only a few of them.
fn is_in_outage(disk: &dyn Disk, page: u64) -> bool {
    let mut buffer = Buffer::default();
    let mut fails = |page: &u64| {
        let read = disk.read(*page, buffer.pages(1));
        read.is_err_and(|error| error.kind() != io::ErrorKind::UnexpectedEof)
    };
    let before = (0..page).rev().take(OUTAGE_PAGES).take_while(&mut fails).count();
    let end = disk.pages().unwrap_or(u64::MAX);
    let after = (page..end).take(OUTAGE_PAGES).take_while(&mut fails).count();
    before + after >= if page + after as u64 == end { LAST_OUTAGE_PAGES } else { OUTAGE_PAGES }
}
