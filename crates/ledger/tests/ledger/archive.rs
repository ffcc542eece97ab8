//! The stretches of an archive, and what their watermark holds back.

use stratus_ledger::{
    ArchiveConfig, ArchiveMode, ArchiveStep, Command, Decision, EpochId, Error, Format, Pruned,
    Resource, Stretch, Watermark,
};

use crate::age::Forecast;
use crate::cluster::Cluster;
use crate::quotas::{adas, commit_and_seal, limit_disk, used};

impl Forecast {
    fn set_archive(&mut self, location: &str, mode: ArchiveMode) -> Result<(), Error> {
        let config =
            ArchiveConfig { location: location.into(), state_every: 50, mode, first_term: 0 };
        self.cluster.command(Command::SetArchive(Some(config))).map(drop)
    }

    fn watermark(&self) -> &Watermark {
        self.simulation().watermark.as_ref().unwrap()
    }

    fn step(&mut self, step: ArchiveStep) {
        self.cluster.command(Command::Archive(step)).unwrap();
    }

    fn begin(&mut self) -> Stretch {
        self.step(ArchiveStep::Begin { sim: self.sim, number: self.watermark().lineage.stretches });
        self.watermark().pending.clone().unwrap()
    }

    fn write_catalog(&mut self) {
        self.step(ArchiveStep::CatalogWritten(self.cluster.ledger().index, 0));
    }

    fn write(&mut self, Stretch { begun_at, parts, .. }: &Stretch) {
        let (sim, begun_at) = (self.sim, *begun_at);
        (0..parts.count)
            .for_each(|part| self.step(ArchiveStep::PartWritten { sim, begun_at, part }));
        self.step(ArchiveStep::Finish { sim, begun_at });
    }
}

fn archived_forecast() -> Forecast {
    let mut forecast = Forecast::new(100);
    forecast.set_archive("/a", ArchiveMode::Writing).unwrap();
    forecast
}

#[test]
fn a_commit_is_not_archived_before_all_its_batches() {
    let mut forecast = archived_forecast();
    forecast.cycle(2500);
    let first = forecast.begin();
    assert_eq!((first.commits.clone(), first.sequences.clone()), (0..1, 0..2000));
    forecast.write_catalog();
    forecast.write(&first);
    let second = forecast.begin();
    assert_eq!((second.commits, second.sequences), (1..51, 2000..2500));
}

#[test]
fn a_stretch_counts_only_when_a_catalog_leads_to_it() {
    let mut forecast = archived_forecast();
    (0..4).for_each(|_| forecast.cycle(1));
    forecast.write_catalog();
    let stretch = forecast.begin();
    forecast.write(&stretch);
    assert_eq!(forecast.simulation().oldest(), 0);
    forecast.write_catalog();
    forecast.write(&stretch);
    assert_eq!(forecast.simulation().oldest(), 100);
}

#[test]
fn a_late_report_about_another_archive_does_not_count() {
    let mut forecast = archived_forecast();
    let old = forecast.begin();
    forecast.cluster.command(Command::SetArchive(None)).unwrap();
    forecast.set_archive("/b", ArchiveMode::Writing).unwrap();
    forecast.begin();
    forecast.write_catalog();
    forecast.write(&old);
    assert_eq!(forecast.watermark().lineage.stretches, 0);
}

#[test]
fn writing_cannot_resume_after_commits_have_expired_unarchived() {
    let mut forecast = archived_forecast();
    forecast.set_archive("/a", ArchiveMode::ReadOnly).unwrap();
    (0..4).for_each(|_| forecast.cycle(1));
    assert!(matches!(forecast.set_archive("/a", ArchiveMode::Writing), Err(Error::Conflict(_))));
}

#[test]
fn a_pruning_is_refused_if_the_retention_has_grown_since_it_was_planned() {
    let mut forecast = archived_forecast();
    (0..6).for_each(|_| forecast.cycle(1));
    let (sim, stretch) = (forecast.sim, forecast.begin());
    forecast.write_catalog();
    forecast.write(&stretch);
    let prune = |before| ArchiveStep::Prune(Some((sim, Pruned { before, stretches: 0 })));
    forecast.step(prune(50));
    forecast.cluster.command(Command::SetRetention { sim, retention: 220 }).unwrap();
    let outcome = forecast.cluster.command(Command::Archive(prune(100)));
    assert!(matches!(outcome, Err(Error::Unavailable(_))));
}

#[test]
fn commits_that_wait_for_the_archive_pause_a_run_at_its_owners_quota() {
    let mut it = adas();
    it.set_archive("/a", ArchiveMode::Writing).unwrap();
    let before = it.cluster.ledger().durable_bytes();
    let limit = used(&it, Resource::DiskBytes) + 40 * it.simulation().commit_bytes();
    limit_disk(&mut it, limit);
    let room = limit - used(&it, Resource::DiskBytes);
    it.cluster.command(Command::Run { sim: it.sim, until: u64::MAX }).unwrap();
    while commit_and_seal(&mut it) {}
    assert!(it.simulation().anchors.len() > 5 && used(&it, Resource::DiskBytes) <= limit);
    assert!(it.cluster.ledger().durable_bytes() - before <= room);

    let stretch = it.begin();
    it.write_catalog();
    it.write(&stretch);
    assert!((0..100).all(|_| commit_and_seal(&mut it)));
}

#[test]
fn an_upgrade_writes_the_parts_of_a_pending_stretch_again() {
    let old = Cluster { format: Some(Format::V9), ..Cluster::default() };
    let mut forecast = Forecast::in_cluster(old.with_nodes(3), 100);
    forecast.set_archive("/a", ArchiveMode::Writing).unwrap();
    let (sim, Stretch { begun_at, parts, .. }) = (forecast.sim, forecast.begin());
    forecast.step(ArchiveStep::PartWritten { sim, begun_at, part: 0 });
    let remaining = |it: &Forecast| it.watermark().pending.clone().unwrap().parts.remaining;
    assert_ne!(remaining(&forecast), parts.remaining);

    forecast.cluster.format = None;
    forecast.write_catalog();
    assert_eq!(remaining(&forecast), parts.remaining);
}

#[test]
fn a_new_epoch_takes_no_work_and_continues_no_run_before_it_has_read_its_archive() {
    let mut forecast = archived_forecast();
    let sim = forecast.sim;
    let mut until = 0;
    let mut goes_on = |forecast: &mut Forecast| {
        until += 1;
        let is_taken = forecast.cluster.command(Command::Run { sim, until }).is_ok();
        let ledger = forecast.cluster.ledger();
        assert_eq!(ledger.can_advance(ledger.head(sim).unwrap().1), is_taken);
        is_taken
    };
    let restart = |forecast: &mut Forecast| {
        let before = forecast.cluster.ledger().index;
        forecast.cluster.apply_decision(Decision::BeginEpoch(EpochId(before.0)));
        before
    };
    restart(&mut forecast);
    forecast.write_catalog();
    assert!(goes_on(&mut forecast));

    // Reports from before the restart say nothing about the new epoch.
    let before = restart(&mut forecast);
    forecast.step(ArchiveStep::CatalogWritten(before, 0));
    forecast.step(ArchiveStep::Unanswered(before));
    assert!(!goes_on(&mut forecast));
    let as_of = forecast.cluster.ledger().index;
    forecast.step(ArchiveStep::Unanswered(as_of));
    assert!(goes_on(&mut forecast));

    let behind = ArchiveStep::Behind { location: "/a".into(), as_of };
    forecast.step(behind.clone());
    restart(&mut forecast);
    forecast.write_catalog();
    assert!(!goes_on(&mut forecast));
    forecast.set_archive("/a", ArchiveMode::Writing).unwrap();
    forecast.step(behind);
    assert!(goes_on(&mut forecast));
}
