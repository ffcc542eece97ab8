//! Leases, which must cost no disk space or recomputation when nobody is reading.

use crate::scene::{SECOND, Scene, each_seed};
use std::time::Duration;

use stratus_grid::Grid;
use stratus_protocol::{Error, Iteration, Ledger, Reader, Request, Requester};
use stratus_simulator::HostId;

fn pin(scene: &mut Scene, reader: Option<u64>) {
    let (sim, reader) = (scene.sim, reader.map(Reader));
    scene.world.call(Request::TakeLease { sim, iteration: None, reader, user: None }).unwrap();
}

fn release(scene: &mut Scene, reader: u64) -> Vec<Iteration> {
    let readers = [Reader(reader)].into();
    scene.world.call(Request::Release { sim: scene.sim, readers }).unwrap();
    scene.simulation().leases.keys().copied().collect()
}

fn read_if_stored(scene: &mut Scene, iteration: Iteration) -> Result<(), Error> {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let read = Request::Read { sim, iteration, region, field: None, if_stored: true };
    scene.world.call(read).map(drop)
}

#[test]
fn a_lease_ends_with_its_last_reader_unless_one_gave_no_name() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        for (iteration, readers) in [(1, [Some(7), Some(8)]), (2, [None, Some(7)])] {
            scene.world.run(scene.sim, iteration).unwrap();
            readers.into_iter().for_each(|reader| pin(&mut scene, reader));
        }
        scene.world.run(scene.sim, 3).unwrap();
        assert_eq!(release(&mut scene, 7), [1, 2]);
        assert_eq!(release(&mut scene, 7), [1, 2]);
        read_if_stored(&mut scene, 1).unwrap();
        assert_eq!(release(&mut scene, 8), [2]);
    });
}

/// Reads through the leader, and returns whether that has renewed the lease.
fn renews_by_reading(scene: &mut Scene, iteration: Iteration, reader: Option<u64>) -> bool {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let before = scene.simulation().leases[&iteration].renewed;
    let requester = Requester { reader: reader.map(Reader), ..Requester::CLUSTER };
    let read = Request::TryRead { sim, iteration, region, field: None };
    scene.world.send_as(scene.world.leader().unwrap(), requester, read);
    scene.world.pass(2 * SECOND);
    scene.simulation().leases[&iteration].renewed > before
}

#[test]
fn a_late_read_renews_a_lease_that_its_reader_can_still_release() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 1).unwrap();
        pin(&mut scene, Some(7));
        scene.world.run(scene.sim, 2).unwrap();
        // The second read is so late that it waits for its renewal.
        for wait_s in [10, 100] {
            scene.world.pass(wait_s * SECOND);
            assert!(renews_by_reading(&mut scene, 1, Some(7)));
        }
        assert!(release(&mut scene, 7).is_empty());
    });
}

#[test]
fn a_read_with_no_number_keeps_a_lease_that_another_reader_has_just_renewed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 1).unwrap();
        pin(&mut scene, Some(7));
        scene.world.run(scene.sim, 2).unwrap();
        for reader in [Some(7), None] {
            assert!(renews_by_reading(&mut scene, 1, reader));
        }
        assert_eq!(release(&mut scene, 7), [1]);
    });
}

#[test]
fn a_read_that_arrives_after_its_release_starts_no_replay() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.run(scene.sim, 4).unwrap();
        pin(&mut scene, Some(7));
        scene.world.run(scene.sim, 5).unwrap();
        release(&mut scene, 7);
        scene.world.pass(SECOND);
        assert!(matches!(read_if_stored(&mut scene, 4), Err(Error::Conflict(_))));
        assert!(scene.simulation().leases.is_empty());
    });
}

#[test]
fn a_leased_commit_that_is_lost_is_recomputed_only_when_it_is_read() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |it| it.retention = 100);
        let sim = scene.sim;
        scene.world.run(sim, 4).unwrap();
        pin(&mut scene, None);
        scene.world.run(sim, 50).unwrap();
        scene.world.call(Request::Tag { sim, tag: "start".into(), iteration: 50 }).unwrap();
        scene.world.pass(3 * SECOND);
        let state = scene.simulation().state(4);
        for node in scene.world.ledger().checkpoints[&state].holders(0).into_iter().take(2) {
            scene.world.destroy(scene.host_of(node));
        }
        for _ in 0..2000 {
            scene.world.pass(SECOND / 100);
            assert_eq!(scene.world.ledger().runs_of(sim).count(), 1);
        }
        scene.world.read(sim, 4).unwrap();
    });
}

#[test]
fn a_drain_hands_over_the_last_copy_of_a_commit_that_only_a_lease_keeps() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 48).unwrap();
        pin(&mut scene, Some(7));
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        let state = scene.simulation().state(48);
        for node in scene.world.ledger().checkpoints[&state].holders(0) {
            let host = scene.host_of(node);
            scene.world.drain(host);
            scene.world.until("it has left", |world| !world.hosts().contains(&host));
        }
        scene.world.read(sim, 48).unwrap();
    });
}

#[test]
fn leases_fit_a_budget_and_lapse_and_what_they_lose_is_recomputed_or_expired() {
    each_seed(|seed| {
        let mut scene =
            Scene::with_disk(seed, 3, 3 * Scene::STATE_BYTES + Scene::MODULE_BYTES, |_| {});
        for iteration in 1..=8 {
            scene.world.run(scene.sim, iteration).unwrap();
            scene
                .world
                .call(Request::TakeLease {
                    sim: scene.sim,
                    iteration: None,
                    reader: None,
                    user: None,
                })
                .unwrap();
        }
        scene.world.pass(SECOND);
        assert!(scene.world.ledger().checkpoints.keys().map(|it| it.iteration).eq([0, 7, 8]));
        assert_eq!(scene.simulation().leases.len(), 8);
        scene.world.read(scene.sim, 3).unwrap();
        let sim = scene.sim;
        scene.world.until("leases lapse", |it| it.ledger().simulations[&sim].leases.is_empty());
        scene.world.run(sim, 51).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        assert!(matches!(scene.world.read(sim, 3), Err(Error::Expired(_))));
    });
}

#[test]
fn a_replay_that_nobody_waits_for_is_given_up() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 45).unwrap();
        scene.world.set_times(SECOND / 1000, SECOND / 50);
        let (region, reader) = (scene.simulation().definition.grid.whole(), scene.follower());
        let read = Request::Read { sim, iteration: 44, region, field: None, if_stored: false };
        assert!(scene.world.call_once(reader, read, SECOND).is_none(), "the reader gives up");
        scene.world.until("it is replayed", |it| it.ledger().runs_of(sim).count() == 2);
        scene.world.until("the replay ends", |it| it.ledger().runs_of(sim).count() == 1);
        assert!(!scene.world.ledger().checkpoints.contains_key(&scene.simulation().state(44)));
        scene.world.until("the lease ends", |it| it.ledger().simulations[&sim].leases.is_empty());
    });
}

#[test]
fn a_lease_on_an_expired_commit_outlasts_other_leases_while_the_disks_are_mostly_empty() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, 64 << 20, |_| {});
        let (sim, mut large) = (scene.sim, scene.world.definition(scene.sim));
        let lease = Request::TakeLease { sim, iteration: None, reader: None, user: None };
        scene.world.set_times(SECOND / 1000, Duration::from_nanos(100));
        scene.world.run(sim, 10).unwrap();
        scene.world.call(lease.clone()).unwrap();
        scene.world.run(sim, 70).unwrap();
        // The share of each simulation is as many of its states as the large one has room for.
        large.grid = Grid::new([1, 640, 640], [false; 3]).unwrap();
        let large = scene.world.create(large);
        for iteration in 71..74 {
            scene.world.run(sim, iteration).unwrap();
            scene.world.call(lease.clone()).unwrap();
        }
        scene.world.run(large, 2).unwrap();
        assert_eq!(scene.simulation().oldest(), 50);
        scene.world.read(sim, 10).unwrap();
    });
}

/// Six machines whose disks together have room for this many commits.
fn with_room_for(seed: u64, commits: u64) -> Scene {
    let mut scene = Scene::new(seed, 6, |_| {});
    scene.world.run(scene.sim, 1).unwrap();
    let disk_bytes = commits * scene.simulation().commit_bytes() / 6 + Scene::MODULE_BYTES;
    Scene::with_disk(seed, 6, disk_bytes, |_| {})
}

/// Runs `scenario` where only a lease keeps commit 48, first on empty disks and then on tight ones.
fn with_either_expired_lease(scenario: impl Fn(Scene, Vec<HostId>)) {
    each_seed(|seed| {
        for scene in [Scene::new(seed, 6, |_| {}), with_room_for(seed, 15)] {
            let (scene, holders) = with_an_expired_lease(scene);
            scenario(scene, holders);
        }
    });
}

/// Runs until only a lease keeps commit 48. Returns the holders of its first block.
fn with_an_expired_lease(mut scene: Scene) -> (Scene, Vec<HostId>) {
    let sim = scene.sim;
    scene.world.run(sim, 48).unwrap();
    pin(&mut scene, None);
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    let hosts = first_holders(&scene, 48);
    (scene, hosts)
}

fn first_holders(scene: &Scene, iteration: Iteration) -> Vec<HostId> {
    let checkpoint = &scene.world.ledger().checkpoints[&scene.simulation().state(iteration)];
    checkpoint.holders(0).into_iter().map(|node| scene.host_of(node)).collect()
}

#[test]
fn a_commit_that_only_a_lease_keeps_survives_the_loss_of_one_holder_after_another() {
    with_either_expired_lease(|mut scene, holders| {
        for host in holders {
            let node = scene.member(host).id;
            scene.world.destroy(host);
            scene.world.until("it is repaired", |world| {
                !world.ledger().member(node).is_alive() && world.ledger().lacking_copies() == 0
            });
            scene.world.read(scene.sim, 48).unwrap();
        }
    });
}

#[test]
fn a_commit_that_only_a_lease_keeps_survives_a_drain_and_a_lost_disk() {
    with_either_expired_lease(|mut scene, holders| {
        scene.world.drain(holders[0]);
        scene.world.until("it has left", |world| !world.hosts().contains(&holders[0]));
        scene.world.destroy(holders[1]);
        scene.world.read(scene.sim, 48).unwrap();
    });
}

#[test]
fn a_leased_commit_that_is_lost_does_not_expire_before_it_is_computed_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let sim = scene.sim;
        scene.world.set_times(SECOND / 1000, SECOND / 1_000_000);
        scene.world.run(sim, 4).unwrap();
        pin(&mut scene, None);
        scene.world.run(sim, 45).unwrap();
        // The run goes on from this commit, and so does not compute the leased one on its way.
        scene.world.call(Request::Tag { sim, tag: "start".into(), iteration: 45 }).unwrap();
        let state = scene.simulation().state(4);
        first_holders(&scene, 4).into_iter().for_each(|host| scene.world.destroy(host));
        scene.world.until("it is lost", |it| it.ledger().checkpoints[&state].holders(0).is_empty());
        scene.world.run(sim, 51).unwrap();
        scene.world.pass(3 * SECOND);
        scene.world.read(sim, 4).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    });
}

#[test]
fn a_read_waits_for_a_replay_whose_iterations_are_long() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.retention = 100);
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        scene.world.set_times(SECOND / 1000, 2 * SECOND);
        scene.start_running(3);
        while scene.simulation().committed < Some(3) {
            scene.world.pass(10 * SECOND);
        }
        let commit = &scene.simulation().history[&2];
        assert!(commit.busiest_ms > 30_000, "an iteration takes {} ms", commit.busiest_ms);
        let read = Request::Read { sim, iteration: 2, region, field: None, if_stored: false };
        let reply = scene.world.call_once(scene.follower(), read, 3600 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    });
}

#[test]
fn a_lease_is_spared_before_its_commit_expires_too() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, 64 << 20, |it| it.retention = 50);
        let (sim, mut large) = (scene.sim, scene.world.definition(scene.sim));
        scene.world.set_times(SECOND / 1000, Duration::from_nanos(100));
        (large.grid, large.retention) = (Grid::new([1, 640, 640], [false; 3]).unwrap(), 0);
        let large = scene.world.create(large);
        for iteration in [10, 71, 72, 73] {
            scene.world.run(sim, iteration).unwrap();
            pin(&mut scene, None);
        }
        scene.world.run(large, 2).unwrap();
        scene.world.run(sim, 101).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.read(sim, 10).unwrap();
    });
}

#[test]
fn a_commit_that_only_a_lease_keeps_survives_two_disks_that_are_lost_as_it_expires() {
    with_either_expired_lease(|mut scene, holders| {
        holders.into_iter().take(2).for_each(|host| scene.world.destroy(host));
        scene.world.read(scene.sim, 48).unwrap();
    });
}

#[test]
fn a_stream_of_leases_does_not_keep_an_anchor_from_expiring() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        let sim = scene.sim;
        scene.world.set_times(SECOND / 1000, Duration::from_nanos(100));
        scene.world.run(sim, 48).unwrap();
        pin(&mut scene, None);
        scene.world.run(sim, 50).unwrap();
        let is_refused = |iteration| {
            let outcome = scene.world.read(sim, iteration);
            matches!(outcome, Err(Error::Expired(_)))
        };
        assert!((1..10).any(is_refused));
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    });
}

#[test]
fn a_lease_keeps_an_anchor_with_all_its_copies_beside_a_stream_of_anchors() {
    let mut scene = Scene::new(0, 3, |_| {});
    let sim = scene.sim;
    // With these times, the next anchor comes before the last has been copied.
    scene.world.set_times(SECOND / 50, Duration::from_nanos(100));
    scene.world.set_message_time(SECOND / 1000);
    scene.world.run(sim, 7).unwrap();
    pin(&mut scene, None);
    scene.world.call(Request::Run { sim, until: 100_000 }).unwrap();
    scene.world.pass(10 * SECOND);
    assert!(scene.simulation().oldest() > 0);
    assert!(scene.world.ledger().has_copies(scene.simulation().state(0), 3));
}

#[test]
fn a_lease_outlasts_any_number_of_later_ones() {
    let mut scene = Scene::new(0, 3, |it| it.grid = Grid::new([1, 4, 4], [false; 3]).unwrap());
    scene.world.set_times(SECOND / 10_000, Duration::from_nanos(100));
    for iteration in 1..600 {
        scene.world.run(scene.sim, iteration).unwrap();
        pin(&mut scene, None);
    }
    scene.world.pass(SECOND);
    scene.world.read(scene.sim, 1).unwrap();
}

#[test]
fn a_commit_that_only_a_lease_keeps_is_read_while_its_holders_are_paused() {
    with_either_expired_lease(|mut scene, holders| {
        let state = scene.simulation().state(48);
        holders.iter().for_each(|&host| scene.world.set_paused(host, true));
        scene
            .world
            .until("both are down", |it| it.ledger().checkpoints[&state].holders(0).is_empty());
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        let read = Request::Read { sim, iteration: 48, region, field: None, if_stored: false };
        scene.world.call_once(scene.world.leader().unwrap(), read, 30 * SECOND).unwrap().unwrap();
    });
}

#[test]
fn a_leased_commit_keeps_its_three_copies_when_its_tag_is_removed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 6, |_| {});
        let sim = scene.sim;
        scene.world.run(sim, 7).unwrap();
        scene.world.call(Request::Tag { sim, tag: "old".into(), iteration: 7 }).unwrap();
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        let lease = Request::TakeLease { sim, iteration: Some(7), reader: None, user: None };
        scene.world.call(lease).unwrap();
        scene.world.call(Request::Untag { sim, tag: "old".into() }).unwrap();
        let (state, host) = (scene.simulation().state(7), first_holders(&scene, 7)[0]);
        scene.world.destroy(host);
        scene.world.until("it is missed", |it| !it.ledger().has_copies(state, 3));
        scene.world.until("it is repaired", |it| it.ledger().has_copies(state, 3));
        scene.world.read(sim, 7).unwrap();
    });
}

#[test]
fn readers_of_older_commits_do_not_keep_a_tag_waiting() {
    const READERS: usize = 3;
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.retention = 1000);
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        scene.world.run(sim, 99).unwrap();
        let is_stored = |ledger: &Ledger, k| {
            ledger.checkpoints.contains_key(&ledger.simulations[&sim].state(k))
        };
        let (mut older, mut awaited) = ((20..50).rev(), Vec::new());
        for served in 0.. {
            for iteration in older.by_ref().take(READERS - awaited.len()) {
                let replay = Request::Replay { sim, iteration, region };
                scene.world.call_and_forget(scene.follower(), replay, 60 * SECOND);
                awaited.push(iteration);
            }
            if served == 1 {
                let tag = Request::Tag { sim, tag: "keep".into(), iteration: 95 };
                scene.world.call_and_forget(scene.follower(), tag, 60 * SECOND);
            }
            scene.world.until("a reader is served", |world| {
                awaited.iter().any(|&k| is_stored(world.ledger(), k))
            });
            awaited.retain(|&k| !is_stored(scene.world.ledger(), k));
            if is_stored(scene.world.ledger(), 95) {
                break;
            }
            assert!(served < 2 * READERS, "the tag waits for more than two rounds");
        }
    });
}

#[test]
fn a_lease_lasts_a_minute_after_a_read_that_did_not_renew_it() {
    each_seed(|seed| {
        let (mut scene, _) = with_an_expired_lease(Scene::new(seed, 3, |_| {}));
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        let read = Request::Read { sim, iteration: 48, region, field: None, if_stored: false };
        let host = scene.follower();
        for pause in [6 * SECOND, 4 * SECOND, 59 * SECOND] {
            scene.world.pass(pause);
            scene.world.call_once(host, read.clone(), 30 * SECOND).unwrap().unwrap();
        }
    });
}

#[test]
fn a_drain_that_a_pair_refuses_ends_no_lease() {
    each_seed(|seed| {
        let (mut scene, _) = with_an_expired_lease(Scene::new(seed, 2, |_| {}));
        scene.world.drain(scene.follower());
        scene.world.pass(5 * SECOND);
        assert!(scene.simulation().leases.contains_key(&48));
    });
}

#[test]
fn a_lease_lasts_a_minute_after_a_read_at_a_node_that_was_cut_off() {
    for (seed, read_s, cut_s) in [(0, 5, 20), (1, 35, 50), (2, 35, 90)] {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        pin(&mut scene, None);
        scene.world.run(sim, 50).unwrap();
        scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
        scene.world.pass(SECOND);
        pin_the_start(&mut scene);
        // The read takes 3 s, and a node dates its leases only roughly.
        scene.world.pass((46 - read_s) * SECOND);
        let host = scene.follower();
        let others = Vec::from_iter(scene.world.hosts().into_iter().filter(|&it| it != host));
        scene.world.cut(&[host], &others);
        scene.world.cut(&others, &[host]);
        scene.world.pass(read_s * SECOND);
        let read = Request::Read { sim, iteration: 0, region, field: None, if_stored: false };
        scene.world.call_once(host, read, 10 * SECOND).unwrap().unwrap();
        scene.world.pass((cut_s - read_s) * SECOND);
        scene.world.heal();
        scene.world.pass((read_s + 59 - cut_s) * SECOND);
        scene.world.read(sim, 0).unwrap();
        scene.world.kill(host);
        scene.world.pass(130 * SECOND);
        assert!(scene.simulation().leases.is_empty());
    }
}

fn pin_the_start(scene: &mut Scene) {
    let lease = Request::TakeLease { sim: scene.sim, iteration: Some(0), reader: None, user: None };
    scene.world.call(lease).unwrap();
}

/// A cluster in which only a lease keeps commit 0.
fn with_a_leased_start(seed: u64) -> Scene {
    let mut scene = Scene::new(seed, 3, |_| {});
    let sim = scene.sim;
    pin(&mut scene, None);
    scene.world.run(sim, 50).unwrap();
    scene.world.until("0 expires", |it| it.ledger().simulations[&sim].oldest() == 50);
    scene
}

fn cut_off_a_follower(scene: &mut Scene) -> HostId {
    let host = scene.follower();
    let others = Vec::from_iter(scene.world.hosts().into_iter().filter(|&it| it != host));
    scene.world.cut(&[host], &others);
    scene.world.cut(&others, &[host]);
    host
}

fn serves_the_start(scene: &mut Scene, host: HostId) -> bool {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let read = Request::Read { sim, iteration: 0, region, field: None, if_stored: false };
    match scene.world.call_once(host, read, 30 * SECOND).unwrap() {
        Ok(_) => true,
        Err(Error::Unavailable(_)) => false,
        Err(error) => panic!("{error:?}"),
    }
}

/// Reads at a node that is cut off for as long as it answers. Requires that the lease lasts for a
/// minute after that, and then ends.
fn read_while_served(scene: &mut Scene, host: HostId) {
    assert!(serves_the_start(scene, host));
    let is_refused = |_| {
        scene.world.pass(4 * SECOND);
        !serves_the_start(scene, host)
    };
    let since_served_s = if (0..100).any(is_refused) { 14 } else { 0 };
    scene.world.pass((60 - since_served_s) * SECOND);
    assert!(scene.simulation().leases.contains_key(&0));
    scene.world.pass(60 * SECOND);
    assert!(scene.simulation().leases.is_empty());
}

#[test]
fn a_lease_outlasts_the_reads_at_a_node_that_stays_cut_off() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        let host = cut_off_a_follower(&mut scene);
        read_while_served(&mut scene, host);
    });
}

#[test]
fn a_lease_outlasts_the_reads_at_a_node_that_is_cut_off_on_tight_disks() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        scene.world.set_budgets(1 << 30, scene.world.ledger().reserved_bytes(0) / 2);
        scene.world.until("the disks are tight", |it| it.ledger().do_leases_crowd_out(0));
        pin_the_start(&mut scene);
        let host = cut_off_a_follower(&mut scene);
        scene.world.pass(30 * SECOND);
        assert!(serves_the_start(&mut scene, host));
        scene.world.pass(60 * SECOND);
        assert!(scene.simulation().leases.contains_key(&0));
    });
}

#[test]
fn a_lease_outlasts_the_reads_at_a_node_that_is_removed_while_it_is_cut_off() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        let host = cut_off_a_follower(&mut scene);
        let (node, leader) = (scene.member(host).id, scene.world.leader().unwrap());
        scene.world.until("it is down", |it| !it.ledger().member(node).is_alive());
        scene.world.call_once(leader, Request::Remove { node }, 10 * SECOND).unwrap().unwrap();
        read_while_served(&mut scene, host);
    });
}

#[test]
fn a_lease_outlasts_the_reads_at_a_node_that_is_cut_off_again_and_again() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        for _ in 0..4 {
            scene.world.pass(45 * SECOND);
            let host = cut_off_a_follower(&mut scene);
            assert!(scene.simulation().leases.contains_key(&0));
            if !serves_the_start(&mut scene, host) {
                break;
            }
            scene.world.kill(host);
            scene.world.pass(12 * SECOND);
            scene.world.heal();
            scene.world.start(host);
        }
    });
}

#[test]
fn a_series_renews_the_lease_of_each_of_its_commits() {
    each_seed(|seed| {
        let mut scene =
            Scene::new(seed, 3, |it| it.grid = Grid::new([1, 64, 64], [false; 3]).unwrap());
        let (sim, mut region) = (scene.sim, scene.simulation().definition.grid.whole());
        while region.volume() > 1 {
            region = region.halves()[0];
        }
        for iteration in [2, 3] {
            scene.world.run(sim, iteration).unwrap();
            pin(&mut scene, None);
        }
        scene.world.run(sim, 5).unwrap();
        scene.world.pass(30 * SECOND);
        let series = Request::ReadSeries { sim, iterations: vec![1, 2, 3, 4], region, field: None };
        scene.world.call(series).unwrap();
        scene.world.pass(59 * SECOND);
        assert!(scene.simulation().leases.keys().eq(&[1, 2, 3]));
    });
}

#[test]
fn reads_go_on_for_as_long_as_no_leader_could_end_their_lease() {
    each_seed(|seed| {
        for machines in [2, 4] {
            let mut scene = Scene::new(seed, machines, |_| {});
            pin(&mut scene, None);
            let hosts = scene.world.hosts();
            hosts[machines / 2..].iter().for_each(|&host| scene.world.kill(host));
            scene.world.pass(100 * SECOND);
            assert!(serves_the_start(&mut scene, hosts[0]));
        }
    });
}

#[test]
fn the_first_read_of_a_pinned_commit_at_a_node_waits_for_no_entry() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        scene.world.pass(70 * SECOND);
        pin_the_start(&mut scene);
        scene.world.pass(SECOND);
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        let (host, renewed) =
            (cut_off_a_follower(&mut scene), scene.simulation().leases[&0].renewed);
        let read = Request::Read { sim, iteration: 0, region, field: None, if_stored: false };
        scene.world.call_once(host, read, 10 * SECOND).unwrap().unwrap();
        assert_eq!(scene.simulation().leases[&0].renewed, renewed);
    });
}

#[test]
fn a_read_under_an_old_lease_is_served_only_once_that_is_renewed() {
    each_seed(|seed| {
        let mut scene = with_a_leased_start(seed);
        pin_the_start(&mut scene);
        scene.world.pass(70 * SECOND);
        let (host, renewed) =
            (cut_off_a_follower(&mut scene), scene.simulation().leases[&0].renewed);
        assert!(!serves_the_start(&mut scene, host));
        scene.world.kill(host);
        let leader = scene.world.leader().unwrap();
        assert!(serves_the_start(&mut scene, leader));
        assert!(scene.simulation().leases[&0].renewed > renewed);
    });
}
