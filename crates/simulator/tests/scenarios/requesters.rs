//! Every request acts in the name of its requester: with that token, that call and that user's limits.

use stratus_grid::{Grid, Region};
use stratus_protocol::ledger::{Call, CallerId, Role, Token};
use stratus_protocol::ledger::{Diagnosed, Side};
use stratus_protocol::{Request, Requester, Response};

use crate::scene::{SECOND, Scene, each_seed};

fn send(scene: &mut Scene, requester: &Requester, request: Request) {
    scene.world.send_as(scene.follower(), requester.clone(), request);
    scene.world.pass(5 * SECOND);
}

#[test]
fn a_revoked_token_can_neither_store_confirm_nor_discard_a_piece() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        let token = Token { role: Role::Read, hash: [7; 32] };
        let bob = Requester { token: Some(token.hash), ..Requester::CLUSTER };
        let [first, second] = [(); 2].map(|()| scene.world.new_assignment(&simulation, 1, None));
        scene.world.call(Request::Grant { name: "bob".into(), token }).unwrap();
        send(&mut scene, &bob, first.store(sim, first.blocks[0]));
        scene.world.call(Request::Revoke { name: "bob".into() }).unwrap();

        let store = second.store(sim, second.blocks[0]);
        for request in [store, first.confirm(sim, &first.blocks), first.discard(sim)] {
            send(&mut scene, &bob, request);
            assert_eq!(scene.world.ledger().parcels.len(), 1);
            assert_eq!(scene.simulation().next_sequence, 0);
        }
    });
}

#[test]
fn a_late_copy_of_a_discard_spares_the_next_attempts_pieces() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        let assigned = scene.world.new_assignment(&simulation, 1, None);
        let call = Call { caller: CallerId(u64::MAX), sequence: 1, after: Default::default() };
        let client = Requester { call: Some(call), ..Requester::CLUSTER };
        for pieces_left in [0, 1] {
            scene.world.call(assigned.store(sim, assigned.blocks[0])).unwrap();
            send(&mut scene, &client, assigned.discard(sim));
            assert_eq!(scene.world.ledger().parcels.len(), pieces_left);
        }
        let confirmed = scene.world.call(assigned.confirm(sim, &assigned.blocks));
        assert!(matches!(confirmed, Ok(Response::Ack(_))));
    });
}

#[test]
fn a_series_and_diagnostics_have_their_readers_priority() {
    each_seed(|seed| {
        for (user, expected) in [(None, 1), (Some("bob".to_owned()), 0)] {
            for is_series in [true, false] {
                let mut scene = Scene::new(seed, 3, |it| {
                    it.grid = Grid::new([1, 64, 64], [false; 3]).unwrap();
                    (it.priority, it.retention) = (1, 50);
                });
                let (sim, region) = (scene.sim, Region { low: [0, 30, 30], high: [1, 32, 32] });
                let batch = scene.observe("batch");
                scene.world.run(sim, 8).unwrap();
                scene.world.pass(SECOND);
                let request = match is_series {
                    true => {
                        Request::ReadSeries { sim, iterations: vec![5, 6], region, field: None }
                    }
                    false => Request::Diagnose {
                        sim,
                        of: Diagnosed::Batch(batch),
                        rows: 0..usize::MAX,
                        iteration: 6,
                        on: Side::Background,
                    },
                };
                let reader = Requester { user: user.clone(), ..Requester::CLUSTER };
                scene.world.send_as(scene.follower(), reader, request);
                scene.world.until("it is computed under a lease", |world| {
                    let priority = world.highest_step_priority();
                    assert!(priority.is_none_or(|it| it <= expected.into()));
                    priority.is_some() && world.ledger().simulations[&sim].leases.contains_key(&5)
                });
                assert_eq!(scene.world.ledger().priority_of_reading(sim, 5), expected);
            }
        }
    });
}
