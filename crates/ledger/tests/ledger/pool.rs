//! What ordinary users leave to each other, and to the forecast.

use stratus_grid::{Dtype, Field, Grid};
use stratus_ledger::{Applied, Command, Definition, Error, Fork, Role, Token};

use crate::age::Forecast;

/// Gives `user` simulations until one is refused, and returns their number.
fn fill(it: &mut Forecast, user: &str, change: fn(&mut Definition)) -> usize {
    let is_taken = |number: &usize| {
        let created = it.define(&format!("{user}-{number}"), |it| {
            (it.owner, it.priority) = (user.into(), 0);
            change(it);
        });
        let loaded = created.and_then(|applied| {
            let Applied::Simulation(sim) = applied else { panic!() };
            let piece = Command::DeclarePiece { sim, piece: 0, digest: <_>::default() };
            it.cluster.command(piece)
        });
        assert!(matches!(loaded, Ok(_) | Err(Error::TooLarge(_))), "{loaded:?}");
        loaded.is_ok()
    };
    (0..).take_while(is_taken).count()
}

#[test]
fn users_who_take_all_that_they_can_leave_some_to_each_other_user_and_to_a_newcomer() {
    let disk = |it: &mut Definition| it.grid = Grid::new([1, 128, 256], [false; 3]).unwrap();
    let ledger = |it: &mut Definition| it.attributes = "a".repeat(500_000);
    for change in [disk, ledger] {
        let mut it = Forecast::new(1);
        for node in it.acked_by() {
            it.cluster.command(Command::SetDiskCapacity(node, 200_000_000)).unwrap();
        }
        let users = Vec::from_iter((0..9).map(|number| format!("user{number}")));
        for name in users[..8].iter().cloned() {
            let token = Token { role: Role::Write, hash: [0; 32] };
            it.cluster.command(Command::Grant { name, token }).unwrap();
        }
        let counts = Vec::from_iter(users.iter().map(|user| fill(&mut it, user, change)));
        assert!(counts[0] == counts[1] && !counts.contains(&0), "{counts:?}");
    }
}

#[test]
fn users_small_batches_leave_room_for_the_forecasts_after_a_small_node_has_joined() {
    let mut it = Forecast::new(1);
    let forecast = it.sim;
    let send = |it: &mut Forecast, number: u64| {
        let Command::AddParcel(mut manifest) = it.record(number.to_string(), number) else {
            panic!()
        };
        manifest.batches[0].rows = 1;
        it.cluster.command(Command::AddParcel(manifest))
    };
    it.sim = it.create("hers", |it| (it.owner, it.priority) = ("ada".into(), 0));
    (0..8200).for_each(|number| _ = send(&mut it, number).unwrap());
    let Command::Join(mut join) = it.cluster.join_command(3, 3, 3) else { panic!() };
    join.memory_bytes = 64 << 20;
    it.cluster.command(Command::Join(join)).unwrap();
    assert!(send(&mut it, 8200).is_err());
    it.sim = forecast;
    assert_eq!((0..).take_while(|&number| send(&mut it, number).is_ok()).count(), 2048);
}

#[test]
fn a_forecasts_fork_that_is_still_loading_takes_only_its_own_size_from_the_pool() {
    let mut it = Forecast::new(1);
    it.sim = it.create("kept", |it| it.keep_every = Some(50));
    (0..5).for_each(|_| it.cycle(0));
    let (parent, mut definition) = (it.sim, (*it.simulation().definition).clone());
    definition.model.state.0.push(Field::new("u", Dtype::F4));
    let (name, without) = ("wider".into(), Vec::new());
    let fork = Fork { parent, iteration: 250, name, without, later_batches: false, definition };
    let module = Some(it.file());
    it.cluster.command(Command::Fork(fork.into(), Vec::new(), module)).unwrap();
    assert_eq!(it.cluster.ledger().named("wider").unwrap().committed, None);

    let sim = it.create("endless", |it| it.keep_every = Some(1));
    it.cluster.command(Command::Run { sim, until: 1 << 40 }).unwrap();
    it.define("hers", |it| (it.owner, it.priority) = ("ada".into(), 0)).unwrap();
}
