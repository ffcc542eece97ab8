//! A processor breaks, in a cluster that has no twins.

use stratus_protocol::{Error, Request};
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

#[test]
fn a_sample_names_the_machine_and_a_fork_goes_on_from_the_last_verified_commit() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 3 + seed as usize % 4, false);
        let sim = scene.sim;
        scene.world.expose(sim);
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        scene.world.run(sim, 26).unwrap();
        scene.observe("b");
        let Err(Error::Failed(why)) = scene.world.run(sim, 50) else { panic!("it ran") };
        assert!(why.contains(&format!("on {} has", scene.member(wrong).machine)), "{why}");
        assert!(why.contains("the last that was verified is 20"), "{why}");
        assert!(scene.simulation().committed < Some(30));
        assert_eq!(faulty(&scene), [wrong]);
        scene.world.go_on_after_doubt();
        scene.world.recover();
    });
}

#[test]
fn a_pass_with_another_model_does_not_vouch_for_the_model_that_is_computed_wrongly() {
    each_seed(|seed| {
        let (mut scene, wrong) = scene(seed, 3 + seed as usize % 4, false);
        let (sim, mut other) = (scene.sim, (*scene.simulation().definition).clone());
        (other.stored_module, other.model.module) = (None, vec![7; 8].into());
        let other = scene.world.create(other);
        scene.world.expose(sim);
        scene.world.set_broken(wrong, Some(Broken::Subtly));
        scene.world.run(sim, 26 + seed % 2 * 3).unwrap();

        let passed_after = scene.member(wrong).passed_after;
        scene.world.set_broken(wrong, None);
        scene.world.run(other, 20).unwrap();
        assert!(scene.member(wrong).passed_after > passed_after);

        scene.world.set_broken(wrong, Some(Broken::Subtly));
        let Err(Error::Failed(why)) = scene.world.run(sim, 50) else { panic!("it ran") };
        assert!(why.contains("the last that was verified is 20"), "{why}");
        assert_eq!(scene.world.ledger().simulations[&other].verification.doubt, None);
        scene.world.go_on_after_doubt();
        scene.world.recover();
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
        scene.world.go_on_after_doubt();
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
