//! Rack labels count for all machines or for none.
//!
//! They count once every machine has one, and they name two racks or more. Until then racks are
//! [guessed by name](super::possible_racks). A node with no label would end them for the whole cluster,
//! so from then on it may not join. [Witnesses](super::witnesses) have no part in any of this.

use std::collections::{BTreeMap, BTreeSet};

use super::possible_racks::MIN_RACKS;
use crate::{Error, Format, Join, Ledger, Member};

/// A number for each label that counts. `machines` has one member of each machine.
pub(super) fn number_labels<'a>(machines: &[&'a Member], format: Format) -> BTreeMap<&'a str, u32> {
    let labels = BTreeSet::from_iter(machines.iter().flat_map(|it| it.rack.as_deref()));
    let count = match format < Format::V11 {
        true => labels.len() >= MIN_RACKS as usize,
        false => labels.len() > 1 && machines.iter().all(|it| it.rack.is_some()),
    };
    labels.into_iter().filter(|_| count).zip(0..).collect()
}

impl Ledger {
    /// Whether racks are known by their labels, and not guessed by name.
    pub fn do_labels_count(&self) -> bool {
        self.members.holders().next().is_some_and(|it| it.location.rack.is_some())
    }

    /// Refuses a node that has no label where labels count. One that is enrolled with none has the
    /// label of another node on its machine, and may come back as it was.
    pub(crate) fn check_label(&self, join: &Join) -> Result<(), Error> {
        let is_as_before =
            |it: &Member| it.disk == join.disk && it.machine == join.machine && it.rack.is_none();
        let is_refused = self.format() >= Format::V11
            && join.rack.is_none()
            && !join.is_witness
            && self.do_labels_count()
            && !self.members.iter().any(is_as_before);
        match is_refused {
            true => Err(Error::Invalid(format!("the node on {} has no rack label", join.machine))),
            false => Ok(()),
        }
    }

    /// Why the labels that were given protect nothing, if they do not.
    pub(super) fn why_labels_do_not_count(&self) -> Option<String> {
        let labelled = self.members.holders().filter(|it| it.rack.is_some());
        let labelled = BTreeSet::from_iter(labelled.map(|it| it.machine_id));
        if labelled.is_empty() || self.do_labels_count() {
            return None;
        }
        Some(match self.members.holders().find(|it| !labelled.contains(&it.machine_id)) {
            Some(Member { machine, .. }) => {
                format!(
                    "labels protect nothing until every machine has one, and {machine} has none"
                )
            }
            None => "every machine has the same label".into(),
        })
    }
}
