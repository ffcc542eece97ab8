# 370. One footprint for the quota, the reservation and the chains

Status: replaced by 730

**Problem.** A simulation's disk was counted three times. The quota (`Usage`) left out the page that each block wastes, and
charged a replay to simulations that can have none. The reservation had a table of its own, and the length of chains read
parts of both. A new kind of stored data had to be added in each place, and four commands had to remember to call `recount`.
The ids of batches that were not yet sealed, up to 65,536 of 256 bytes, were charged to nobody.

**Design.** `crates/ledger/src/data/footprint.rs` has one struct and one formula, `disk_bytes`. It is a pure function of a simulation,
and the table subtracts it when a simulation is first changed in an entry and adds it when the entry ends. Only the
batches' part is cached, because a cycle can have thousands.

It is evaluated at two horizons, which differ only in their numbers of checkpoints and commits:

| horizon | read by |
|---|---|
| promised: once the run has gone as far as it was asked to | quotas |
| present, with the next anchor | the reservation, the length of chains, the memory pool |

| rejected, by argument | why |
|---|---|
| reserve the promised footprint | an administrator's endless run with `retention=None` would be refused, where it now pauses on full disks and stays readable. Simulations that were never loaded would shorten the forecast's chains |
| charge the present footprint | a quota would stop a run halfway, and usage would swing by an anchor as anchors replace each other |
| add up the simulations' uploads for the reservation | 50 forks share their parent's parcels. Each owner is charged, because the parent can be deleted, but the disk holds them once |

The length of chains keeps its margin of one anchor, so the main job writes the same records.
