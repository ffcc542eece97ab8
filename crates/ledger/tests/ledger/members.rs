use stratus_ledger::{Command, Decision, DiskId, MAX_DEPARTED, NodeHealth};
use stratus_planner::NodeId;

use crate::cluster::Cluster;

/// Replaces the disk at port 100 until every earlier departure is forgotten.
fn forget_departures(cluster: &mut Cluster) {
    for disk in 0..MAX_DEPARTED as u64 + 2 {
        cluster.join(1_000_000 + disk, 100, 100);
    }
}

fn remove(cluster: &mut Cluster, node: NodeId) {
    cluster.apply_decision(Decision::Health(node, NodeHealth::Down));
    cluster.command(Command::Remove(node)).unwrap();
}

#[test]
fn members_that_are_replaced_drained_or_removed_do_not_accumulate() {
    let mut cluster = Cluster::of(5);
    let mut size_after = |rounds: std::ops::Range<u16>| {
        for n in rounds {
            let disk = u64::from(n) * 4;
            cluster.join(disk, 100, 100);
            let on_one_machine = cluster.join(disk + 1, n, 101);
            cluster.apply_decision(Decision::Health(on_one_machine, NodeHealth::Down));
            let removed = cluster.join(disk + 2, 102, n);
            remove(&mut cluster, removed);
            let drained = cluster.join(disk + 3, 103, n);
            let leaving = cluster.ledger().member(drained).node_incarnation();
            cluster.command(Command::Leave(leaving)).unwrap();
        }
        assert_eq!((cluster.ledger().members.len(), cluster.ledger().members.alive()), (7, 6));
        cluster.encoded_bytes()
    };
    let (early, late) = (size_after(1000..1100), size_after(1100..2500));
    assert!(late < early * 11 / 10, "{early} B grew to {late} B");
}

#[test]
fn a_machine_that_is_off_stays_a_member() {
    let mut cluster = Cluster::of(5);
    cluster.apply_decision(Decision::Health(NodeId(4), NodeHealth::Down));
    forget_departures(&mut cluster);
    assert_eq!(cluster.ledger().members.get(NodeId(4)).unwrap().health, NodeHealth::Down);
}

#[test]
fn a_node_that_restarts_does_not_replace_its_neighbour() {
    let mut cluster = Cluster::of(3);
    let neighbour = cluster.join(10, 10, 0);
    cluster.apply_decision(Decision::Health(neighbour, NodeHealth::Down));
    cluster.join(0, 0, 0);
    assert!(cluster.ledger().members.get(neighbour).is_some());
}

#[test]
fn a_machine_of_two_nodes_stays_enrolled_when_both_take_the_label_of_another_not_yet_missed() {
    let mut cluster = Cluster::of(5);
    cluster.join(103, 103, 3);
    cluster.join(104, 104, 4);
    let moved = [3, 103].map(|port| {
        let mut command = cluster.join_command(port.into(), port, 4);
        if let Command::Join(join) = &mut command {
            join.attempt.0 += 1000;
        }
        cluster.command(command).unwrap();
        cluster.ledger().member_with(DiskId(port.into())).unwrap().node_incarnation()
    });
    assert!(moved.into_iter().all(|node| cluster.ledger().is_current(node)));
    assert_eq!(cluster.ledger().voters_for(|_| true), 5);
}

#[test]
fn a_removed_node_gets_its_id_back_until_it_is_forgotten_and_no_other_node_ever_does() {
    let mut cluster = Cluster::of(5);
    remove(&mut cluster, NodeId(2));
    assert_eq!(cluster.join(2, 2, 2), NodeId(2));
    remove(&mut cluster, NodeId(2));
    forget_departures(&mut cluster);
    let newest = cluster.ledger().members.iter().map(|member| member.id).max().unwrap();
    assert!(cluster.join(2, 2, 2) > newest);
    assert_eq!(cluster.ledger().member(NodeId(2)).health, NodeHealth::Gone);
    assert!(cluster.command(Command::Remove(NodeId(2))).is_ok(), "removing it again is no error");
}

#[test]
fn a_delayed_join_cannot_bring_back_a_forgotten_node() {
    let mut cluster = Cluster::of(3);
    let delayed = cluster.join_command(50, 100, 100);
    cluster.command(delayed.clone()).unwrap();
    forget_departures(&mut cluster);
    cluster.command(delayed).unwrap();
    assert!(cluster.ledger().member_with(DiskId(50)).is_none());
}

#[test]
fn a_speed_outlasts_a_restart_and_a_new_disk_but_not_a_new_machine() {
    let mut cluster = Cluster::of(3);
    cluster.apply_decision(Decision::Speed(NodeId(1), 60));
    for (disk, machine, speed) in [(1, 1, 0.6), (50, 1, 0.6), (51, 9, 1.0)] {
        let node = cluster.join(disk, 1, machine);
        assert_eq!(cluster.ledger().member(node).speed(), speed);
    }
}

#[test]
fn a_late_drain_of_one_process_does_not_drain_the_next() {
    let mut cluster = Cluster::of(3);
    let (node, process) = (NodeId(1), cluster.ledger().member(NodeId(1)).attempt.0);
    cluster.command(Command::DrainProcess(node, process + 1)).unwrap();
    assert!(!cluster.ledger().member(node).draining);
    cluster.command(Command::DrainProcess(node, process)).unwrap();
    assert!(cluster.ledger().member(node).draining);
}

#[test]
fn an_ordered_drain_outlasts_restarts_until_it_is_given_up_or_the_node_is_out() {
    for end in [Command::GiveUpDrain, Command::Leave] {
        let (mut cluster, node) = (Cluster::of(3), NodeId(1));
        let drains_after_a_restart = |cluster: &mut Cluster| {
            let Command::Join(mut join) = cluster.join_command(1, 1, 1) else { unreachable!() };
            join.attempt.0 = cluster.ledger().member(node).attempt.0 + 1;
            cluster.command(Command::Join(join)).unwrap();
            cluster.ledger().member(node).draining
        };
        cluster.command(Command::Drain(node)).unwrap();
        assert!(drains_after_a_restart(&mut cluster) && drains_after_a_restart(&mut cluster));
        cluster.command(end(cluster.ledger().member(node).node_incarnation())).unwrap();
        assert!(!drains_after_a_restart(&mut cluster));
    }
}
