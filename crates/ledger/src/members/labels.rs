//! Rack labels count for all machines or for none.
//!
//! They count once every machine has one, and they name two racks or more. Until then racks are
//! [guessed by name](super::possible_racks). A node with no label would end them for the whole cluster,
//! so from then on it may not join. While only some machines have one, no simulation is created.
//! [Witnesses](super::witnesses) have no part in any of this.
//!
//! A machine is in one rack, so its running nodes never have two labels.

use std::collections::{BTreeMap, BTreeSet};

use super::possible_racks::MIN_RACKS;
use crate::{Error, Format, Join, Ledger, Member, NodeHealth};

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

    /// Refuses a node whose machine runs in another rack, as when two hosts have one name. A node that
    /// was in that rack itself has been relabelled, and is let in.
    pub(crate) fn check_one_rack(&self, join: &Join) -> Result<(), Error> {
        let own = self.members.iter().find(|it| it.disk == join.disk && it.machine == join.machine);
        let is_left_behind = |other: &Member| own.is_some_and(|own| own.rack == other.rack);
        match self.in_other_racks(join).find(|it| !is_left_behind(it)) {
            Some(other) => Err(Error::Invalid(format!("{} is in another rack", other.id))),
            None => Ok(()),
        }
    }

    /// Declares down the other nodes of a machine that `join` relabels, since their copies would pass for
    /// the new rack's. They may come back with its label.
    pub(crate) fn stop_other_racks(&mut self, join: &Join) {
        for node in Vec::from_iter(self.in_other_racks(join).map(|it| it.id)) {
            self.set_health(node, NodeHealth::Down);
        }
    }

    /// The live nodes that have the machine of `join` and another label, and that it does not replace.
    fn in_other_racks(&self, join: &Join) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| {
            self.format() >= Format::V12
                && it.is_alive()
                && it.machine == join.machine
                && it.disk != join.disk
                && it.address != join.address
                && it.rack.as_ref().zip(join.rack.as_ref()).is_some_and(|(one, other)| one != other)
        })
    }

    /// Refuses a new simulation while only some machines have labels. Its copies would be placed by
    /// names, and might all be in one of the racks that the labels tell of.
    pub fn check_labels_to_create(&self) -> Result<(), Error> {
        match self.first_unlabelled().filter(|_| self.format() >= Format::V12) {
            Some(Member { machine, .. }) => Err(Error::Unavailable(format!(
                "only some machines have rack labels, so one rack might get every copy. Start the \
                 node on {machine} with `--rack NAME`, or remove it"
            ))),
            None => Ok(()),
        }
    }

    /// A node of a machine that has no label, if others have one.
    fn first_unlabelled(&self) -> Option<&Member> {
        let labelled = self.members.holders().filter(|it| it.rack.is_some());
        let labelled = BTreeSet::from_iter(labelled.map(|it| it.machine_id));
        let lacks_one = |it: &&Member| !labelled.is_empty() && !labelled.contains(&it.machine_id);
        self.members.holders().find(lacks_one)
    }

    /// Why the labels that were given protect nothing, if they do not.
    pub(super) fn why_labels_do_not_count(&self) -> Option<String> {
        if self.members.holders().all(|it| it.rack.is_none()) || self.do_labels_count() {
            return None;
        }
        Some(match self.first_unlabelled() {
            Some(Member { machine, .. }) => {
                format!(
                    "labels protect nothing until every machine has one, and {machine} has none"
                )
            }
            None => "every machine has the same label".into(),
        })
    }
}
