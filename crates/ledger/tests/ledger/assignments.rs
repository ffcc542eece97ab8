//! When the ledger adds an assignment.

use stratus_grid::{Block, Digest};
use stratus_ledger::{
    Command, CommandResult, Confirmation, Decision, DraftId, Error, Fields, NewPiece, NodeHealth,
};

use crate::age::Forecast;

#[test]
fn an_assignment_is_not_added_while_a_piece_lacks_a_copy() {
    let mut forecast = Forecast::new(1);
    let first_holders = forecast.acked_by();
    forecast.cluster.join(3, 3, 3);
    let fields = Fields(Vec::from_iter(std::iter::once(0..4)));
    let draft = DraftId { sim: forecast.sim, id: "forecast".into(), fields, source: 0 };
    let (block, digest) = (Block::at(0, 0), Digest(7));
    let store = |forecast: &mut Forecast, acked_by| {
        let piece = NewPiece { block, digest, parcel: forecast.upload_id(), acked_by };
        forecast.cluster.command(Command::AddPiece(draft.clone(), piece)).unwrap();
    };
    let confirmation = Confirmation { blocks: block..=block, digest, at: None, room_until: None };
    let confirm = Command::ConfirmPieces(draft.clone(), confirmation, 0);

    store(&mut forecast, first_holders.clone());
    forecast.cluster.apply_decision(Decision::Health(first_holders[2].node, NodeHealth::Down));
    forecast.cluster.command(Command::Remove(first_holders[2].node)).unwrap();
    assert!(matches!(forecast.cluster.command(confirm.clone()), Err(Error::Unavailable(_))));
    assert!(forecast.simulation().assigned(1).is_empty());

    let holders = forecast.acked_by();
    store(&mut forecast, holders);
    forecast.cluster.command(confirm).unwrap();
    assert_eq!(forecast.simulation().assigned(1).len(), 1);
}

/// Sends and confirms one half of an assignment, whose digest is its source.
fn send_half(forecast: &mut Forecast, half: u64, source: u64) -> CommandResult {
    let fields = Fields(Vec::from_iter(std::iter::once(0..4)));
    let draft = DraftId { sim: forecast.sim, id: "forecast".into(), fields, source };
    let (block, digest, acked_by) = (Block::at(1, half), Digest(source), forecast.acked_by());
    let piece = NewPiece { block, digest, parcel: forecast.upload_id(), acked_by };
    forecast.cluster.command(Command::AddPiece(draft.clone(), piece))?;
    let confirmation = Confirmation { blocks: block..=block, digest, at: None, room_until: None };
    forecast.cluster.command(Command::ConfirmPieces(draft, confirmation, 0))
}

#[test]
fn the_parts_of_an_assignment_come_from_one_source() {
    let mut forecast = Forecast::new(1);
    send_half(&mut forecast, 0, 7).unwrap();
    assert!(matches!(send_half(&mut forecast, 1, 8), Err(Error::Conflict(_))));
    assert!(forecast.simulation().assigned(1).is_empty());

    send_half(&mut forecast, 1, 7).unwrap();
    assert_eq!(forecast.simulation().assigned(1).len(), 1);
    let ack = forecast.simulation().recent_batches["forecast"];
    let is_source = |(bytes, source): (std::ops::Range<usize>, u64)| {
        let fields = Fields(Vec::from_iter([bytes]));
        DraftId { sim: forecast.sim, id: "forecast".into(), fields, source }
            .is_source_of(&forecast.simulation().definition.model.state, &ack)
    };
    assert_eq!([(0..4, 7), (0..4, 8), (4..8, 7)].map(is_source), [true, false, false]);
}
