//! Tells an operator whether any one rack could be lost now.

use crate::{Ledger, Member};

impl Ledger {
    /// Why the loss of some rack would lose data or stop work, if it would. This visits every value.
    pub fn rack_risk(&self) -> Option<String> {
        self.risk_to_work().or_else(|| self.risk_to_votes()).or_else(|| {
            let count = self.values_in_one_rack();
            (count > 0).then(|| format!("{count} blocks or batches have no copy in a second rack"))
        })
    }

    fn risk_to_work(&self) -> Option<String> {
        if self.members.iter().any(|it| it.rack.is_some() && it.location.rack.is_none()) {
            return Some("labels count only from three racks on".into());
        }
        let wanted = if self.has_machines(4, Member::counts_toward_size) { 3 } else { 2 };
        self.members.iter().find_map(|first| {
            let is_left = |it: &Member| it.is_staying() && !may_fail_with(first, it);

            (!self.has_machines(wanted, is_left))
                .then(|| format!("fewer than {wanted} machines are outside {}", rack_of(first)))
        })
    }

    fn risk_to_votes(&self) -> Option<String> {
        let voters = Vec::from_iter(self.ready_voters());
        let all = voters.len().max(self.min_voters(|_| true));
        let mut racks = vec![Vec::<&Member>::new()];
        for &voter in &voters {
            let fits =
                |rack: &&Vec<&Member>| !rack.iter().any(|it| it.location.is_apart(voter.location));
            let grown =
                Vec::from_iter(racks.iter().filter(fits).map(|it| [&it[..], &[voter]].concat()));
            racks.extend(grown);
        }
        let largest = racks.into_iter().max_by_key(Vec::len)?;
        let (left, rack) = (voters.len() - largest.len(), largest.first().map(|it| rack_of(it)));
        let rack = rack.unwrap_or("any rack".into());
        (2 * left <= all).then(|| format!("only {left} of {all} votes are outside {rack}"))
    }
}

/// Whether `other` may be in a rack that begins at `first`.
fn may_fail_with(first: &Member, other: &Member) -> bool {
    let (first, other) = (first.location, other.location);
    first.shares_rack(other) || !first.is_apart(other) && first.place <= other.place
}

fn rack_of(member: &Member) -> String {
    match &member.rack {
        Some(label) => format!("rack {label}"),
        None => format!("the rack of {}", member.machine),
    }
}
