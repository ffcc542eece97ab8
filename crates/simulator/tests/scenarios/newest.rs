//! Reads of the newest commit that take no lease. The checkers compare each with the reference, and
//! with what had been committed when it began.

use stratus_protocol::{Error, Iteration, Request, Response};
use stratus_simulator::HostId;

use crate::scene::{SECOND, Scene, each_seed};

/// The commit that `host` gives, or `None` if it wants a lease.
fn read(scene: &mut Scene, host: HostId) -> Result<Option<Iteration>, Error> {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let request = Request::ReadNewest { sim, region, field: None };
    Ok(match scene.world.call_once(host, request, 60 * SECOND).expect("an answer")? {
        Response::Window { iteration, .. } => Some(iteration),
        _ => None,
    })
}

#[test]
fn a_read_logs_nothing_and_waits_for_no_disk() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.run(scene.sim, 3).unwrap();
        scene.world.pass(5 * SECOND);
        let (index, hosts) = (scene.world.ledger().index, scene.world.hosts());
        hosts.iter().for_each(|&host| scene.world.set_disk_hung(host, true));
        for &host in &hosts {
            assert_eq!(read(&mut scene, host), Ok(Some(3)));
        }
        assert_eq!(scene.world.ledger().index, index);
    });
}

#[test]
fn most_reads_beside_a_run_need_no_lease() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.set_times(SECOND / 50, SECOND / 5000);
        scene.world.set_message_time(SECOND / 2000);
        scene.observe("a");
        scene.start_running(60);
        let (hosts, mut found) = (scene.world.hosts(), Vec::new());
        for host in hosts.into_iter().cycle() {
            found.push(read(&mut scene, host).unwrap());
            assert!(scene.simulation().leases.is_empty());
            if scene.simulation().committed == Some(60) {
                break;
            }
            scene.world.pass(SECOND / 100);
        }
        let given = Vec::from_iter(found.iter().flatten());
        assert!(given.is_sorted() && given.first() < given.last());
        assert!(given.len() * 100 >= found.len() * 99, "{} of {}", given.len(), found.len());
    });
}

#[test]
fn a_deposed_leader_does_not_give_its_own_newest_commit() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.run(scene.sim, 3).unwrap();
        let old = scene.world.leader().unwrap();
        let others = Vec::from_iter(scene.world.hosts().into_iter().filter(|&it| it != old));
        scene.world.set_paused(old, true);
        scene.world.cut(&[old], &others);
        scene.world.cut(&others, &[old]);
        scene.world.until("another leads", |it| it.leader() != Some(old));
        scene.world.run(scene.sim, 6).unwrap();
        scene.world.set_paused(old, false);
        assert!(matches!(read(&mut scene, old), Err(Error::Unavailable(_))));
        scene.world.heal();
        scene.world.pass(30 * SECOND);
        assert_eq!(read(&mut scene, old), Ok(Some(6)));
    });
}

#[test]
fn a_read_goes_to_the_second_holder_of_a_node_that_has_just_been_killed() {
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 5, |_| {});
        scene.world.run(scene.sim, 3).unwrap();
        let (leader, killed) = (scene.world.leader().unwrap(), scene.follower());
        scene.world.kill(killed);
        assert_eq!(read(&mut scene, leader), Ok(Some(3)));
    });
}

#[test]
#[should_panic(expected = "the read waits for the leader")]
fn a_read_is_not_delayed_by_a_leader_that_gets_no_processor() {
    let mut scene = Scene::new(0, 5, |_| {});
    scene.world.set_message_time(SECOND / 2000);
    scene.world.run(scene.sim, 3).unwrap();
    let (leader, reader) = (scene.world.leader().unwrap(), scene.follower());
    let newest = &scene.world.ledger().checkpoints[&scene.simulation().state(3)];
    let (grid, blocks) = (scene.simulation().definition.grid, &newest.plan().assignments);
    let at = (0..blocks.len()).find(|&at| scene.host_of(newest.holders(at)[0]) != leader).unwrap();
    let region = grid.region(blocks[at].block);
    let request = Request::ReadNewest { sim: scene.sim, region, field: None };
    let is_prompt = |scene: &mut Scene| {
        let reply = scene.world.call_once(reader, request.clone(), SECOND / 5);
        matches!(reply, Some(Ok(Response::Window { .. })))
    };
    assert!(is_prompt(&mut scene));
    scene.world.set_paused(leader, true);
    assert!(is_prompt(&mut scene), "the read waits for the leader");
}
