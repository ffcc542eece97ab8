//! What a fork takes from its parent.

use stratus_kernel::Fold;
use stratus_protocol::ledger::{Fork, Table};
use stratus_protocol::{Error, Request, Response, SimId};
use stratus_simulator::World;

use crate::scene::{SECOND, Scene, each_seed};

fn make(scene: &mut Scene, fork: Fork) -> Result<SimId, Error> {
    match scene.world.call(Request::Fork(fork))? {
        Response::Simulation(child) => Ok(child),
        other => panic!("a fork gave {other:?}"),
    }
}

fn batches(scene: &mut Scene, sim: SimId) -> Vec<String> {
    scene.world.until("all know", |world| world.hosts().iter().all(|&it| world.is_up_to_date(it)));
    match scene.world.call(Request::Batches { sim, from: 0, limit: u64::MAX }) {
        Ok(Response::Batches(page)) => page.items.into_iter().map(|(id, _)| id).collect(),
        other => panic!("a list of batches was {other:?}"),
    }
}

#[test]
fn a_fork_shares_its_parents_batch_table_and_can_take_again_what_it_left_out() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, rows) = (scene.sim, scene.rows(3));
        let [kept, left_out] =
            ["kept", "left out"].map(|id| scene.world.observe(sim, id, rows.clone()).unwrap());
        scene.world.run(sim, 2).unwrap();
        scene.await_sealing();
        let files = scene.world.ledger().files.len();
        let fork = Fork { without: vec!["left out".into()], ..scene.fork(2) };
        let child = make(&mut scene, fork).unwrap();
        assert!(scene.world.ledger().simulations[&child].recent_batches.is_empty());
        assert_eq!(scene.world.ledger().files.len(), files);

        scene.world.call(Request::Delete { sim }).unwrap();
        assert_eq!(scene.world.observe(child, "kept", rows.clone()), Ok(kept));
        let again = scene.world.observe(child, "left out", rows.clone()).unwrap();
        assert!(again.sequence > left_out.sequence);
        (0..5).for_each(|n| _ = scene.world.observe(child, &n.to_string(), rows.clone()));
        scene.sim = child;
        scene.world.run(child, 3).unwrap();
        scene.world.until("it is sealed", |it| {
            it.ledger().simulations[&child].lsm.batches_end > again.sequence
        });
        assert_eq!(scene.world.observe(child, "left out", rows), Ok(again));
    });
}

#[test]
fn a_fork_does_not_see_the_batches_that_its_parent_merges_into_their_shared_segment() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, rows) = (scene.sim, scene.rows(3));
        let send = |scene: &mut Scene, sim, numbers: std::ops::Range<u32>| {
            Vec::from_iter(numbers.map(|n| scene.world.observe(sim, &n.to_string(), rows.clone())))
        };
        let inherited = send(&mut scene, sim, 0..2);
        scene.world.run(sim, 1).unwrap();
        scene.await_sealing();
        let fork = scene.fork(1);
        let child = make(&mut scene, fork).unwrap();
        let first_segment = |world: &World, sim| {
            world.ledger().simulations[&sim].lsm[Table::Batches].all[0].clone()
        };
        let mut sent = 2;
        while first_segment(&scene.world, sim).last_visible_key < 2 {
            send(&mut scene, sim, sent..sent + 5);
            sent += 5;
        }
        assert_eq!(first_segment(&scene.world, child).file, first_segment(&scene.world, sim).file);
        assert_eq!(batches(&mut scene, child), ["0", "1"]);
        assert_eq!(send(&mut scene, child, 0..2), inherited);
        send(&mut scene, child, 2..3);
        assert_eq!(batches(&mut scene, child), ["0", "1", "2"]);
    });
}

#[test]
fn a_fork_of_a_fork_leaves_out_a_later_batch_with_an_earlier_sequence() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 5).unwrap();
        scene.observe("begins at 6");
        let fork = Fork { later_batches: true, ..scene.fork(0) };
        scene.sim = make(&mut scene, fork).unwrap();
        scene.observe("begins at 1");
        scene.world.run(scene.sim, 2).unwrap();
        let fork = Fork { name: "second".into(), ..scene.fork(2) };
        let second = make(&mut scene, fork).unwrap();
        assert_eq!(batches(&mut scene, second), ["begins at 1"]);
    });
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
        assert_eq!(batches(&mut scene, plain), ["before"]);
        assert_eq!(batches(&mut scene, with_later), ["before", "after"]);

        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert!(matches!(make(&mut scene, named("too late", true)), Err(Error::Expired(_))));
        let late = make(&mut scene, named("late", false)).unwrap();
        let digests = [plain, late].map(|child| {
            scene.world.run(child, 12).unwrap();
            scene.world.ledger().simulations[&child].history[&12].summary.digest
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
        let mut fork = Fork { definition: scene.world.definition(scene.sim), ..scene.fork(2) };
        let model = &mut fork.definition.model;
        (model.ordered, model.transition[0].fold) = (true, Fold::Ordered);
        let child = make(&mut scene, fork).unwrap();
        // The simulator's kernel panics if it is given a shard of an ordered model.
        scene.world.run(child, 4).unwrap();
    });
}

#[test]
fn an_abandoned_fork_keeps_no_anchor_for_as_long_as_its_commit_is_read() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        let (sim, host) = (scene.sim, scene.follower());
        scene.world.run(sim, 7).unwrap();
        scene.world.call_and_forget(host, Request::Fork(scene.fork(7)), 60 * SECOND);
        scene.world.until("it waits", |it| !it.ledger().simulations[&sim].forking.is_empty());
        scene.world.kill(host);
        scene.world.start(host);
        let lease = Request::TakeLease { sim, iteration: Some(7), reader: None, user: None };
        for until in (10..=120).step_by(10) {
            scene.world.run(sim, until).unwrap();
            scene.world.call(lease.clone()).unwrap();
            scene.world.pass(10 * SECOND);
        }
        assert_eq!(scene.simulation().oldest(), 100);
        scene.world.read(sim, 7).unwrap();
    });
}

#[test]
fn a_fourth_copy_of_a_forks_first_commit_is_given_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let fork = scene.fork(0);
        let child = make(&mut scene, fork).unwrap();
        scene.world.await_repair();
        let base = scene.world.ledger().simulations[&child].base;
        let holders =
            |world: &World| Vec::from_iter(world.ledger().checkpoints[&base].all_holders());
        let mut held = holders(&scene.world).into_iter().flatten();
        let node = held.find(|&it| Some(scene.host_of(it)) != scene.world.leader()).unwrap();
        let host = scene.host_of(node);
        // It lists its copies again while those that replace them are being written.
        let others = scene.world.hosts().into_iter().filter(|&other| other != host);
        others.for_each(|other| scene.world.set_disk_hung(other, true));
        scene.world.set_paused(host, true);
        scene.world.until("it is down", |world| !world.ledger().member(node).is_alive());
        scene.world.pass(SECOND);
        scene.world.set_paused(host, false);
        scene.world.until("it is back", |world| world.ledger().member(node).is_alive());
        scene.world.heal();
        scene.world.until("four hold a block", |it| holders(it).iter().any(|it| it.len() > 3));
        scene.world.check_disk_accounts();
    });
}
