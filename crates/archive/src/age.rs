//! Turns an age into a time. Pruning cannot be undone, so no one clock that is ahead may decide it.

use crate::catalog::CATALOGS;
use crate::format::now_s;
use crate::store::Store;
use crate::{Fault, Result};

/// Sound clocks differ by less than this, although a bucket dates its files to the second.
const CLOCK_TOLERANCE_S: f64 = 60.0;

/// The time `age_s` ago, which a client has given as `claimed_s`. It is earlier if this node's clock
/// says so.
pub fn time_ago(age_s: f64, claimed_s: f64) -> f64 {
    claimed_s.min(now_s() - age_s + CLOCK_TOLERANCE_S)
}

impl Store {
    /// The time by the store's own clock, as it dates a new file.
    async fn now_s(&self) -> Result<f64> {
        let file = format!("{CATALOGS}/clock");
        self.put(&file, "\n").await?;
        let found = self.find(&file).await?;
        Ok(found.ok_or_else(|| Fault::passing("a file that was just written is missing"))?.1)
    }

    /// The same as [`time_ago`], with the store's clock too.
    pub(crate) async fn time_ago(&self, age_s: f64, claimed_s: f64) -> Result<f64> {
        let time_s = time_ago(age_s, claimed_s);
        // No file is dated after the store's present.
        if age_s <= CLOCK_TOLERANCE_S {
            return Ok(time_s);
        }
        Ok(time_s.min(self.now_s().await? - age_s + CLOCK_TOLERANCE_S))
    }
}
