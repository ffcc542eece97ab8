//! Random clusters under random faults. `make soak` runs many more.
//!
//! No past bug relies on a seed, because any change to the protocol gives it another history.
//! Each has a test in `scenarios/`, and a patch in `tests/planted` shows that the test catches it.

use stratus_simulator::{simulate, sweep};

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_promise_is_kept_and_the_rare_paths_are_reached() {
    let sweep = sweep(0..260, cores(), 1);
    assert_eq!(sweep.violations, []);
    let rare = [
        "a batch moved up",
        "a batch was booked ahead",
        "a batch was set aside",
        "a broken chain was read",
        "a client was held back",
        "a deposed leader proposed",
        "a broken processor was named",
        "a flipped bit was found",
        "a window was read with no lease",
        "a folder of an abandoned history was refused",
        "a label changed",
        "a labelled rack was destroyed",
        "a model failed",
        "a node drained and left",
        "a node found its folder emptied",
        "a node stopped as planned",
        "a node that was cut off lost its share",
        "a node was cut off",
        "a node was given up for dead",
        "a node was slow",
        "a node was started on an unreadable disk",
        "a process ended during a write",
        "a proposal was late",
        "a proposal was lost",
        "a read found rot",
        "a relay failed",
        "a replay had to pass a fork's first commit",
        "a report was relayed",
        "a request was duplicated late",
        "a rescue abandoned commits",
        "a rule stopped a run",
        "a simulation was forked",
        "a step had read other blocks than were committed",
        "a twin asked for a record",
        "a twin took a step",
        "a twin was overruled",
        "a write failed",
        "a wrong result stopped a simulation or a replay",
        "commits were put in doubt",
        "an anchor expired",
        "an archived anchor expired",
        "an unlabelled rack was destroyed",
        "batch ids were sealed",
        "commits were sealed",
        "fields were assigned",
        "diagnostics were computed",
        "inputs were prefetched",
        "more was damaged than is survived",
        "new work was refused for lack of space",
        "observations were divided",
        "pages were verified after joining",
        "readings were sealed",
        "scrubbing could not read",
        "scrubbing found rot",
        "the newest commit was recomputed",
        "two lasting faults overlapped",
        "two machines were damaged",
        "work went on during a partial partition",
    ];
    assert!(sweep.marks["a block moved in an open iteration"] * 5 >= 260);
    for mark in rare {
        assert!(sweep.marks.contains_key(mark), "there was no run in which {mark}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    (0..4).for_each(|seed| assert_eq!(simulate(seed, false), simulate(seed, false)));
}

#[test]
fn the_seed_that_released_a_listed_copy_passes() {
    assert_eq!(simulate(132_009_195, false).err(), None);
}

#[test]
fn the_seed_that_coded_a_block_against_a_wrong_one_passes() {
    assert_eq!(simulate(263_885_735, false).err(), None);
}

#[test]
fn the_seed_that_read_from_a_cut_off_holder_passes() {
    assert_eq!(simulate(631_034_744, false).err(), None);
}

#[test]
fn the_seed_that_seated_two_machines_at_one_address_passes() {
    assert_eq!(simulate(1_799_414_153_204_094, false).err(), None);
}

#[test]
fn the_seed_that_claimed_an_abandoned_block_passes() {
    assert_eq!(simulate(1_799_554_554_867_639, false).err(), None);
}
