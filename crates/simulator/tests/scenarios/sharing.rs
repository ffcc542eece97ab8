//! Simulations of different priorities on one cluster.

use crate::scene::{SECOND, Scene, each_seed};
use stratus_grid::{Grid, Region};
use stratus_protocol::ledger::Definition;
use stratus_protocol::{Error, Request, Requester, SimId};
use stratus_simulator::{Slowness, World};

#[test]
fn experiments_make_way_for_the_forecast_and_never_stop() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.priority = 1);
        let experiment = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        let sims: Vec<SimId> = (0..4).map(|_| scene.world.create(experiment.clone())).collect();
        let opened = |scene: &Scene| -> u64 {
            let heads = sims.iter().map(|&sim| scene.world.ledger().head(sim).unwrap().1);
            heads.map(|head| head.done + head.open.len() as u64).sum()
        };
        scene.start_running(1_000_000);
        for &sim in &sims {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let before = opened(&scene);
        scene.world.pass(2 * SECOND);
        // Allow two iterations a second, plus a last window of two for each experiment.
        assert!(opened(&scene) - before <= 2 * 2 + 2 * 4);

        for &sim in &sims {
            let iteration = scene.world.ledger().head(sim).unwrap().1.done + 1;
            scene.world.call(Request::Wait { sim, iteration }).unwrap();
        }
    });
}

#[test]
fn a_crowd_of_runs_opens_one_iteration_each() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let definition = scene.world.definition(scene.sim);
        let sims: Vec<SimId> = (0..12).map(|_| scene.world.create(definition.clone())).collect();
        for sim in sims {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let sim = scene.sim;
        scene.start_running(10);
        scene.world.until("the run ends", |world| {
            let (_, head) = world.ledger().head(sim).unwrap();
            assert!(head.open.len() <= 1);
            head.done == 10
        });
    });
}

#[test]
fn a_node_that_is_full_of_reads_still_takes_the_forecasts_batches() {
    each_seed(|seed| {
        for priority in [0, 1] {
            let mut scene = Scene::new(seed, 3, |it| (it.priority, it.retention) = (priority, 50));
            let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
            scene.world.run(sim, 20).unwrap();
            // This node has the memory for one request.
            scene.world.set_budgets(1 << 17, 1 << 30);
            let host = scene.world.add_host(3);
            scene.world.start(host);
            scene.world.until("it joins", |world| world.is_up_to_date(host));
            let read = Request::Read { sim, iteration: 20, region, field: None, if_stored: false };
            scene.world.call_and_forget(host, read, 30 * SECOND);
            let batch = Request::Observe {
                sim,
                id: "a".into(),
                rows: scene.rows(3).into(),
                booking: Default::default(),
                key: 0,
                sender: None,
            };
            match scene.world.call_once(host, batch, 30 * SECOND) {
                Some(Ok(_)) => assert_eq!(priority, 1),
                Some(Err(Error::Busy(_))) => assert_eq!(priority, 0),
                other => panic!("{other:?}"),
            }
        }
    });
}

#[test]
fn a_read_that_waits_for_a_replay_keeps_no_other_read_waiting() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.retention = 50);
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        scene.world.run(sim, 49).unwrap();
        // This node has the memory for one request.
        scene.world.set_budgets(1 << 17, 1 << 30);
        let host = scene.world.add_host(3);
        scene.world.start(host);
        scene.world.until("it joins", |world| world.is_up_to_date(host));
        let read =
            |iteration| Request::Read { sim, iteration, region, field: None, if_stored: false };
        scene.world.call_and_forget(host, read(45), 30 * SECOND);
        let reply = scene.world.call_once(host, read(49), 30 * SECOND);
        assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    });
}

#[test]
fn a_readers_lease_does_not_lower_the_priority_of_a_replay_for_a_tag() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| (it.priority, it.retention) = (1, 50));
        let (sim, user) = (scene.sim, Some("bob".to_owned()));
        scene.world.run(sim, 40).unwrap();
        let lease = Request::TakeLease { sim, iteration: Some(30), reader: None, user };
        scene.world.call(lease).unwrap();
        assert_eq!(scene.world.ledger().priority_of_reading(sim, 30), 0);
        let tag = Request::Tag { sim, tag: "kept".into(), iteration: 30 };
        scene.world.call_and_forget(scene.follower(), tag, 30 * SECOND);
        scene.world.until("a replay starts", |world| {
            let ledger = world.ledger();
            let replay = ledger.runs_of(sim).find(|(_, run)| run.replay_to.is_some());
            replay.inspect(|(_, run)| assert_eq!(ledger.priority_of(run), 1)).is_some()
        });
    });
}

#[test]
fn a_readers_cones_do_not_outrank_other_users() {
    each_seed(|seed| {
        let bob = || Some("bob".to_owned());
        for (user, is_shared, expected) in [(None, false, 1), (bob(), false, 0), (bob(), true, 0)] {
            let mut scene = Scene::new(seed, 3, |it| {
                it.grid = Grid::new([1, 64, 64], [false; 3]).unwrap();
                (it.priority, it.retention) = (1, 50);
            });
            let (sim, region) = (scene.sim, Region { low: [0, 30, 30], high: [1, 32, 32] });
            scene.world.run(sim, 8).unwrap();
            scene.world.pass(SECOND);
            if is_shared {
                let lease =
                    Request::TakeLease { sim, iteration: Some(6), reader: None, user: None };
                scene.world.call(lease).unwrap();
            }
            let read = Request::TryRead { sim, iteration: 6, region, field: None };
            scene.world.send_as(scene.follower(), Requester { user, ..Requester::CLUSTER }, read);
            let highest = std::cell::Cell::new(None);
            let steps = std::cell::Cell::new(0);
            scene.world.until("the cone has been computed", |world| {
                highest.set(highest.get().max(world.highest_step_priority()));
                steps.set(steps.get() + 1);
                steps.get() > 3000 && highest.get().is_some()
            });
            assert_eq!(highest.get(), Some(expected));
            assert_eq!(scene.world.ledger().runs_of(sim).count(), 1);
        }
    });
}

#[test]
fn a_replay_has_the_forecasts_priority_only_for_an_exempt_reader() {
    each_seed(|seed| {
        let (admin, bob) = (None, Some("bob"));
        for (users, expected) in
            [([admin; 2], 1), ([bob; 2], 0), ([admin, bob], 0), ([bob, admin], 1)]
        {
            let [user, reader] = users.map(|it| it.map(String::from));
            let mut scene = Scene::new(seed, 3, |it| (it.priority, it.retention) = (1, 50));
            let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
            scene.world.run(sim, 40).unwrap();
            let lease = Request::TakeLease { sim, iteration: Some(30), reader: None, user };
            scene.world.call(lease).unwrap();
            let read = Request::Read { sim, iteration: 30, region, field: None, if_stored: false };
            let requester = Requester { user: reader, ..Requester::CLUSTER };
            scene.world.send_as(scene.follower(), requester, read);
            scene.world.until("a replay starts", |world| {
                let ledger = world.ledger();
                let replay = ledger.runs_of(sim).find(|(_, run)| run.replay_to.is_some());
                replay.inspect(|(_, run)| assert_eq!(ledger.priority_of(run), expected)).is_some()
            });
        }
    });
}

#[test]
fn idle_simulations_do_not_shorten_the_forecasts_chains() {
    each_seed(|seed| {
        let mut scene = Scene::with_disk(seed, 3, 8 << 20, |it| it.priority = 1);
        let chain_blocks = |scene: &mut Scene, until| {
            let sim = scene.sim;
            scene.start_running(until);
            let open = |world: &World| world.ledger().head(sim)?.1.open.front().cloned();
            scene.world.until("an iteration is open", |world| open(world).is_some());
            let chain_blocks = open(&scene.world).unwrap().chain_blocks;
            scene.world.run(sim, until).unwrap();
            chain_blocks
        };
        let alone = chain_blocks(&mut scene, 20);
        let definition = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        for _ in 0..20 {
            scene.world.create(definition.clone());
        }
        assert!(alone > 0);
        assert_eq!(chain_blocks(&mut scene, 40), alone);
    });
}

#[test]
fn a_reader_of_many_old_commits_cannot_fill_the_disks_with_the_forecasts_anchors() {
    const DISK_BYTES: u64 = 2 << 20;
    each_seed(|seed| {
        let mut scene =
            Scene::with_disk(seed, 3, DISK_BYTES, |it| (it.priority, it.retention) = (1, 50));
        let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
        scene.world.run(sim, 99).unwrap();
        for iteration in 1..99 {
            let requester = Requester { user: Some("bob".into()), ..Requester::CLUSTER };
            let replay = Request::Replay { sim, iteration, region };
            scene.world.send_as(scene.follower(), requester, replay);
        }
        let anchor_bytes = scene.simulation().commit_bytes();
        let most = 3 + DISK_BYTES / 8 / anchor_bytes;
        let lacking = |world: &World| {
            let (ledger, sim) = (world.ledger(), &world.ledger().simulations[&sim]);
            let lacks = |&&k: &&u64| !ledger.has_copies(sim.state(k), ledger.copies_wanted());
            sim.anchors.iter().filter(lacks).count()
        };
        for until in (150..=50 * (most + 2)).step_by(50) {
            scene.world.run(sim, until).unwrap();
            // This run can outpace repair, and an anchor that lacks a copy keeps the one before it.
            let anchors = scene.simulation().anchors.len() - lacking(&scene.world);
            assert!(anchors as u64 <= most);
        }
        scene.world.until("the anchors have their copies", |world| lacking(world) == 0);
        assert!(scene.simulation().anchors.len() as u64 <= most);
    });
}

#[test]
fn a_refusal_is_logged_only_if_its_request_has_a_call() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.world.pass(5 * SECOND);
        let grid = Grid::new([1, 50_000, 50_000], [false; 3]).unwrap();
        let definition = Definition { grid, ..scene.world.definition(scene.sim) };
        let huge = Request::Create { name: "huge".into(), definition };
        // The node syncs its ledger once, and then finds that the simulation cannot fit.
        let before = scene.world.ledger().index.0;
        let reply = scene.world.call_once(scene.follower(), huge.clone(), 30 * SECOND);
        assert!(matches!(reply, Some(Err(Error::TooLarge(_)))), "{reply:?}");
        assert_eq!(scene.world.ledger().index.0, before + 1);
        assert!(matches!(scene.world.call(huge), Err(Error::TooLarge(_))));
        assert!(scene.world.ledger().index.0 >= before + 3);
    });
}

#[test]
fn ordinary_users_get_few_entries_of_their_own_while_the_forecast_runs() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.priority = 1);
        let (forecast, definition) = (scene.sim, scene.world.definition(scene.sim));
        let experiment = scene.world.create(Definition { priority: 0, ..definition });
        let entries_in_a_second = |scene: &mut Scene, request: &Request| {
            let before = scene.world.ledger().index.0;
            for _ in 0..50 {
                scene.world.call_and_forget(scene.follower(), request.clone(), 30 * SECOND);
                scene.world.pass(SECOND / 50);
            }
            scene.world.ledger().index.0 - before
        };
        let change = |sim| Request::SetRetention { sim, retention: 100 };
        // With slow steps, the forecast logs few entries itself.
        scene.world.set_times(SECOND / 1000, SECOND / 100);
        let alone = entries_in_a_second(&mut scene, &change(experiment));
        scene.start_running(1_000_000);
        scene.world.pass(SECOND);
        for request in [change(experiment), Request::BackgroundSync] {
            let entries = entries_in_a_second(&mut scene, &request);
            assert!((3..10).contains(&entries), "{entries}");
        }
        for request in [change(forecast), Request::Sync] {
            let entries = entries_in_a_second(&mut scene, &request);
            assert!(entries.min(alone) > 10, "{entries} and {alone}");
        }
        // The forecast's readers wait too, but for less time.
        let lease = Request::TakeLease { sim: forecast, iteration: None, reader: None, user: None };
        let entries = entries_in_a_second(&mut scene, &lease);
        assert!((8..20).contains(&entries), "{entries}");
    });
}

#[test]
fn experiments_between_a_forecasts_cycles_restore_the_speed_of_a_mended_node() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.priority = 1);
        let experiment = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        let sims = [(); 2].map(|()| scene.world.create(experiment.clone()));
        scene.world.set_times(SECOND / 10, SECOND / 1000);
        scene.world.run(scene.sim, 1).unwrap();
        let speeds = |world: &World| {
            Vec::from_iter(world.ledger().members.iter().map(|member| member.speed_percent))
        };
        let measured = speeds(&scene.world);
        assert_eq!(scene.world.ledger().forecast_speeds.len(), measured.len());
        for sim in sims {
            scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
        }
        let host = scene.follower();
        let node = scene.member(host).id;
        scene.world.set_slowness(host, Slowness { disk: 200, ..Slowness::NONE });
        scene.world.until("it is found", |it| !it.ledger().member(node).is_schedulable());
        assert_ne!(speeds(&scene.world), measured);
        scene.world.set_slowness(host, Slowness::NONE);
        scene.world.until("the forecast's speeds are back", |world| speeds(world) == measured);
    });
}
