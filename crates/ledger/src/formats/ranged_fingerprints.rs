//! Before format 12, an assignment's fingerprint named its fields by their places in a cell.

use stratus_grid::Digest;
use twox_hash::XxHash3_64;

use crate::Fields;

impl Fields {
    pub(crate) fn fingerprint_by_ranges(&self, digest: Digest) -> u64 {
        let encoded = postcard::to_stdvec(self).expect("ranges can be encoded");
        XxHash3_64::oneshot_with_seed(digest.0, &encoded)
    }
}
