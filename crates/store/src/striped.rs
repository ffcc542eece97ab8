//! Several disks as one, whose pages are dealt to them in stripes.
//!
//! Each disk begins with a label: a superblock that says which part of which whole it is. Every
//! flush gives all the labels one new [generation](crate::generations), in one of their two pages.
//! So after any crash the parts still have a generation in common, and a part that is missing, old
//! or from elsewhere has none. Such a set is refused, and left as it is.
//!
//! Once every part is flushed, the other page gets that generation too. It would otherwise still match
//! a copy from before the flush.

use std::io;
use std::ops::Range;
use std::sync::Mutex;

use crate::generations::Generations;
use crate::store::lock;
use crate::superblock::{PAGES as LABEL_PAGES, Superblock};
use crate::{Disk, Error, PAGE_BYTES};

const STRIPE_PAGES: u64 = 128;

/// Disks that are written and flushed at the same time, each by one thread.
pub struct StripedDisk<D> {
    parts: Vec<Part<D>>,
    /// The generation of the next flush, and whether the labels have been given it.
    next: Mutex<(u64, bool)>,
}

struct Part<D> {
    disk: D,
    generations: Mutex<Generations>,
}

/// Consecutive pages of one part, and where they are in a buffer.
struct Piece {
    part: usize,
    page: u64,
    bytes: Range<usize>,
}

impl<D: Disk> StripedDisk<D> {
    /// Joins `disks`, in any order. They must be all the parts of one whole, or have no data.
    pub fn open(disks: Vec<D>, cluster: u64) -> Result<StripedDisk<D>, Error> {
        let sizes = disks.iter().map(Disk::pages).collect::<io::Result<Vec<_>>>()?;
        let count = disks.len();
        let read_labels = || {
            let read = |(position, disk)| labels(disk, position, cluster);
            disks.iter().enumerate().map(read).collect::<Result<Vec<_>, _>>()
        };
        let mut labels = read_labels()?;
        if sizes.iter().all(|&pages| pages <= LABEL_PAGES) {
            let generation = disks[0].random()?;
            for (place, disk) in disks.iter().enumerate() {
                Superblock::of_part(cluster, disk.random()?, (place, count), generation)
                    .write(disk, 0..LABEL_PAGES)?;
            }
            labels = read_labels()?;
        }
        if let Some(empty) = labels.iter().position(Vec::is_empty) {
            return Err(Error::NoPart(empty));
        }
        let mut places = Vec::from_iter(labels.iter().map(|labels| labels[0].1.place()));
        places.sort_unstable();
        if !places.iter().copied().eq((0..count).map(|place| (place, count))) {
            return Err(Error::MissingParts { parts: places[0].1 });
        }
        let is_common = |&&(page, label): &&(u64, Superblock)| {
            let is_same = |other: &(u64, Superblock)| {
                (other.0, other.1.generation) == (page, label.generation)
            };
            labels.iter().all(|labels| labels.iter().any(is_same))
        };
        let &(common_page, _) = labels[0].iter().find(is_common).ok_or(Error::MixedParts)?;
        // The first flush must leave the common generation in place.
        let first =
            disks[0].random()? / LABEL_PAGES * LABEL_PAGES + (common_page + 1) % LABEL_PAGES;
        let mut labelled = Vec::from_iter(disks.into_iter().zip(labels.iter().map(|it| it[0].1)));
        labelled.sort_by_key(|(_, label)| label.place());
        let part = |(disk, label): (D, Superblock)| Part {
            generations: Generations::read(&disk, label, first).into(),
            disk,
        };
        Ok(StripedDisk {
            parts: labelled.into_iter().map(part).collect(),
            next: (first, false).into(),
        })
    }

    /// Where the `bytes` from `first` on are.
    fn pieces(&self, first: u64, bytes: usize) -> impl Iterator<Item = Piece> {
        let (end, count) = (first + (bytes / PAGE_BYTES) as u64, self.parts.len() as u64);
        (first / STRIPE_PAGES..end.div_ceil(STRIPE_PAGES)).map(move |stripe| {
            let [low, high] = [stripe, stripe + 1].map(|it| (it * STRIPE_PAGES).clamp(first, end));
            Piece {
                part: (stripe % count) as usize,
                page: LABEL_PAGES + stripe / count * STRIPE_PAGES + low % STRIPE_PAGES,
                bytes: (low - first) as usize * PAGE_BYTES..(high - first) as usize * PAGE_BYTES,
            }
        })
    }

    /// Runs `work` on every part at once, and waits for all of them even if one fails.
    fn on_each(&self, work: impl Fn(usize, &Part<D>) -> io::Result<()> + Sync) -> io::Result<()> {
        std::thread::scope(|scope| {
            let mut others = Vec::new();
            for (place, part) in self.parts.iter().enumerate().skip(1) {
                let work = &work;
                others.push(
                    std::thread::Builder::new().spawn_scoped(scope, move || work(place, part))?,
                );
            }
            let first = work(0, &self.parts[0]);
            others
                .into_iter()
                .map(|other| other.join().expect("no thread panics"))
                .fold(first, Result::and)
        })
    }

    /// Gives the labels the next generation, unless that has been done since the last flush.
    fn begin(&self) -> io::Result<()> {
        let (generation, has_begun) = &mut *lock(&self.next);
        if !*has_begun {
            for Part { disk, generations } in &self.parts {
                lock(generations).begin(disk, *generation)?;
            }
            *has_begun = true;
        }
        Ok(())
    }
}

/// The sound labels of `disk`, with their pages. One unreadable page is no failure.
fn labels(
    disk: &impl Disk,
    position: usize,
    cluster: u64,
) -> Result<Vec<(u64, Superblock)>, Error> {
    let (mut labels, mut failure) = (Vec::new(), None);
    for page in 0..LABEL_PAGES.min(disk.pages()?) {
        match Superblock::read(disk, page) {
            Ok(copies) => labels.extend(copies.into_iter().map(|copy| (page, copy))),
            Err(error) => failure = Some(error),
        }
    }
    if labels.iter().any(|(_, label)| !label.is_part(cluster)) {
        return Err(Error::NoPart(position));
    }
    failure.filter(|_| labels.is_empty()).map_or(Ok(labels), Err)
}

impl<D: Disk> Disk for StripedDisk<D> {
    fn pages(&self) -> io::Result<u64> {
        (0..).zip(&self.parts).try_fold(0, |end, (place, part)| {
            let Some(last) = part.disk.pages()?.checked_sub(LABEL_PAGES + 1) else {
                return Ok(end);
            };
            let stripe = last / STRIPE_PAGES * self.parts.len() as u64 + place;
            Ok(end.max(stripe * STRIPE_PAGES + last % STRIPE_PAGES + 1))
        })
    }

    fn spare_pages(&self) -> io::Result<u64> {
        let least = |least: u64, part: &Part<D>| part.disk.spare_pages().map(|it| it.min(least));
        Ok(self.parts.iter().try_fold(u64::MAX, least)?.saturating_mul(self.parts.len() as u64))
    }

    fn read(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.pieces(page, buffer.len())
            .try_for_each(|it| self.parts[it.part].disk.read(it.page, &mut buffer[it.bytes]))
    }

    fn read_uncached(&self, page: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.pieces(page, buffer.len()).try_for_each(|it| {
            self.parts[it.part].disk.read_uncached(it.page, &mut buffer[it.bytes])
        })
    }

    fn write(&self, page: u64, buffer: &[u8]) -> io::Result<()> {
        self.begin()?;
        let pieces = || self.pieces(page, buffer.len());
        let write = |it: Piece| self.parts[it.part].disk.write(it.page, &buffer[it.bytes]);
        if buffer.len() <= STRIPE_PAGES as usize * PAGE_BYTES {
            return pieces().try_for_each(write);
        }
        self.on_each(|place, _| pieces().filter(|it| it.part == place).try_for_each(write))
    }

    fn flush(&self) -> io::Result<()> {
        self.begin()?;
        let (generation, has_begun) = &mut *lock(&self.next);
        *has_begun = false;
        self.on_each(|_, part| Ok(lock(&part.generations).end_group(&part.disk)?))?;
        *generation = generation.wrapping_add(1);
        self.parts.iter().try_for_each(|it| Ok(lock(&it.generations).repeat_last(&it.disk)?))
    }

    fn check(&self) -> io::Result<()> {
        self.parts.iter().try_for_each(|Part { disk, generations }| {
            disk.check()?;
            Ok(lock(generations).check(disk)?)
        })
    }

    fn truncate(&self, pages: u64) -> io::Result<()> {
        let round = STRIPE_PAGES * self.parts.len() as u64;
        (0..).zip(&self.parts).try_for_each(|(place, part)| {
            let in_last_round =
                (pages % round).saturating_sub(place * STRIPE_PAGES).min(STRIPE_PAGES);
            let kept = LABEL_PAGES + pages / round * STRIPE_PAGES + in_last_round;
            part.disk.truncate(kept.min(part.disk.pages()?))
        })
    }

    fn random(&self) -> io::Result<u64> {
        self.parts[0].disk.random()
    }
}
