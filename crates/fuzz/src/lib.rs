//! Feeds arbitrary bytes to everything that decodes them.
//!
//! A target panics if its decoder does, or if it accepts something that is wrong. `make fuzz`
//! runs each under libFuzzer, beside a fuzzer of the HTTP interface of a live cluster; the driver
//! and the seeds are in `tests/fuzz`.

mod disk;
mod kernel;
mod table;
mod voter;
mod wire;

use arbitrary::Unstructured;

pub use table::tolerate_library_panics;

/// Tries one input.
pub type Target = fn(&[u8]);

/// Every target, by name.
pub const TARGETS: &[(&str, Target)] = &[
    ("block", disk::block),
    ("formulas", kernel::formulas),
    ("frames", wire::frames),
    ("messages", wire::messages),
    ("model", kernel::model),
    ("module", kernel::module),
    ("records", disk::records),
    ("table", table::table),
    ("votes", voter::votes),
    ("voter_file", voter::file),
];

/// Damages a valid `image` as the rest of `input` directs. Purely random bytes would fail the first
/// checksum, and never reach the code behind it.
fn damage(image: &mut Vec<u8>, input: &mut Unstructured<'_>) -> arbitrary::Result<()> {
    const PAGE: usize = stratus_store::PAGE_BYTES;
    while !input.is_empty() && image.len() >= PAGE {
        let pages = image.len() / PAGE;
        let page = input.choose_index(pages)? * PAGE;
        // Headers lie at the start of a page.
        let reach = *input.choose(&[32, 320, PAGE])?;
        let place = page + input.choose_index(reach)?;
        match input.int_in_range(0..=15)? {
            0 => image.truncate(place),
            1 => image[place..page + PAGE].fill(input.arbitrary()?),
            2 | 3 => image.copy_within(page..page + PAGE, input.choose_index(pages)? * PAGE),
            _ => image[place] ^= input.arbitrary::<u8>()?,
        }
    }
    Ok(())
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.expect("a runtime can be made").block_on(work)
}

#[test]
fn every_target_survives_a_little_noise() {
    let mut random = fastrand::Rng::with_seed(0);
    for (_, target) in TARGETS {
        for length in 0..200 {
            target(&Vec::from_iter((0..length).map(|_| random.u8(..))));
        }
    }
}

#[test]
fn a_voter_starts_although_its_file_has_a_page_number_that_is_out_of_range() {
    voter::file(
        b"\x00-\x16\x17\x10-\x00t\x16\x02\x9a\x17;\x1f&'(\xfc\xff\xff\xff\xff\xff)?.\x0b;80.\xff?rrrr\
          \x0e\x00\x00\x00",
    );
}
