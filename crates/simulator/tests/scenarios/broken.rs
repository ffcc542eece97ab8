//! A processor breaks, in a cluster that has no twins.

use stratus_protocol::{Error, Request};
use stratus_simulator::{Broken, HostId};

use crate::scene::{Scene, each_seed};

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
