//! Machines whose cores are taken from them in bursts, in a cluster that can spare one.

use stratus_protocol::ledger::{Cause, NodeHealth};
use stratus_simulator::{HostId, Slowness, World};

use crate::relief::{await_commit, begin_cycle, scene};
use crate::scene::{SECOND, each_seed};

/// Gives `host` an eighth of its speed in every other second, for so many `bursts`.
fn starve(world: &mut World, host: HostId, bursts: u32) {
    for second in 0..2 * bursts {
        let slowness = Slowness { processor: [8, 1][second as usize % 2], ..Slowness::NONE };
        world.after(second * SECOND, move |world| world.set_slowness(host, slowness));
    }
}

#[test]
fn a_machine_that_stalls_again_and_again_is_left_out_of_the_next_cycles() {
    each_seed(|seed| {
        let mut scene = scene(seed, 16, 48, SECOND / 10_000, 4000);
        // The first plan does not know what steps cost, and uses few nodes.
        let last = begin_cycle(&mut scene, 60);
        await_commit(&mut scene, last);
        let last = begin_cycle(&mut scene, 60);
        await_commit(&mut scene, last - 35);
        let followers =
            scene.world.hosts().into_iter().filter(|&it| Some(it) != scene.world.leader());
        let host = followers.max_by_key(|&it| scene.world.counters(it).cells).unwrap();
        let id = scene.member(host).id;
        starve(&mut scene.world, host, 8);
        await_commit(&mut scene, last);
        assert_eq!(scene.world.ledger().times_late, 0, "no takeover has held up this cycle");

        scene.world.pass(SECOND);
        begin_cycle(&mut scene, 60);
        assert_eq!(scene.member(host).health, NodeHealth::Degraded(Cause::Slow));
        assert_eq!(scene.world.ledger().times_late, 1);
        assert!(scene.head().open[0].plan.nodes().all(|it| it != id));

        // Two idle minutes take longer to simulate than the cycles.
        if seed % 6 == 0 {
            scene.world.until("it is tried again", |it| it.ledger().member(id).is_schedulable());
        }
    });
}
