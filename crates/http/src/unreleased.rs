//! The switch for features that users cannot rely on yet.

/// Whether the node offers the archive, the restore from it, and the rescue. With them a cluster
/// can outlive its disks, or most of its voters.
///
/// They are off because they can still lose confirmed data. Only their own tests may set
/// `STRATUS_UNRELEASED=1`. Delete the switch once the faults in journal 1430 are fixed.
pub(crate) fn is_enabled() -> bool {
    std::env::var_os("STRATUS_UNRELEASED").is_some_and(|value| value == "1")
}
