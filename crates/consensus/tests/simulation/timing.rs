//! When elections happen, and when they do not. All times are simulated.

use rand::Rng;
use stratus_consensus::Status;

use crate::checker;
use crate::world::{DEMOTION_MS, NODES, World};

/// The longest wait for a commit by a new leader, with flushes that take up to `flush_ms`.
fn worst_failover_ms(flush_ms: u64, fault: impl Fn(&mut World, usize)) -> u64 {
    let failover_ms = |seed| {
        let mut world = World::new(seed, if seed % 2 == 0 { 3 } else { 5 });
        world.nodes.iter().for_each(|node| node.disk.drive().max_flush_ms = flush_ms);
        let calm_ms = world.rng.random_range(500..1500);
        world.run_for(calm_ms);
        let leader = world.leader().expect("a leader");
        fault(&mut world, leader);
        let elected_ms = world.until("a successor", |w| w.leader().is_some_and(|l| l != leader));
        let before = checker::applied();
        elected_ms + world.until("a commit", |_| checker::applied() > before)
    };
    let mut times_ms = Vec::from_iter(crate::seeds().map(failover_ms));
    times_ms.sort();
    let (median_ms, worst_ms) = (times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1]);
    println!("flushes up to {flush_ms} ms: median {median_ms} ms, worst {worst_ms} ms");
    worst_ms
}

fn assert_fails_over(within_ms: u64, fault: impl Fn(&mut World, usize)) {
    assert!(worst_failover_ms(5, &fault) < within_ms);
    assert!(worst_failover_ms(300, &fault) < within_ms);
}

#[test]
fn commits_resume_soon_after_the_leader_is_killed() {
    assert_fails_over(3000, |world, leader| {
        world.kill(leader);
        (0..NODES).for_each(|hearer| world.hint(hearer, leader));
    });
}

#[test]
fn commits_resume_soon_after_the_leader_is_paused() {
    assert_fails_over(3000, |world, leader| world.nodes[leader].paused_until_ms = u64::MAX);
}

/// Lets the leader's heartbeats show how punctual they are.
fn settle_heartbeats(world: &mut World) {
    world.run_for(3000);
}

#[test]
fn a_punctual_leader_that_falls_silent_is_replaced_before_the_election_timeout() {
    for seed in 0..16 {
        let mut world = World::new(seed, if seed % 2 == 0 { 3 } else { 5 });
        world.nodes.iter().for_each(|node| node.disk.drive().max_flush_ms = 5);
        settle_heartbeats(&mut world);
        match seed % 4 < 2 {
            true => world.nodes[0].paused_until_ms = u64::MAX,
            false => world.isolate(&[0]),
        }
        let elected_ms = world.until("a successor", |it| it.leader().is_some_and(|at| at != 0));
        assert!(elected_ms < 900, "seed {seed}: {elected_ms} ms");
    }
}

#[test]
fn commits_resume_soon_after_a_hand_over() {
    assert_fails_over(3000, |world, leader| {
        world.nodes[leader].process.as_ref().expect("running").consensus.hand_over();
    });
}

#[test]
fn a_leader_that_can_send_but_not_hear_gives_way() {
    assert_fails_over(6000, |world, leader| world.cut_one_way(&world.followers(), &[leader]));
}

#[test]
fn a_leader_that_is_cut_off_steps_down() {
    let mut world = World::new(0, 3);
    world.isolate(&[0]);
    world.until("deposition", |w| {
        w.nodes[0].process.as_ref().is_some_and(|p| p.leadership.is_none())
    });
    world.heal();
}

fn assert_no_election(disturb: impl Fn(&mut World)) {
    for (seed, voters) in [2, 3, 3, 5, 5].into_iter().enumerate() {
        let mut world = World::new(seed as u64, voters);
        for _ in 0..20 {
            disturb(&mut world);
            world.commit();
        }
        world.heal();
        assert_eq!((checker::elections(), world.leader()), (1, Some(0)), "{voters} voters");
    }
}

#[test]
fn a_saturated_machine_holds_no_election() {
    assert_no_election(|world| {
        world.network.max_delay_ms = 100;
        for node in &mut world.nodes {
            node.disk.drive().max_flush_ms = 900;
            node.paused_until_ms = world.now_ms + world.rng.random_range(0..700);
        }
        world.run_for(1000);
    });
}

#[test]
fn disks_that_suddenly_become_slow_cause_no_election() {
    assert_no_election(|world| {
        world.nodes.iter().for_each(|node| node.disk.drive().max_flush_ms = 5);
        settle_heartbeats(world);
        world.nodes.iter().for_each(|node| node.disk.drive().max_flush_ms = 900);
        world.run_for(2000);
    });
}

#[test]
fn links_that_suddenly_become_slow_cause_no_election() {
    assert_no_election(|world| {
        world.network.max_delay_ms = 5;
        settle_heartbeats(world);
        world.network.max_delay_ms = 300;
        world.run_for(2000);
    });
}

#[test]
fn a_leader_whose_stalls_grow_is_given_more_time() {
    let mut world = World::new(0, 5);
    for stall_ms in [250, 500, 900, 900] {
        settle_heartbeats(&mut world);
        world.nodes[0].paused_until_ms = world.now_ms + stall_ms;
        world.run_for(stall_ms);
    }
    world.commit();
    assert_eq!(checker::elections(), 1);
}

#[test]
fn a_stall_of_every_node_at_once_causes_no_election() {
    assert_no_election(|world| {
        for node in &mut world.nodes {
            node.paused_until_ms = world.now_ms + 10_000 + world.rng.random_range(0..300);
        }
        world.run_for(11_000);
    });
}

#[test]
fn voters_stopped_nine_tenths_of_the_time_cause_no_election() {
    assert_no_election(|world| {
        world.nodes.iter_mut().for_each(|node| node.throttled = world.rng.random());
        world.run_for(2000);
    });
}

#[test]
fn a_follower_that_restarts_or_gets_a_false_hint_causes_no_election() {
    assert_no_election(|world| {
        world.hint(1, 0);
        world.run_for(300);
        world.kill(1);
        world.start(1);
        world.settle();
    });
}

#[test]
fn a_follower_that_returns_from_isolation_causes_no_election() {
    let mut world = World::new(0, 3);
    world.isolate(&[1]);
    world.run_for(20_000);
    world.heal();
    assert_eq!(checker::elections(), 1);
}

#[test]
fn a_leader_is_elected_although_the_last_vote_is_on_a_slow_disk() {
    for (seed, delay_ms) in (0..).zip([1600, 1600, 2400, 2400, 5000, 5000]) {
        let mut world = World::new(seed, 3);
        world.nodes[1 + seed as usize / 2 % 2].disk.drive().delay_ms = delay_ms;
        if seed % 2 == 0 {
            world.kill(0);
        } else {
            world.cut_all_power();
            world.start_all();
        }
        world.until("a successor", |it| it.leader().is_some());
        world.commit();
    }
}

#[test]
fn a_recruit_keeps_an_id_that_its_slow_disk_took_too_late() {
    let mut world = World::new(0, 3);
    world.proposing = false;
    world.nodes[3].disk.drive().delay_ms = 5000;
    world.wanted.push(3);
    world.until("its promotion", |it| it.status(3) == Some(Status::Following));
}

#[test]
fn a_voter_whose_disk_hangs_gives_up_its_vote_so_that_the_others_can_restart() {
    for hung in [0, 2] {
        let mut world = World::new(0, 3);
        world.nodes[hung].disk.drive().delay_ms = 1 << 30;
        world.run_for(DEMOTION_MS + 10_000);
        assert!(matches!(world.status(hung), Some(Status::Failing(_))));
        for other in (0..3).filter(|&it| it != hung) {
            world.kill(other);
            world.start(other);
        }
        world.commit();
    }
}
