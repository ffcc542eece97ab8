//! The layout of a plan before format 9, which had no twins, for `#[serde(with)]`.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stratus_grid::Block;
use stratus_planner::{Assignment, NodeId, Plan, PlanDelta};

use super::Format;

/// A value that has a plan in it.
pub(crate) trait HasPlan: Serialize + DeserializeOwned {
    type Old: Serialize + DeserializeOwned;

    fn to_old(&self) -> Self::Old;

    fn from_old(old: Self::Old) -> Self;
}

impl HasPlan for Plan {
    type Old = (Vec<(Block, Vec<NodeId>, Vec<NodeId>)>, u16);

    fn to_old(&self) -> Self::Old {
        let old = self.assignments.iter().map(|it| (it.block, it.nodes.clone(), it.shards.clone()));
        (old.collect(), self.observation_percent)
    }

    fn from_old((old, observation_percent): Self::Old) -> Plan {
        let assign = |(block, nodes, shards)| Assignment { block, nodes, shards, has_twin: false };
        Plan { assignments: old.into_iter().map(assign).collect(), observation_percent }
    }
}

impl HasPlan for PlanDelta {
    type Old = <Plan as HasPlan>::Old;

    fn to_old(&self) -> Self::Old {
        self.0.to_old()
    }

    fn from_old(old: Self::Old) -> PlanDelta {
        PlanDelta(Plan::from_old(old))
    }
}

impl<T: HasPlan> HasPlan for Arc<T> {
    type Old = T::Old;

    fn to_old(&self) -> T::Old {
        T::to_old(self)
    }

    fn from_old(old: T::Old) -> Arc<T> {
        Arc::new(T::from_old(old))
    }
}

impl<T: HasPlan> HasPlan for Option<T> {
    type Old = Option<T::Old>;

    fn to_old(&self) -> Self::Old {
        self.as_ref().map(T::to_old)
    }

    fn from_old(old: Self::Old) -> Option<T> {
        old.map(T::from_old)
    }
}

pub(crate) fn serialize<S: Serializer>(value: &impl HasPlan, to: S) -> Result<S::Ok, S::Error> {
    match Format::in_use() {
        Format::V6 | Format::V7 => value.to_old().serialize(to),
        Format::V9 | Format::V10 | Format::V11 | Format::V12 => value.serialize(to),
    }
}

pub(crate) fn deserialize<'a, T: HasPlan, D: Deserializer<'a>>(from: D) -> Result<T, D::Error> {
    match Format::in_use() {
        Format::V6 | Format::V7 => T::Old::deserialize(from).map(T::from_old),
        Format::V9 | Format::V10 | Format::V11 | Format::V12 => T::deserialize(from),
    }
}
