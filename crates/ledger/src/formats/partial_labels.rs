//! Up to format 10, a machine's label counted although other machines had none.
//!
//! A rack could have all the machines with one label, and unlabelled ones besides: either those within
//! a third of the names, or those that are that close to a machine with the label.

use std::collections::BTreeSet;

use stratus_planner::Location;

use crate::members::possible_racks::Outlook;
use crate::{Ledger, Member, Standing};

impl Ledger {
    /// Gives each machine that has no label those of its neighbours.
    pub(crate) fn note_near_racks(all: &mut [(Location, Standing)]) {
        let labelled =
            Vec::from_iter(all.iter().filter_map(|(at, it)| Some((at.rack?, it.clone()))));
        for (_, own) in all.iter_mut().filter(|(at, _)| at.rack.is_none()) {
            let is_near =
                |it: &Standing| own.reaches(it, Outlook::Soon) || it.reaches(own, Outlook::Soon);
            let near =
                BTreeSet::from_iter(labelled.iter().filter(|it| is_near(&it.1)).map(|it| it.0));
            own.near_racks = near.into_iter().collect();
        }
    }

    /// The most of `members` that one rack may have.
    pub(crate) fn most_in_a_partly_labelled_rack(members: &[&Member], outlook: Outlook) -> usize {
        let count =
            |is_inside: &dyn Fn(&Member) -> bool| members.iter().filter(|it| is_inside(it)).count();
        let third = |first: &Standing| {
            count(&|it| it.location.rack.is_none() && first.reaches(&it.standing, outlook))
        };
        let unlabelled = members.iter().filter(|it| it.location.rack.is_none());
        let in_a_third = unlabelled.map(|it| third(&it.standing)).max().unwrap_or(0);
        let with_label = |label: &u32| {
            let near = count(&|it| it.standing.near_racks.contains(label));
            count(&|it| it.location.rack == Some(*label)) + near.max(in_a_third)
        };
        let labels =
            members.iter().flat_map(|it| it.location.rack.iter().chain(&it.standing.near_racks));
        labels.map(with_label).fold(in_a_third, usize::max)
    }
}
