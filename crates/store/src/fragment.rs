//! A part of a record on consecutive pages: a header, some of the payload, then zeros.
//!
//! Each fragment describes itself, so it can be found and verified without any other page.

use std::ops::Range;

use bytes::{Buf, BufMut};
use twox_hash::XxHash3_64;

use crate::disk::pages_for;
use crate::space::Extent;
use crate::{MAX_LABEL_BYTES, MAX_NAME_BYTES, PAGE_BYTES};

/// The longest fragment, which bounds the memory for one read or write.
pub const MAX_PAGES: u64 = 1024;

/// The size of the secret and the checksum. The checksum covers everything after it.
const SEAL_BYTES: usize = 16 + 8;
const FIXED_BYTES: usize = SEAL_BYTES + 4 * 8 + 4 + 1 + 2;

/// Identifies and orders the versions of a record. Each write makes a new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    /// A number greater than that of any fragment that was readable at the time of the write.
    pub sequence: u64,
    /// A random number for each opening of the store. It distinguishes two versions with the same
    /// sequence, which can happen if a fragment was temporarily unreadable.
    pub opening: u64,
}

/// The locations of the fragments of one version of a record, in payload order.
#[derive(Clone)]
pub struct Place {
    pub stamp: Stamp,
    pub extents: Vec<Extent>,
}

impl Place {
    /// The fragments that may have some of `range` of the payload, whatever the size of a header.
    pub fn around(&self, range: &Range<u64>) -> Place {
        let max_header_bytes = (FIXED_BYTES + MAX_NAME_BYTES + MAX_LABEL_BYTES) as u64;
        let (mut earliest_start, mut latest_end, mut extents) = (0, 0, Vec::new());
        for &extent in &self.extents {
            let bytes = extent.pages * PAGE_BYTES as u64;
            latest_end += bytes;
            if earliest_start < range.end && range.start < latest_end {
                extents.push(extent);
            }
            earliest_start += bytes.saturating_sub(max_header_bytes);
        }
        Place { stamp: self.stamp, extents }
    }
}

/// A fragment's contents.
pub struct Fragment<'a> {
    pub stamp: Stamp,
    pub name: &'a [u8],
    pub label: &'a [u8],
    /// The size of the record's whole payload.
    pub total_bytes: u64,
    /// Where `part` starts in the payload.
    pub offset: u64,
    pub part: &'a [u8],
}

/// The size of a header. With a long label it takes more than a page.
pub fn header_bytes(name: &[u8], label: &[u8]) -> usize {
    FIXED_BYTES + name.len() + label.len()
}

impl<'a> Fragment<'a> {
    /// The number of pages that the fragment takes.
    pub fn pages(&self) -> u64 {
        pages_for(header_bytes(self.name, self.label) + self.part.len())
    }

    /// Encodes the fragment at the start of `out`, which will be written at `page`.
    pub fn seal(&self, secret: u128, page: u64, out: &mut [u8]) {
        let out = &mut out[..self.pages() as usize * PAGE_BYTES];
        let (mut seal, body) = out.split_at_mut(SEAL_BYTES);
        let mut rest = &mut *body;
        rest.put_u32_le(self.part.len() as u32);
        rest.put_u8(self.name.len() as u8);
        rest.put_u16_le(self.label.len() as u16);
        for number in [self.stamp.sequence, self.stamp.opening, self.total_bytes, self.offset] {
            rest.put_u64_le(number);
        }
        for bytes in [self.name, self.label, self.part] {
            rest.put_slice(bytes);
        }
        rest.fill(0);
        let padding_bytes = rest.len();
        seal.put_u128_le(secret);
        seal.put_u64_le(checksum(page, &body[..body.len() - padding_bytes]));
    }

    /// The fragment at the start of `bytes`, which were read from `page`, if it is valid.
    pub fn verify(secret: u128, page: u64, bytes: &'a [u8]) -> Option<Fragment<'a>> {
        let [part_bytes, name_bytes, label_bytes] = lengths(secret, bytes)?;
        let body = bytes.get(SEAL_BYTES..FIXED_BYTES + name_bytes + label_bytes + part_bytes)?;
        if (&bytes[16..]).get_u64_le() != checksum(page, body) {
            return None;
        }
        let mut rest = &body[4 + 1 + 2..];
        let [sequence, opening, total_bytes, offset] = [(); 4].map(|()| rest.get_u64_le());
        let (name, rest) = rest.split_at(name_bytes);
        let (label, part) = rest.split_at(label_bytes);
        Some(Fragment {
            stamp: Stamp { sequence, opening },
            name,
            label,
            total_bytes,
            offset,
            part,
        })
    }
}

/// If `first_page` looks like the start of a fragment, the number of pages that its header claims.
pub fn claimed_pages(secret: u128, first_page: &[u8]) -> Option<u64> {
    let pages = pages_for(FIXED_BYTES + lengths(secret, first_page)?.iter().sum::<usize>());
    (pages <= MAX_PAGES).then_some(pages)
}

fn lengths(secret: u128, bytes: &[u8]) -> Option<[usize; 3]> {
    let mut fields = &bytes.strip_prefix(&secret.to_le_bytes())?[8..];
    Some([fields.get_u32_le() as usize, fields.get_u8().into(), fields.get_u16_le().into()])
}

/// A checksum seeded with the page number, so that a misdirected write fails verification.
fn checksum(page: u64, body: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(page, body)
}
