//! Finds a set of voters of a given size, if the [possible racks](super::possible_racks) allow any.
//!
//! There are too many sets to try them all. But the unlabelled machines of a possible rack are
//! consecutive by name, so the first that fits leaves the most room for those after it. Only that
//! one is tried, of those that are alike in all else.

use itertools::Itertools;
use stratus_planner::NodeId;

use super::possible_racks::{Outlook, most_in_one_rack};
use crate::Member;

/// So many of the best machines get a seat if any set has them. Each costs a search.
const PREFERRED: usize = 12;

/// What is required of a set of voters.
pub(super) struct Limits {
    pub size: usize,
    /// How many of them must be staying.
    pub staying: usize,
    pub per_label: usize,
    pub per_rack: usize,
}

/// Chooses from `ranked`, which has one member for each machine, the best first.
pub(super) fn find(ranked: &[&Member], limits: Limits) -> Option<Vec<NodeId>> {
    let search = Search { limits, split_labels: split_labels(ranked) };
    let complete = |voters: &[&Member], free| search.complete(voters, &sorted(free));
    complete(&[], ranked)?;
    let mut voters = Vec::new();
    for (at, &member) in ranked.iter().enumerate().take(PREFERRED) {
        let more = search.add(&voters, member);
        voters = more.filter(|it| complete(it, &ranked[at + 1..]).is_some()).unwrap_or(voters);
    }
    let rest = ranked.get(PREFERRED..).unwrap_or_default();
    let lengths = Vec::from_iter(0..rest.len());
    let needed = lengths.partition_point(|&it| complete(&voters, &rest[..it]).is_none());
    complete(&voters, &rest[..needed])
}

/// Labelled machines come first, because they decide how close by name the others may be.
fn sorted<'a>(members: &[&'a Member]) -> Vec<&'a Member> {
    let key = |it: &&Member| (it.location.rack.is_none(), it.location.rack, it.standing.rank);
    members.iter().copied().sorted_by_key(key).collect()
}

/// The labels whose neighbours among `members` are not consecutive.
fn split_labels(members: &[&Member]) -> Vec<u32> {
    let near = sorted(members).into_iter().map(|it| &it.standing.near_racks[..]);
    let pairs = std::iter::once(&[][..]).chain(near).tuple_windows();
    let begun = pairs.flat_map(|(before, now)| now.iter().filter(|it| !before.contains(it)));
    begun.copied().duplicates().collect()
}

struct Search {
    limits: Limits,
    split_labels: Vec<u32>,
}

impl Search {
    /// `voters`, with enough of `free`, which is [sorted].
    fn complete(&self, voters: &[&Member], free: &[&Member]) -> Option<Vec<NodeId>> {
        let Some(later) = self.limits.size.checked_sub(voters.len() + 1) else {
            return Some(voters.iter().map(|it| it.id).collect());
        };
        let mut tried = Vec::new();
        (0..free.len().saturating_sub(later)).find_map(|at| {
            tried.iter().all(|&it| !self.is_as_good(it, free[at])).then_some(())?;
            let more = self.add(voters, free[at])?;
            tried.push(free[at]);
            self.complete(&more, &free[at + 1..])
        })
    }

    /// Whether all that fit after the `later` machine also fit after the `earlier` one.
    fn is_as_good(&self, earlier: &Member, later: &Member) -> bool {
        let is_near = |member: &Member, label| member.standing.near_racks.contains(label);
        earlier.location.rack == later.location.rack
            && earlier.is_staying() >= later.is_staying()
            && self.split_labels.iter().all(|it| is_near(earlier, it) <= is_near(later, it))
    }

    /// `voters` and `new`, unless they pass a limit.
    fn add<'a>(&self, voters: &[&'a Member], new: &'a Member) -> Option<Vec<&'a Member>> {
        let Limits { size, staying, per_label, per_rack } = self.limits;
        let neighbours = voters.iter().filter(|it| it.location.shares_rack(new.location)).count();
        let all = [voters, &[new]].concat();
        let leaving = all.iter().filter(|it| !it.is_staying()).count();
        let fits = all.len().max(leaving + staying) <= size
            && neighbours < per_label
            && most_in_one_rack(&all, Outlook::Now) <= per_rack;
        fits.then_some(all)
    }
}
