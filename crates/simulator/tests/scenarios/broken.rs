//! A processor breaks, in a cluster that has no twins.

use stratus_protocol::{Error, Request, Response, SimId};
use stratus_simulator::{Broken, HostId};

use crate::scene::{SECOND, Scene, each_seed};

/// A simulation at iteration 23, and the host of its first block.
fn scene(seed: u64, machines: usize, verifies_all: bool) -> (Scene, HostId) {
    let mut scene =
        Scene::new(seed, machines, |it| (it.retention, it.verifies_all) = (60, verifies_all));
    scene.observe("a");
    scene.world.run(scene.sim, 23).unwrap();
    let stored = &scene.world.ledger().checkpoints[&scene.simulation().state(23)];
    let host = scene.host_of(stored.plan().assignments[0].nodes[0]);
    (scene, host)
}

fn faulty(scene: &Scene) -> Vec<HostId> {
    scene.world.hosts().into_iter().filter(|&host| scene.member(host).is_faulty).collect()
}

#[test]
fn a_node_that_fails_its_self_test_commits_nothing_and_rests_until_it_is_cleared() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 4, false);
        scene.world.set_broken(wrong, Some(Broken::Plainly));
        scene.world.run(scene.sim, 30).unwrap();
        assert_eq!((faulty(&scene), &scene.simulation().verification.doubt), (vec![wrong], &None));

        scene.world.kill(wrong);
        scene.world.start(wrong);
        scene.world.until("it has joined", |it| it.is_ready(wrong));
        scene.world.run(scene.sim, 60).unwrap();
        assert_eq!((faulty(&scene), scene.world.counters(wrong).steps), (vec![wrong], 0));
        scene.world.call(Request::ClearFault { node: scene.member(wrong).id }).unwrap();
        assert_eq!(faulty(&scene), []);
        scene.world.recover();
    });
}

/// Moves a sound node's disk to a machine whose node is faulty and still runs. Returns the faulty
/// host and the new one.
fn move_a_disk_to_a_faulty_machine(seed: u64) -> (Scene, HostId, HostId) {
    let (mut scene, wrong) = scene(seed, 5, false);
    scene.world.set_broken(wrong, Some(Broken::Plainly));
    scene.world.run(scene.sim, 30).unwrap();
    assert_eq!(faulty(&scene), [wrong]);
    // Another failed self-test would mark it anew.
    scene.world.set_broken(wrong, None);
    scene.world.move_disk(HostId((wrong.0 + 1) % 5), wrong.0);
    scene.world.pass(30 * SECOND);
    (scene, wrong, HostId(5))
}

#[test]
fn a_disk_that_moves_to_a_faulty_machine_inherits_the_fault() {
    each_seed(|seed| {
        let (mut scene, _, moved) = move_a_disk_to_a_faulty_machine(seed);
        let heir = scene.member(moved);
        assert_eq!((heir.is_faulty, heir.times_overruled), (true, 0));
        scene.world.recover();
    });
}

#[test]
fn a_faulty_node_stays_faulty_when_a_disk_moves_to_its_machine() {
    each_seed(|seed| {
        let (scene, wrong, moved) = move_a_disk_to_a_faulty_machine(seed);
        assert_eq!(faulty(&scene), [wrong, moved], "the fault was forgotten");
    });
}

/// A simulation at iteration 29, whose last few commits are wrong. Nobody has been named yet. It has a
/// fork of the right commit 23.
fn spoilt(seed: u64) -> (Scene, HostId, SimId) {
    let (mut scene, wrong) = scene(seed, 3 + seed as usize % 4, false);
    let (sim, sound) = (scene.sim, scene.world.repeat(scene.sim, 23, false));
    scene.world.expose(sim);
    scene.world.break_from(wrong, 25);
    scene.world.run(sim, 29).unwrap();
    scene.world.set_broken(wrong, Some(Broken::Subtly));
    assert!(scene.world.first_wrong(sim).is_some() && faulty(&scene).is_empty());
    (scene, wrong, sound)
}

fn first_in_doubt(scene: &Scene, sim: SimId) -> Option<u64> {
    scene.world.ledger().simulations[&sim].verification.doubt.as_ref().map(|it| it.first)
}

#[test]
fn a_sample_names_the_machine_and_a_fork_goes_on_from_the_last_right_commit() {
    each_seed(|seed| {
        let (mut scene, wrong, _) = spoilt(seed);
        scene.observe("b");
        let Err(Error::Failed(why)) = scene.world.run(scene.sim, 50) else { panic!("it ran") };
        assert!(why.contains(&format!("on {} has", scene.member(wrong).machine)), "{why}");
        assert_eq!((faulty(&scene), scene.simulation().committed), (vec![wrong], Some(29)));
        scene.world.go_on_after_doubt(scene.sim);
        scene.world.recover();
    });
}

#[test]
fn a_replay_that_a_faulty_machine_has_spoilt_is_repeated_once_that_is_named() {
    each_seed(|seed| {
        let (mut scene, ..) = spoilt(seed);
        scene.world.read(scene.sim, 15).unwrap_err();
        assert!(
            scene.simulation().doubt_about(15).is_some() && scene.simulation().failure.is_none()
        );
        scene.world.run(scene.sim, 50).unwrap_err();
        scene.world.read(scene.sim, 15).unwrap();
        scene.world.go_on_after_doubt(scene.sim);
    });
}

#[test]
fn a_run_of_one_iteration_is_sampled() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 3 + seed as usize % 4, false);
        scene.world.expose(scene.sim);
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        scene.world.run(scene.sim, 24).unwrap_err();
        assert_eq!((faulty(&scene), scene.simulation().committed), (vec![wrong], Some(23)));
        assert_eq!(scene.world.recheck(scene.sim), None);
        scene.world.call(Request::ClearFailure { sim: scene.sim }).unwrap();
        scene.world.run(scene.sim, 30).unwrap();
    });
}

#[test]
fn samples_that_pass_clear_no_commit_in_a_simulation_or_its_forks() {
    each_seed(|seed| {
        let (mut scene, wrong, _) = spoilt(seed);
        let (sim, mut tuned) = (scene.sim, scene.fork(29));
        scene.world.set_broken(wrong, None);
        (tuned.definition.stored_module, tuned.definition.model.module) = (None, vec![7; 8].into());
        let Ok(Response::Simulation(tuned)) = scene.world.call(Request::Fork(tuned)) else {
            panic!("it was not forked")
        };
        scene.world.run(tuned, 50).unwrap();
        scene.world.run(sim, 50).unwrap();

        // The checkers require the doubt from now on.
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        scene.world.run(sim, 70).unwrap_err();
        assert_eq!(first_in_doubt(&scene, tuned), Some(29));
        assert_eq!(scene.world.recheck(sim), scene.world.first_wrong(sim));
        assert_eq!(first_in_doubt(&scene, tuned), Some(29));
    });
}

#[test]
fn a_recheck_of_its_parent_ends_the_doubt_of_a_sound_fork() {
    each_seed(|seed| {
        let (mut scene, _, sound) = spoilt(seed);
        let forks = [sound, scene.world.repeat(scene.sim, 29, false)];
        scene.world.run(scene.sim, 50).unwrap_err();
        assert_eq!(forks.map(|it| first_in_doubt(&scene, it)), [Some(23), Some(29)]);
        scene.world.recheck(scene.sim);
        assert_eq!(forks.map(|it| first_in_doubt(&scene, it)), [None, Some(29)]);
    });
}

#[test]
fn wrong_work_stays_in_doubt_when_it_has_expired() {
    each_seed(|seed| {
        let (mut scene, wrong, other) = spoilt(seed);
        let sim = scene.sim;
        scene.world.set_paused(wrong, true);
        scene.world.run(sim, 170).unwrap();
        scene.world.set_paused(wrong, false);
        scene
            .world
            .until("it is back", |it| it.ledger().members.iter().all(|it| it.is_schedulable()));
        assert!(scene.simulation().oldest() > 29);
        scene.world.run(other, 100).unwrap_err();
        assert_eq!((faulty(&scene), first_in_doubt(&scene, sim)), (vec![wrong], Some(1)));
    });
}

#[test]
fn a_recheck_narrows_a_doubt_that_begins_before_the_retention() {
    each_seed(|seed| {
        let (mut scene, _) = scene(seed, 3 + seed as usize % 4, false);
        scene.world.run(scene.sim, 130).unwrap();
        scene.world.until("it has expired", |it| it.ledger().simulations[&scene.sim].oldest() > 0);
        let stored = &scene.world.ledger().checkpoints[&scene.simulation().state(130)];
        let wrong = scene.host_of(stored.plan().assignments[0].nodes[0]);
        scene.world.expose(scene.sim);
        scene.world.break_from(wrong, 133);
        scene.world.run(scene.sim, 160).unwrap_err();
        assert!(first_in_doubt(&scene, scene.sim) <= Some(scene.simulation().oldest()));
        scene.world.go_on_after_doubt(scene.sim);
    });
}

#[test]
fn two_machines_whose_samples_differ_are_both_named_and_neither_is_blamed() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 2, false);
        scene.world.expose(scene.sim);
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        let Err(Error::Failed(why)) = scene.world.run(scene.sim, 50) else { panic!("it ran") };
        assert!(why.contains("on m0") && why.contains("on m1"), "{why}");
        assert_eq!(faulty(&scene), []);
        scene.world.set_broken(wrong, None);
        scene.world.go_on_after_doubt(scene.sim);
    });
}

#[test]
fn a_simulation_that_verifies_all_commits_nothing_wrong_and_goes_on() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 3 + seed as usize % 4, true);
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        scene.world.run(scene.sim, 40).unwrap();
        assert_eq!((faulty(&scene), &scene.simulation().verification.doubt), (vec![wrong], &None));
        scene.world.recover();
    });
}
