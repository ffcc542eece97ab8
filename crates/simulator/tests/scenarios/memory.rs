//! Runs that do not fit in memory together.

use std::sync::Arc;

use stratus_kernel::Fold;
use stratus_protocol::ledger::Definition;
use stratus_protocol::{Name, Request, Requester, Response, SimId};
use stratus_simulator::{HostId, World};

use crate::scene::{SECOND, Scene, each_seed};

/// Three nodes whose pools together hold one run with one iteration open, and no second run.
fn scene_for_one_run(seed: u64, priority: i32) -> Scene {
    let mut scene = Scene::new(seed, 3, |it| it.priority = priority);
    set_memory(&mut scene, Scene::STATE_BYTES * 3 / 2);
    scene
}

pub fn set_memory(scene: &mut Scene, bytes: u64) {
    scene.world.set_budgets(bytes, 1 << 30);
    for host in scene.world.hosts() {
        scene.world.kill(host);
        scene.world.start(host);
        scene.world.until("it is back", |world| world.is_ready(host));
    }
}

/// The number of restarts since the trace was first captured.
fn restarts(world: &World) -> usize {
    let trace = world.captured_trace();
    trace.iter().filter(|it| it.contains("log: ") && it.contains("Restart")).count()
}

fn start_experiment(scene: &mut Scene) -> SimId {
    let sim = scene.world.create(Definition { priority: 0, ..scene.world.definition(scene.sim) });
    scene.world.call(Request::Run { sim, until: 1_000_000 }).unwrap();
    sim
}

fn open_runs(world: &World) -> usize {
    world.ledger().active_runs().filter(|(_, run)| !run.open.is_empty()).count()
}

#[test]
fn endless_runs_that_do_not_fit_together_take_turns() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 10, SECOND / 100_000);
        for sim in [(); 3].map(|()| start_experiment(&mut scene)) {
            scene.world.until("it has had a turn", |world| {
                assert!(open_runs(world) <= 1);
                world.ledger().simulations[&sim].committed > Some(0)
            });
        }
    });
}

#[test]
fn the_forecast_takes_the_memory_of_an_experiment_without_waiting_for_its_commit() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 1);
        scene.world.set_times(SECOND / 100, SECOND / 100);
        let (forecast, experiment) = (scene.sim, start_experiment(&mut scene));
        scene.world.until("the experiment opens", |world| open_runs(world) == 1);
        scene.start_running(1);
        assert_eq!(open_runs(&scene.world), 1);
        assert_eq!(scene.world.ledger().simulations[&experiment].committed, Some(0));
        for sim in [forecast, experiment] {
            scene.world.call(Request::Wait { sim, iteration: 1 }).unwrap();
        }
    });
}

#[test]
fn an_idle_simulation_drops_its_rows_and_fetches_them_again_when_it_runs() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        scene.observe("batch");
        scene.world.run(scene.sim, 2).unwrap();
        assert!(scene.world.runs_of_rows().0 > 0);
        scene.world.pass(70 * SECOND);
        assert_eq!(scene.world.runs_of_rows().0, 0);
        scene.world.run(scene.sim, 4).unwrap();
    });
}

#[test]
fn a_replay_that_nears_a_batch_which_does_not_fit_is_not_restarted_again_and_again() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |it| it.priority = 1);
        set_memory(&mut scene, Scene::STATE_BYTES * 18);
        let definition = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        let (sim, rows) = (scene.world.create(definition), scene.rows(2000));
        scene.world.run(sim, 1).unwrap();
        scene.world.observe(sim, "large", rows).unwrap();
        scene.world.run(sim, 8).unwrap();

        scene.world.set_times(SECOND / 10, SECOND / 100_000);
        scene.start_running(1_000_000);
        scene.world.capture_trace();
        let tag = Request::Tag { sim, tag: "old".into(), iteration: 5 };
        scene.world.call_once(scene.follower(), tag, 10 * SECOND);
        scene.world.pass(10 * SECOND);
        assert_eq!(restarts(&scene.world), 0);

        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        scene.world.read(sim, 5).unwrap();
    });
}

#[test]
fn a_drain_does_not_wait_for_a_replay_that_waits_for_memory() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |it| it.priority = 1);
        set_memory(&mut scene, Scene::STATE_BYTES * 14);
        let definition = Definition { priority: 0, ..scene.world.definition(scene.sim) };
        let (sim, rows) = (scene.world.create(definition), scene.rows(2000));
        scene.world.run(sim, 1).unwrap();
        scene.world.observe(sim, "large", rows).unwrap();
        scene.world.run(sim, 8).unwrap();

        scene.world.set_times(SECOND / 10, SECOND / 100_000);
        scene.start_running(1_000_000);
        let tag = Request::Tag { sim, tag: "old".into(), iteration: 5 };
        let is_waiting = |world: &World| {
            let mut runs = world.ledger().runs_of(sim);
            runs.any(|(_, run)| run.replay_to.is_some() && run.done == 1 && run.open.is_empty())
        };
        let hosts = scene.world.hosts();
        scene.world.call_once(hosts[1], tag.clone(), 5 * SECOND);
        assert!(is_waiting(&scene.world));

        scene.world.drain(hosts[0]);
        for _ in 0..6 {
            scene.world.call_once(hosts[1], tag.clone(), 5 * SECOND);
        }
        assert!(is_waiting(&scene.world));
        assert_eq!(scene.world.ledger().members.len(), 3);

        scene.world.call(Request::Cancel { sim: scene.sim }).unwrap();
        scene.world.read(sim, 5).unwrap();
    });
}

#[test]
fn a_run_whose_iteration_takes_hours_does_not_keep_the_memory_from_others() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        let sim = scene.sim;
        scene.world.set_times(SECOND / 100, 100 * SECOND);
        start_experiment(&mut scene);
        scene.world.until("its steps begin", |world| world.steps() > 0);
        scene.world.pass(5 * SECOND);
        scene.world.set_times(SECOND / 100, SECOND / 100_000);
        scene.world.call(Request::Run { sim, until: 1 }).unwrap();
        scene.world.pass(10 * SECOND);
        let Ok(Response::Status(status)) = scene.world.call(Request::Status) else { panic!() };
        let holdup = status.simulations.into_iter().find(|it| it.sim == sim).unwrap().holdup;
        scene.world.call(Request::Wait { sim, iteration: 1 }).unwrap();
        assert!(holdup.unwrap().waited_s > 5.0);
    });
}

#[test]
fn a_run_that_overstays_leaves_the_memory_to_others_for_as_long() {
    let mut scene = scene_for_one_run(0, 0);
    scene.world.set_message_time(SECOND / 100);
    let [quick, slow] = [(); 2].map(|()| start_experiment(&mut scene));
    let (mut quick_ticks, mut ticks) = (0, 0);
    loop {
        let head = |sim| scene.world.ledger().head(sim).unwrap().1;
        if head(slow).overstays == 4 && !head(slow).open.is_empty() {
            break;
        }
        // The steps of the slow run take hours.
        let is_quick = !head(quick).open.is_empty();
        scene.world.set_times(SECOND / 100, if is_quick { SECOND / 500 } else { 100 * SECOND });
        scene.world.pass(SECOND / 100);
        (quick_ticks, ticks) = (quick_ticks + u32::from(is_quick), ticks + 1);
        assert!(ticks < 100_000, "the slow run gets no fifth turn");
    }
    assert!(quick_ticks * 5 > ticks * 2, "the quick run had {quick_ticks} of {ticks}");
}

#[test]
fn runs_take_turns_although_requests_interrupt_each_turn() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 10, SECOND / 100_000);
        let sims = [(); 2].map(|()| start_experiment(&mut scene));
        for _ in 0..8 {
            scene.world.pass(9 * SECOND);
            scene.world.ask_for_room(scene.follower(), 0);
        }
        assert!(sims.iter().all(|sim| scene.world.ledger().simulations[sim].committed > Some(0)));
    });
}

#[test]
fn each_request_that_waits_gets_the_memory_of_a_run_whose_iteration_takes_hours() {
    for period_s in [1, 4] {
        let mut scene = scene_for_one_run(0, 0);
        scene.world.set_times(SECOND / 100, 100 * SECOND);
        start_experiment(&mut scene);
        for allowed_s in [20, 40, 80] {
            scene.world.until("the run opens", |world| open_runs(world) == 1);
            let gets_room = |_| {
                scene.world.ask_for_room(scene.follower(), 0);
                (0..period_s * 100).any(|_| {
                    scene.world.pass(SECOND / 100);
                    open_runs(&scene.world) == 0
                })
            };
            assert!((0..allowed_s + 5).any(gets_room), "{period_s} {allowed_s}");
        }
    }
}

#[test]
fn runs_whose_iterations_are_longer_than_a_turn_all_commit() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 100, SECOND / 2);
        let sims = [(); 2].map(|()| start_experiment(&mut scene));
        let have_committed = |world: &World| {
            sims.iter().all(|sim| world.ledger().simulations[sim].committed > Some(0))
        };
        for _ in 0..150 {
            if have_committed(&scene.world) {
                return;
            }
            scene.world.pass(10 * SECOND);
        }
        panic!("the runs restart each other for ever");
    });
}

#[test]
fn runs_whose_iterations_are_longer_than_a_term_all_commit() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 100, SECOND / 2);
        let sims = [(); 2].map(|()| start_experiment(&mut scene));
        for _ in 0..40 {
            scene.world.pass(100 * SECOND);
            if sims.iter().all(|sim| scene.world.ledger().simulations[sim].committed > Some(0)) {
                return;
            }
            scene.world.elect();
        }
        panic!("each new leader restarts the runs as early as the first did");
    });
}

#[test]
fn runs_with_long_iterations_all_commit_although_each_leader_is_killed() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 100, SECOND / 2);
        let sims = [(); 2].map(|()| start_experiment(&mut scene));
        for _ in 0..40 {
            scene.world.pass(100 * SECOND);
            if sims.iter().all(|sim| scene.world.ledger().simulations[sim].committed > Some(0)) {
                return;
            }
            let leader = scene.world.leader().unwrap();
            scene.world.kill(leader);
            scene.world.start(leader);
        }
        panic!("the restarts of the runs are forgotten with each leader");
    });
}

#[test]
fn runs_take_turns_although_each_term_is_shorter_than_a_turn() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.set_times(SECOND / 100, SECOND / 100);
        let sims = [(); 3].map(|()| start_experiment(&mut scene));
        for _ in 0..20 {
            scene.world.pass(15 * SECOND);
            if sims.iter().all(|sim| scene.world.ledger().simulations[sim].committed > Some(0)) {
                return;
            }
            scene.world.elect();
        }
        panic!("each new leader admits the same run");
    });
}

#[test]
fn a_large_ledger_leaves_memory_for_fewer_iterations() {
    for (ledger_bytes, has_several) in [(0, true), (4 << 20, false)] {
        let mut scene = Scene::new(0, 3, |it| it.attributes = "x".repeat(ledger_bytes));
        set_memory(&mut scene, 4 << 20);
        scene.world.set_times(SECOND / 100, 10 * SECOND);
        scene.start_running(100);
        scene.world.until("an iteration is open", |world| world.ledger().is_under_way());
        assert_eq!(scene.head().open.len() > 1, has_several);
    }
}

#[test]
fn a_takeover_restarts_a_run_whose_open_iterations_no_longer_fit() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        set_memory(&mut scene, Scene::STATE_BYTES * 6);
        // No iteration ends in this test, so only a restart frees memory.
        scene.world.set_times(SECOND / 100, 10 * SECOND);
        let sim = start_experiment(&mut scene);
        let open = |world: &World| world.ledger().head(sim).unwrap().1.open.len();
        scene.world.pass(2 * SECOND);
        let before = open(&scene.world);
        assert!(before > 1);
        scene.world.kill(scene.world.hosts().into_iter().last().unwrap());
        scene.world.until("fewer iterations are open", |world| (1..before).contains(&open(world)));
        assert_eq!(scene.world.ledger().simulations[&sim].committed, Some(0));
    });
}

#[test]
fn a_plan_that_needs_more_than_the_one_before_does_not_restart_its_run() {
    each_seed(|seed| {
        for states in (20..80).step_by(5) {
            // Workspaces are large, and only the new plan shows that one node gets all the rows.
            let mut scene = Scene::new(seed, 3, |it| {
                (it.model.ordered, it.model.transition[0].fold) = (true, Fold::Ordered);
                it.model.transition.resize(200, it.model.transition[0].clone());
            });
            set_memory(&mut scene, Scene::STATE_BYTES * states);
            let (sim, rows) = (scene.sim, scene.rows(1).repeat(900));
            scene.world.run(sim, 1).unwrap();
            scene.world.observe(sim, "crowd", rows).unwrap();
            // No iteration ends, and neither the nodes nor the rows change.
            scene.world.set_times(SECOND / 100, 10 * SECOND);
            scene.world.capture_trace();
            scene.start_running(100);
            scene.world.pass(SECOND);
            assert_eq!(restarts(&scene.world), 0, "with memory for {states} states");
        }
    });
}

#[test]
fn a_forecast_that_waits_for_its_batch_does_not_keep_restarting_a_slow_experiment() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 9, |it| it.priority = 1);
        set_memory(&mut scene, Scene::STATE_BYTES / 2);
        let holders = (0..).find_map(|number| {
            scene.observe(&format!("batch-{number}"));
            let ledger = scene.world.ledger();
            let holders = ledger.holders(Name::Parcel(*ledger.parcels.keys().last()?));
            let hosts = Vec::from_iter(holders.into_iter().map(|node| scene.host_of(node)));
            hosts.iter().any(|host| !ledger.voters.contains(&host.address())).then_some(hosts)
        });
        holders.unwrap().into_iter().for_each(|host| scene.world.kill(host));
        scene.world.pass(10 * SECOND);
        // An iteration takes longer than a turn.
        scene.world.set_times(SECOND / 100, SECOND / 2);
        scene.start_running(1);
        let sim = start_experiment(&mut scene);
        scene.world.pass(300 * SECOND);
        assert!(scene.world.ledger().simulations[&sim].committed > Some(0));
    });
}

#[test]
fn where_memory_is_short_a_node_that_returns_waits_for_the_open_iterations() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 4, |_| {});
        set_memory(&mut scene, Scene::STATE_BYTES * 4);
        scene.world.set_times(SECOND / 100, SECOND / 1000);
        let (sim, host) = (scene.sim, scene.last_follower());
        scene.world.kill(host);
        scene.start_running(1_000_000);
        scene.world.until("several are open", |it| it.ledger().head(sim).unwrap().1.open.len() > 1);
        scene.world.start(host);
        let last = scene.head().done + 40;
        scene.world.until("it has gone on", |world| {
            let run = world.ledger().head(sim).unwrap().1;
            assert!(run.open.iter().all(|it| Arc::ptr_eq(&it.plan, &run.open[0].plan)));
            run.done >= last
        });
    });
}

#[test]
fn where_memory_is_short_steps_wait_for_the_disk() {
    each_seed(|seed| {
        let mut scene = scene_for_one_run(seed, 0);
        scene.world.run(scene.sim, 1).unwrap();
        scene.world.set_times(SECOND / 2, SECOND / 100_000);
        let steps =
            |it: &World| it.hosts().into_iter().map(|host| it.counters(host).steps).sum::<u64>();
        let before = steps(&scene.world);
        scene.start_running(2);
        scene.world.pass(SECOND / 4);
        let before_any_flush = steps(&scene.world) - before;
        scene.world.call(Request::Wait { sim: scene.sim, iteration: 2 }).unwrap();
        assert!(before_any_flush < steps(&scene.world) - before);
    });
}

#[test]
fn a_node_that_fails_while_steps_and_plans_wait_for_memory_stops_no_run() {
    let faults: [fn(&mut World, HostId); 5] = [
        |world, host| world.kill(host),
        |world, host| world.hang(host),
        |world, host| world.set_paused(host, true),
        |world, host| world.set_disk_full(host, true),
        |world, host| world.set_disk_hung(host, true),
    ];
    each_seed(|seed| {
        for (number, fault) in faults.into_iter().enumerate() {
            let mut scene = Scene::new(seed, 4, |_| {});
            set_memory(&mut scene, Scene::STATE_BYTES * [2, 4][seed as usize % 2]);
            scene.world.set_times(SECOND / 20, SECOND / 1000);
            let (sim, returning) = (scene.sim, scene.last_follower());
            scene.world.kill(returning);
            scene.start_running(1_000_000);
            scene.world.call(Request::Wait { sim, iteration: 2 }).unwrap();
            scene.world.start(returning);
            scene.world.until("it is back", |world| world.is_ready(returning));
            fault(&mut scene.world, HostId((seed as usize + number) % 4));
            let last = scene.head().done + 12;
            scene.world.until("it goes on", |it| it.ledger().head(sim).unwrap().1.done >= last);
        }
    });
}

#[test]
fn a_gateway_that_was_paused_does_not_use_a_grant_that_has_ended() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 3, |_| {});
        let (sim, gateway, rows) = (scene.sim, scene.follower(), scene.rows(30_000).into());
        let sent = |world: &World, request: &str| {
            let trace = world.captured_trace();
            trace.iter().filter(|it| it.contains("> Op(") && it.contains(request)).count()
        };
        scene.world.capture_trace();
        let batch = Request::Observe {
            sim,
            id: "large".into(),
            rows,
            booking: Default::default(),
            key: 0,
            sender: None,
        };
        scene.world.send_as(gateway, Requester::CLUSTER, batch);
        scene.world.until("it asks for room", |world| sent(world, "Room(Parcel") == 2);
        scene.world.set_paused(gateway, true);
        scene.world.pass(3 * SECOND);
        scene.world.set_paused(gateway, false);
        let uploads = |world: &World| sent(world, "Store(Parcel") + sent(world, "StoreCoded(");
        scene.world.until("it uploads", |world| uploads(world) > 0);
        assert!(sent(&scene.world, "Room(Parcel") > 2);
    });
}
