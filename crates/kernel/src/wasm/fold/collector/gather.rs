//! Gathers the spreads of one cell from the log, so that they are folded together.

use super::super::groups::MAX_SPREADS;
use super::super::log::unpack_header;
use super::{Collector, Keep, Quick, Vectors, Word, record};
use crate::Failure;

impl Collector {
    /// Folds the spreads that start the log, and the statistics among them, for as long as they
    /// share the footprint of item `first`. Returns the rest of the log.
    #[inline(always)]
    pub(super) fn read_spreads<'a, const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        mut log: &'a [Word],
        sizes: &[usize; 4],
        first: usize,
    ) -> Result<&'a [Word], Failure> {
        let (mut spreads, mut sources) = ([&log[..0]; MAX_SPREADS], [(0, 0); MAX_SPREADS]);
        let (footprint, is_counted) =
            (self.items[first].footprint, self.inside(first, [0; 3]).is_some());
        let mut found = 0;
        while let [header, body @ ..] = log
            && let (kind, site, item) = unpack_header(*header)
            && self.items.get(item).is_some_and(|item| item.footprint == footprint)
        {
            // Each kind has its own branch, so that finding the next record need not wait for this.
            if kind == record::SPREAD
                && found < MAX_SPREADS
                && let Some((words, rest)) = body.split_at_checked(sizes[record::SPREAD as usize])
            {
                (spreads[found], sources[found]) = (words, (item, site));
                (found, log) = (found + 1, rest);
            } else if kind == record::STATISTICS
                && let Some((words, rest)) = body.split_at_checked(sizes[record::STATISTICS as usize])
                // A refusal is met again, and reported, once the spreads before it are in.
                && (!is_counted || self.statistics.add(v, words).is_ok())
            {
                log = rest;
            } else {
                break;
            }
        }
        // If they are too large together, each may still be small enough alone.
        let (mut done, mut together) = (0, found);
        while done < found {
            if self.add_spreads(v, footprint, &spreads[done..][..together]) {
                done += together;
            } else if std::mem::replace(&mut together, 1) == 1 {
                let (item, site) = sources[done];
                let folded = self.spread(item, spreads[done]);
                folded.map_err(|refusal| refusal.explain(&self.model, self.origin(item), site))?;
                done += 1;
            }
        }
        Ok(log)
    }

    /// Adds all of the spreads in some quick way, or returns false and adds none.
    #[inline(always)]
    fn add_spreads<const N: usize>(
        &mut self,
        v: impl Vectors<N>,
        footprint: usize,
        spreads: &[&[Word]],
    ) -> bool {
        let Keep::Combined(lanes) = &mut self.keep else { return false };
        let ((Quick { sums, run, .. }, mut target), footprint) =
            (lanes.quick(), &self.footprints[footprint]);
        if let (Some(sums), [alone]) = (sums, spreads)
            && sums.add_spread(v, &mut target, footprint, alone)
        {
            return true;
        }
        let Some(run) = run else { return false };
        run.add(v, &mut target, footprint, spreads)
    }
}
