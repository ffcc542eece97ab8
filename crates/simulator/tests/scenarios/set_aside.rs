//! A failed simulation goes on without some of its batches.

use stratus_protocol::ledger::{Booking, Fork, ParcelRef};
use stratus_protocol::{Iteration, Name, Request, Response, SimId};
use stratus_simulator::HostId;
use stratus_simulator::model::{POISON, with_last_value};

use crate::scene::{SECOND, Scene, each_seed};

impl Scene {
    /// Sends batches until some share a parcel. Returns that parcel, and the id of its first batch.
    fn share_a_parcel(&mut self) -> (ParcelRef, String) {
        let (sim, count) = (self.sim, self.simulation().next_sequence + 20);
        for number in 0..20 {
            let (id, rows, booking) = (format!("scan-{number}"), self.rows(30), Booking::default());
            let batch =
                Request::Observe { sim, id, rows: rows.into(), booking, key: 0, sender: None };
            self.world.call_and_forget(HostId(0), batch, 30 * SECOND);
        }
        self.world.until("all are in", |it| it.ledger().simulations[&sim].next_sequence == count);
        let mut parcels = self.simulation().cohorts.values().flatten();
        let shared = parcels.find(|it| it.sequences.len() > 1).expect("none is shared").clone();
        let listing = Request::Batches { sim, from: shared.sequences[0].unwrap(), limit: 1 };
        self.world.pass(SECOND);
        let Ok(Response::Batches(mut page)) = self.world.call(listing) else { panic!() };
        (shared, page.items.remove(0).0)
    }

    /// Makes the next iteration fail, and returns before any node has heard of that.
    fn fail(&mut self) {
        let (sim, bad) = (self.sim, with_last_value(self.rows(1), POISON));
        self.world.observe(sim, "bad", bad).unwrap();
        let run = Request::Run { sim, until: self.simulation().until + 10 };
        self.world.call_and_forget(HostId(0), run, 30 * SECOND);
        self.world.until("it fails", |it| it.ledger().simulations[&sim].failure.is_some());
    }

    fn setting_aside(&self, also: &str) -> Request {
        Request::SetAside { sim: self.sim, ids: vec!["bad".into(), also.into()] }
    }

    fn fork_as(&mut self, name: &str, iteration: Iteration, later_batches: bool) -> SimId {
        let fork = Fork { name: name.into(), later_batches, ..self.fork(iteration) };
        let Ok(Response::Simulation(id)) = self.world.call(Request::Fork(fork)) else { panic!() };
        id
    }
}

/// Each node in turn sleeps through the failure, and wakes to the requests of the next run.
#[test]
fn a_node_that_lags_serves_no_block_of_the_failed_iteration() {
    each_seed(|seed| {
        for sleeper in (1..4).map(HostId) {
            let mut scene = Scene::new(seed, 4, |_| {});
            let (sim, rows) = (scene.sim, Vec::from_iter((0..9).flat_map(|_| scene.rows(30))));
            scene.world.observe(sim, "wide", rows).unwrap();
            scene.fail();
            scene.world.set_paused(sleeper, true);
            for request in [scene.setting_aside("wide"), Request::Run { sim, until: 8 }] {
                scene.world.call_once(HostId(0), request, 30 * SECOND).unwrap().unwrap();
            }
            scene.world.pass(SECOND / 20);
            scene.world.set_paused(sleeper, false);
            scene.world.run(sim, 8).unwrap();
        }
    });
}

#[test]
fn a_holder_that_lags_serves_no_row_of_a_batch_that_was_set_aside() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 7, |_| {});
        let (sim, (shared, id)) = (scene.sim, scene.share_a_parcel());
        scene.fail();
        let leader = scene.world.leader().unwrap();
        let holders = scene.world.ledger().holders(Name::Parcel(shared.parcel));
        let mut paused = Vec::from_iter(holders.into_iter().map(|it| scene.host_of(it)));
        paused.retain(|&host| host != leader);
        let third = paused.split_off(2);
        paused.iter().for_each(|&host| scene.world.set_paused(host, true));
        scene.world.call_once(leader, scene.setting_aside(&id), 30 * SECOND).unwrap().unwrap();
        third.into_iter().for_each(|host| scene.world.kill(host));
        scene
            .world
            .call_once(leader, Request::Run { sim, until: 8 }, 30 * SECOND)
            .unwrap()
            .unwrap();
        scene.world.pass(3 * SECOND);
        paused.iter().for_each(|&host| scene.world.set_paused(host, false));
        scene.world.run(sim, 8).unwrap();
    });
}

#[test]
fn replays_and_forks_have_a_batch_for_as_long_as_it_took_part() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.retention = 20);
        let (sim, (_, id)) = (scene.sim, scene.share_a_parcel());
        scene.world.run(sim, 4).unwrap();
        scene.fail();
        scene.world.call(Request::Tag { sim, tag: "good".into(), iteration: 4 }).unwrap();
        let early = scene.fork_as("early", 4, false);
        scene.world.call(scene.setting_aside(&id)).unwrap();
        scene.world.run(sim, 10).unwrap();
        (1..10).for_each(|iteration| scene.world.read(sim, iteration).unwrap());
        let digest = |scene: &mut Scene, id| {
            scene.world.run(id, 10).unwrap();
            scene.world.ledger().simulations[&id].history[&10].summary.digest
        };
        let repeated = scene.fork_as("repeated", 2, true);
        assert_eq!(digest(&mut scene, repeated), digest(&mut scene, sim));

        scene.world.run(sim, 80).unwrap();
        scene.world.until("it expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        let late = scene.fork_as("late", 4, false);
        assert_eq!(digest(&mut scene, late), digest(&mut scene, early));
        assert_ne!(digest(&mut scene, late), digest(&mut scene, repeated));
    });
}

#[test]
fn what_was_set_aside_leaves_the_disks_with_the_commit_before_it() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        let assigned = scene.world.new_assignment(&scene.simulation().clone(), 2, None);
        scene.world.assign(sim, &assigned).unwrap();
        scene.fail();
        scene.world.call(scene.setting_aside(&assigned.id)).unwrap();
        scene.world.run(sim, 51).unwrap();
        scene.world.until("no parcel is left", |it| it.ledger().parcels.is_empty());
    });
}

/// Most blocks have the same cells without the batch, so a restart finds two codings of each.
#[test]
fn a_restart_keeps_the_blocks_that_replaced_those_of_the_failed_iteration() {
    each_seed(|seed| {
        for newest in 5..9 {
            let mut scene = Scene::new(seed, 3, |_| {});
            let (sim, hosts) = (scene.sim, scene.world.hosts());
            scene.world.run(sim, 4).unwrap();
            let bad = with_last_value(scene.rows(1), POISON);
            scene.world.observe(sim, "bad", bad).unwrap();
            scene.world.run(sim, newest).unwrap_err();
            scene.world.pass(SECOND);
            scene.world.call(Request::SetAside { sim, ids: vec!["bad".into()] }).unwrap();
            scene.world.run(sim, newest).unwrap();
            for _ in 0..2 {
                hosts.iter().for_each(|&host| scene.world.kill(host));
                scene.world.heal();
                scene.world.until("all are back", |world| {
                    world.audit_holders();
                    hosts.iter().all(|&host| world.is_ready(host))
                });
                assert!(scene.world.ledger().has_copies(scene.simulation().state(newest), 2));
            }
        }
    });
}
