//! What a fork takes from its parent.

use stratus_kernel::Fold;
use stratus_protocol::ledger::Fork;
use stratus_protocol::{Error, Request, Response, SimId};

use crate::scene::{Scene, each_seed};

fn make(scene: &mut Scene, fork: Fork) -> Result<SimId, Error> {
    match scene.world.call(Request::Fork(fork))? {
        Response::Simulation(child) => Ok(child),
        other => panic!("a fork gave {other:?}"),
    }
}

fn batches(scene: &Scene, sim: SimId) -> Vec<String> {
    scene.world.ledger().simulations[&sim].batches.keys().cloned().collect()
}

#[test]
fn a_fork_takes_later_batches_only_if_it_asks_and_they_have_not_expired() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.model.lifetime = Some(10));
        let sim = scene.sim;
        scene.observe("before");
        scene.world.run(sim, 5).unwrap();
        scene.world.call(Request::Tag { sim, tag: "five".into(), iteration: 5 }).unwrap();
        scene.observe("after");
        let fork = scene.fork(5);
        let named =
            |name: &str, later_batches| Fork { name: name.into(), later_batches, ..fork.clone() };

        let plain = make(&mut scene, named("plain", false)).unwrap();
        let with_later = make(&mut scene, named("with later", true)).unwrap();
        assert_eq!(batches(&scene, plain), ["before"]);
        assert_eq!(batches(&scene, with_later), ["after", "before"]);

        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert!(matches!(make(&mut scene, named("too late", true)), Err(Error::Expired(_))));
        let late = make(&mut scene, named("late", false)).unwrap();
        let digests = [plain, late].map(|child| {
            scene.world.run(child, 12).unwrap();
            scene.world.ledger().simulations[&child].history[&12].digest
        });
        assert_eq!(digests[0], digests[1]);
    });
}

#[test]
fn a_fork_with_an_ordered_model_does_not_inherit_shards() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.observe_a_crowd();
        scene.world.run(scene.sim, 2).unwrap();
        let mut fork = scene.fork(2);
        let model = &mut fork.definition.model;
        (model.ordered, model.transition[0].fold) = (true, Fold::Ordered);
        let child = make(&mut scene, fork).unwrap();
        // The simulator's kernel panics if it is given a shard of an ordered model.
        scene.world.run(child, 4).unwrap();
    });
}
