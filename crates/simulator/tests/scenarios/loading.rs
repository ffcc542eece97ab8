//! An initial state cannot be recomputed, so it counts only with all its copies.

use std::collections::BTreeSet;

use stratus_protocol::{Name, Request, Response};
use stratus_simulator::{HostId, World};
use stratus_store::Failure;

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn pieces_that_refused_uploads_left_on_two_machines_are_not_loaded() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let definition = scene.world.definition(scene.sim);
        let create = Request::Create { name: "new".into(), definition };
        let Ok(Response::Simulation(sim)) = scene.world.call(create) else { panic!("refused") };
        let hosts = scene.world.hosts();
        let (sound, failing) = hosts.split_at(2);
        failing.iter().for_each(|&host| scene.world.fail_disk(host, Some(Failure::Writes)));
        let loading = scene.world.ledger().simulations[&sim].clone();
        let mut sent = BTreeSet::new();
        while sent.len() < scene.world.ledger().pieces(&loading).len() {
            let load = scene.world.missing_piece(&loading).unwrap();
            if matches!(load, Request::Load { piece, .. } if sent.insert(piece)) {
                let reply = scene.world.call_once(sound[0], load, 60 * SECOND);
                assert!(matches!(reply, Some(Err(_))), "{reply:?}");
            }
        }
        // A node that joins claims whatever it finds on its disk.
        for &host in sound {
            scene.world.kill(host);
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        let ledger = scene.world.ledger();
        assert!(ledger.has_copies(loading.base, 2));
        assert_eq!(ledger.simulations[&sim].committed, None);
        assert!(ledger.pieces(&loading).iter().all(|&(_, is_in)| !is_in));
        scene.world.recover();
    });
}

/// A piece that is recorded with three holders, and of which the node `spare` has a fourth copy.
struct SparePiece {
    scene: Scene,
    load: Request,
    name: Name,
    spare: HostId,
    gateway: HostId,
}

impl SparePiece {
    fn new(seed: u64) -> SparePiece {
        let mut scene = Scene::new(seed, 9, |_| {});
        scene.world.set_times(SECOND / 100, SECOND / 1_000_000);
        scene.world.set_message_time(SECOND / 1000);
        let definition = scene.world.definition(scene.sim);
        let create = Request::Create { name: "new".into(), definition };
        let Ok(Response::Simulation(sim)) = scene.world.call(create) else { panic!("refused") };
        let (loading, spare) = (scene.world.ledger().simulations[&sim].clone(), scene.non_voter());
        let plan = scene.world.ledger().checkpoints[&loading.base].plan().clone();
        let node = scene.member(spare).id;
        let wanted = plan.assignments.iter().position(|it| it.nodes[..2].contains(&node)).unwrap();
        let load = std::iter::repeat_with(|| scene.world.missing_piece(&loading).unwrap())
            .find(|load| matches!(*load, Request::Load { piece, .. } if piece == wanted))
            .unwrap();
        let name = Name::Block(loading.base.block(plan.assignments[wanted].block));
        let is_voter = |host: &HostId| scene.world.ledger().voters.contains(&host.address());
        let gateway = scene.world.hosts().into_iter().find(|it| !is_voter(it)).unwrap();

        // The upload is hedged, because one disk is late.
        scene.world.set_disk_hung(spare, true);
        scene.world.call_once(gateway, load.clone(), 60 * SECOND).unwrap().unwrap();
        scene.world.set_disk_hung(spare, false);
        scene.world.pass(15 * SECOND);
        assert!(!scene.world.ledger().holders(name).contains(&node));
        SparePiece { scene, load, name, spare, gateway }
    }

    fn isolate_spare(&mut self) {
        let mut others = self.scene.world.hosts();
        others.retain(|&host| host != self.spare);
        self.scene.world.cut(&[self.spare], &others);
        self.scene.world.cut(&others, &[self.spare]);
    }

    fn await_listing(&mut self) {
        let (name, node) = (self.name, self.scene.member(self.spare).id);
        self.scene.world.until("it is listed", |it| it.ledger().holders(name).contains(&node));
    }
}

/// Runs until the trace has a line of `host` with this text.
fn await_trace(world: &mut World, host: HostId, text: &str) {
    let (process, mut seen) = (format!("{host}."), world.captured_trace().len());
    world.until(text, |world| {
        let trace = world.captured_trace();
        let new = &trace[std::mem::replace(&mut seen, trace.len())..];
        new.iter().any(|line| line.starts_with(&process) && line.contains(text))
    });
}

#[test]
fn an_unreadable_spare_copy_is_kept_by_a_node_that_has_not_heard_that_it_is_listed() {
    each_seed(|seed| {
        let mut it = SparePiece::new(seed);
        let page = it.scene.world.pages_of(it.spare, it.name)[0];
        it.scene.world.call_and_forget(it.gateway, it.load.clone(), 60 * SECOND);
        it.await_listing();
        it.isolate_spare();
        let world = &mut it.scene.world;
        assert!(world.index_at(it.spare) < Some(world.ledger().index));
        world.fail_disk(it.spare, Some(Failure::BadPages(page, page + 1)));
        for _ in 0..20 {
            world.pass(SECOND);
            world.audit_holders();
        }
        world.recover();
    });
}

#[test]
fn a_spare_copy_is_kept_until_a_join_has_voided_the_promises_of_it() {
    each_seed(|seed| {
        let mut it = SparePiece::new(seed);
        it.scene.world.capture_trace();
        it.scene.world.call_and_forget(it.gateway, it.load.clone(), 60 * SECOND);
        await_trace(&mut it.scene.world, it.gateway, "Store(Block");
        it.scene.world.set_paused(it.gateway, true);
        it.scene.world.pass(SECOND / 50);

        // The node's promise reaches the log after its restart, and its join does not.
        it.scene.world.kill(it.spare);
        it.scene.world.start(it.spare);
        await_trace(&mut it.scene.world, it.spare, "command: Join");
        it.isolate_spare();
        it.scene.world.set_paused(it.gateway, false);
        it.await_listing();
        it.scene.world.audit_holders();
        it.scene.world.recover();
    });
}
