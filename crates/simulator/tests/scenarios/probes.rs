//! What outlasts the retention: the readings of probes, and every nth commit. The checkers compare
//! all that is read with the reference.

use stratus_protocol::ledger::Table;
use stratus_protocol::{Request, Response};

use crate::scene::{SECOND, Scene, each_seed};

#[test]
fn readings_survive_a_lost_node_outlast_the_retention_and_leave_the_ledger() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let (sim, simulation) = (scene.sim, scene.simulation().clone());
        scene.observe("batch");
        for until in [60, 120] {
            let probe = scene.world.new_probe(&simulation);
            scene.world.call(probe).unwrap();
            scene.start_running(until);
            let victim = scene.follower();
            scene.world.kill(victim);
            scene.world.run(sim, until).unwrap();
            scene.world.start(victim);
            scene.world.until("it is back", |world| world.is_up_to_date(victim));
        }
        scene.world.pass(10 * SECOND);
        let simulation = scene.simulation().clone();
        assert!(simulation.oldest() == 100 && simulation.readings.len() < 20);
        assert!(simulation.lsm[Table::Readings].all.len() < 5);
        for (recorder, commits) in simulation.recorders.iter().zip([120, 60]) {
            let probe = recorder.probe.name.clone();
            let page = scene.world.call(Request::Readings { sim, probe, from: 0, limit: 999 });
            assert!(matches!(page, Ok(Response::Readings(page)) if page.items.len() == commits));
        }
    });
}

#[test]
fn every_nth_commit_outlasts_the_retention_with_all_its_copies() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.keep_every = Some(30));
        scene.observe("batch");
        scene.world.run(scene.sim, 160).unwrap();
        scene.world.await_repair();
        scene.world.pass(10 * SECOND);
        assert_eq!(scene.simulation().oldest(), 150);
        for iteration in [0, 30, 60, 90, 120] {
            assert!(scene.world.ledger().has_copies(scene.simulation().state(iteration), 3));
            scene.world.read(scene.sim, iteration).unwrap();
        }
        assert!(scene.world.read(scene.sim, 50).is_err());
    });
}

#[test]
fn readings_survive_the_loss_of_each_node_in_turn_and_then_of_all() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (sim, simulation, hosts) = (scene.sim, scene.simulation().clone(), scene.world.hosts());
        let probe = scene.world.new_probe(&simulation);
        scene.world.call(probe).unwrap();
        for (&host, until) in hosts.iter().zip([25, 50, 75]) {
            scene.start_running(until);
            scene.world.call(Request::Wait { sim, iteration: until - 20 }).unwrap();
            scene.world.kill(host);
            scene.world.run(sim, until).unwrap();
            scene.world.start(host);
            scene.world.until("it is back", |world| world.is_ready(host));
        }
        hosts.iter().for_each(|&host| scene.world.kill(host));
        hosts.iter().for_each(|&host| scene.world.start(host));
        let probe = scene.simulation().recorders[0].probe.name.clone();
        let page = scene.world.call(Request::Readings { sim, probe, from: 0, limit: 999 });
        assert!(matches!(page, Ok(Response::Readings(page)) if page.items.len() == 75));
    });
}

#[test]
fn the_status_says_that_a_run_waits_for_its_readings_to_be_stored() {
    let mut scene = Scene::new(1, 4, |_| {});
    let (sim, simulation) = (scene.sim, scene.simulation().clone());
    let Request::AddProbe { mut probe, .. } = scene.world.new_probe(&simulation) else { panic!() };
    probe.fields.0.truncate(1);
    probe.positions = vec![[0.0; 3]; 1 << 15];
    scene.world.call(Request::AddProbe { sim, probe }).unwrap();
    for victim in [scene.follower(), scene.last_follower()] {
        scene.world.kill(victim);
        scene.world.pass(120 * SECOND);
    }
    scene.start_running(49);
    scene.world.until("it stops", |it| it.ledger().awaits_sealing(&it.ledger().simulations[&sim]));
    scene.world.pass(20 * SECOND);
    let Ok(Response::Status(status)) = scene.world.call(Request::Status) else { panic!() };
    let holdup = status.simulations.into_iter().find_map(|it| it.holdup).unwrap();
    assert!(holdup.why.contains("readings must first be stored on 3 machines"), "{}", holdup.why);
}
