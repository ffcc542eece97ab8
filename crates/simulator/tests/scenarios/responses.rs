//! A holder's memory for its responses to other nodes' reads.

use stratus_grid::Grid;
use stratus_protocol::{MemoryUse, Request};
use stratus_simulator::{HostId, Loss};

use crate::scene::{SECOND, Scene, each_seed};

fn ask_to_read(scene: &mut Scene, host: HostId, iteration: u64) {
    let (sim, region) = (scene.sim, scene.simulation().definition.grid.whole());
    let read = Request::Read { sim, iteration, region, field: None, if_stored: false };
    scene.world.call_and_forget(host, read, 60 * SECOND);
}

/// Adds a node that holds nothing, and that no plan has yet.
fn add_reader(scene: &mut Scene) -> HostId {
    let reader = scene.world.add_host(0);
    scene.world.until("it has joined", |world| world.is_ready(reader));
    reader
}

/// The most that `holder` reserves for responses in the next few seconds.
fn peak_bytes(scene: &mut Scene, holder: HostId) -> u64 {
    let look = |_| {
        scene.world.pass(SECOND / 1000);
        scene.world.used_bytes(holder, MemoryUse::Responses)
    };
    (0..3000).map(look).max().unwrap()
}

#[test]
fn small_reads_count_at_their_holder_and_wait_beyond_its_share() {
    const MEMORY_BYTES: u64 = 1 << 20;
    each_seed(|seed| {
        let mut scene = Scene::new(seed, 2, |_| {});
        crate::memory::set_memory(&mut scene, MEMORY_BYTES);
        let holders = scene.world.hosts();
        scene.world.set_budgets(1 << 30, 1 << 30);
        let reader = add_reader(&mut scene);
        holders.iter().for_each(|&host| scene.world.set_reads_hung(host, true));
        (0..400).for_each(|_| ask_to_read(&mut scene, reader, 0));
        let peak = holders.iter().map(|&host| peak_bytes(&mut scene, host)).max().unwrap();
        let share = MEMORY_BYTES / 8;
        assert!((share..=share * 5 / 4 + Scene::STATE_BYTES).contains(&peak), "{peak}");
    });
}

#[test]
fn a_read_counts_at_a_holder_for_which_its_iteration_is_still_open() {
    each_seed(|seed| {
        let grid = Grid::new([1, 400, 400], [false; 3]).unwrap();
        let mut scene = Scene::new(seed, 3, |it| it.grid = grid);
        let (sim, leader, holder) = (scene.sim, scene.world.leader().unwrap(), scene.follower());
        scene.start_running(1);
        scene.world.until("it commits", |it| it.ledger().simulations[&sim].committed == Some(1));
        scene.world.lose(Loss::Calls, &[holder], &scene.world.hosts());
        let reader = scene.world.add_host(leader.0);
        scene.world.lose(Loss::Calls, &[holder], &[reader]);
        scene.world.until("it has joined", |world| world.is_ready(reader));
        ask_to_read(&mut scene, reader, 1);
        scene.world.until("it counts", |it| it.used_bytes(holder, MemoryUse::Responses) > 0);
    });
}
