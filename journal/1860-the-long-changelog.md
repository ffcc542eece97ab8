# 1860. The long changelog of the first releases

Status: a record

The changelog had grown to 9,000 words, and a reader could not find the few steps that an upgrade needs. It now has those steps, and the classes of fixes.
Its older sections are kept here whole, since they are the one list of those fixes and of the early timings. Much that they describe has since been replaced.

## 0.2.0 with fixes (bce1a305)

### Formats, protocols and interfaces

- A batch's default id is `rows-` and a hash of its values. The first batch of a divided file is `name`, no longer `name#0`. Batches that 0.2.0 sent under its ids are recognised.
  A table that matches one only in the model's columns is refused until it is given an `id`.
- A node refuses a batch that the client of 0.2.0 could count a second time. It does so also behind a proxy that adds a `User-Agent`. The Python client sends a `User-Agent`, and a `Content-Type` with each batch.
- A batch may name its rivals, with `unless_id` or `unless_prefix`, and the log's entry carries them. A file that 0.2.0 left half sent gets one more batch, with no rows.
- `ingest` finishes a half-sent file in smaller batches if a node is too small for the others.
- A batch that finds no room raises `UnavailableError`, and not `CapacityError` or `InvalidError`, if another attempt of the same client to send it may still take effect, also one of a call that was given up.
- A batch whose token is revoked while it is sent raises `UnavailableError`, and not `AccessError`, if an attempt of that call may have taken effect.
- A batch for a failed simulation raises `UnavailableError`, and not `ModelError`, if an attempt of that call may still take effect.
- A damaged export of 0.2.0 is refused also as a Dataset in memory, and as xarray's copy. So is one with a chunk of zeros that was edited in place.
- A plain initial array is refused if two neighbouring cells hold -2147461723, which marks an export's lost chunk. A `DataArray` of it is taken.
- An export whose files change while it is restored is refused, also at a URL or behind an `initial` function. One at a URL is read once more for that, or twice beside random numbers.
- An export of 0.2.0 is checked also if its folder holds other files, such as notes.
- An initial array with a model's `scale_factor` or `add_offset` is refused unless it is from a packed file. It may be a commit's cells, cast to integers or given to another model.
- An `initial` function that returns xarray's arrays from a damaged export is refused, and so is xarray's copy of an export that lacked a chunk.
- An `initial` function whose cells depend on its box, as with a seed made from the box, gives other cells than in 0.2.0. They are now the same on any cluster and in `stratus.reference`.
- `sim.fork` refuses the name of a divided file alone in `without`. List all its batches, or `name#0` for the first.
- An export in a store that the user opened, as with `storage_options`, is checked before it starts a simulation.
- `sim.export` expands `~`. `stratus run` refuses a folder with a Parquet file's name inside a folder of observations, which it used to pass over.
- An export has a manifest, `stratus-export.json`, and the fill value NaN, or -2147461723 for integers. Exports of 0.2.0 can still be restored and replaced.
- A commit's attributes include `stratus_periodic` if an axis is periodic, and `stratus_first_retention` if `retention=` was given.
- The ledger counts how often a run has overstayed its turn, and the log has a decision that sets the count.
- A proposal names its token. The ledger lists the forks that wait, the size of each module's file, and whether a lease has an exempt reader.
- A cone has its own request for rows, and a response with copies may have only the first of them.
- Nodes have three new requests: to probe a link, to forward a request, and to compare the links to two voters.
- A node asks a holder for room before an upload of over 512 KiB. A forwarder tells the source how large a response it has room for. A crowded step's report has its size.
- A batch may have at most an eighth of the smallest node's `--memory`, or 16 MiB, whichever node takes it. A row counts as at least 16 bytes.
- A window of over an eighth of its node's `--memory`, and over 16 MiB, waits until it fits beside the runs, and gets 429 after 120 s. Beside runs that fill a node, an administrator's smaller windows share one user's limit.
- A batch that is too large for a member's memory is copied and stored in slices, which are a new request and a new kind of record. A grant of room says how long it waited.
- A response with observations may cover only the first of the blocks that were asked for.
- Some models compile to other modules, and may differ from 0.2's in the last bits. Scripts still resume what 0.2 began.
- A compiled model's statistics may end with gauges, such as `q:large`, which nodes compute and keep with each commit. The ledger lists the sums that have had a large value. The gauge of a sum that reads the state or the iteration also has the findings of its probes, in statistics such as `q:misfit`, which may differ when a block is computed again.
- `copysign` of a number and a NaN fails at the model's line. It took the NaN as positive. A simulation that 0.2 began keeps its module.
- `/v1/health` answers 503 until the node has verified its part of the batch and commit tables.
- A commit carries the digest of each block (about 9 bytes) if a member changed while its iteration was open.
- Both pages of a store's superblock are rewritten, in turn, and once more when writes pause.
- The log has a command by which a node gives up surplus copies, and a decision that ends an abandoned fork.
- `lacking_copies` leaves out the new anchors of a run under way, and includes leased commits that have expired.
- A leased commit past its retention whose blocks have no holder answers 503 until its lease lapses, and only then 410.
- A node that has lost its copy of a leased block keeps the rest of that block's chain. Nodes have two new requests, to list and to fetch such records, from which they decode a block that has no holder.
- A draining node waits while one of its records may be needed to decode an expired, leased block that has fewer than two holders.
- A leased commit gets a third copy before it expires. A user's 1,025th lease on one simulation is refused with 429, where the oldest used to end.
- A snapshot of the ledger stores each parcel's serial number as a difference.
- `set_retention` from 0 is refused if the disks have no room for a recomputation.
- `stratus declare-lost` (`POST /v1/lost-voters`) replaces the option `--lost-voter`, which a node now refuses. A voter's name begins with its cluster's id.
- The voters' membership records their machines, which of two on one machine answered last, and which of three is absent. Every folder has a file `raft.label`. A voter holds 32 MiB and four times its log's length of disk
  space, and flushes each change twice. The leader's check of a voter names the declared losses, and SIGTERM logs a drain of one process.
- A voter's log records the inode and time of birth of its file, and a voter reports whether its log is a copy. A log of 0.2.0 counts as a copy until its voter has caught up.
  A voter's folder has a file `raft.stamp`, which is replaced up to once a second, and is named `raft.stamp.stale` while that fails. A voter that can have neither says that its disk is failing.
  Its time of modification, between 1982 and 2014, says how far the log had been flushed. A log that is behind it counts as a copy.
- `stratus restore` sets aside a retired voter's marker in a folder of 0.2.0, and records that folder as one that has moved.
- A node that has restarted as the cluster's only voter answers 503 to changes, and to questions about simulations, until it has a second voter.
- Storage format 8, wire version 10: stop every node to upgrade. A folder of 0.2.0 is opened and marked as format 8, and 0.2.0
  then refuses it. Each entry and snapshot of the log is three bytes longer, for a tag that gives its format.
  Builds between the releases wrote format 7 and spoke version 9. Their folders are refused and left unchanged, and their nodes are refused.
- `GET /v1/whoami` takes a signed challenge, by which a node proves itself before a client sends its token. The Python client requires it, so it cannot use nodes of 0.2.0.
- A dashboard tab that was open during the upgrade asks you to sign in again when it is reloaded.
- On loopback, `storage_options` has a login in place of the token, which works from no other account. `stratus token login` prints one for curl and browsers.
- A request to recompute cells, or a whole commit, says whether its reader is subject to quotas.
- The ledger has the size of each new model's native code, and how far each run's records are reserved. A login may name several accounts.
- A user who is over `disk_bytes` adds no records: a new run gets 507, and one under way waits once its reserved records are made. A simulation gets more blocks only if its owner has room for them.
- A machine that is down no longer lowers the default `disk_bytes`. If the users' shared limit is short only of such machines, a request gets 503 and not 507.
- Over plain HTTP, the dashboard takes a token only at a loopback address or `localhost`. Under another name it needs a login.
- A new route, `GET /v1/simulations/{sim}/acknowledgments/{id}`, finds a batch by its id.
- An Arrow stream must have its end marker, and be little-endian. Parquet's page checksums are checked.
- A launcher's `nodes.json` has new keys, and forgets machines that have left.

### Fixed: lost data

- A leased commit that a bad sector hid from a start is no longer lost when the commit before it is rewritten whole.
- An export is flushed, replaces the old one in one step, on NFS too, and never replaces what Stratus did not write. A URL is refused as its path.
- Two tables that differ only in columns that the model does not name no longer get one default id.
- A damaged export is also refused when it is named by `~` or by a URL, or was loaded from a store that has no URL.
- Two tables with no `id` that differ only in the integer keys of an index of several levels both count.
- A batch that was refused as too large for a node that had just joined is not recorded by an earlier attempt.
- Rows no longer count twice if the clients of two releases send them at once, or if their file grows while `ingest` reads it.
- A copy of the founder's folder from before it had a second voter no longer erases the cluster. That node stops, and is refilled at its next start.
- A drain that is cut short, SIGTERM to a whole cluster, or two machines that exchange host names no longer lower the number of voters.
- No machine gets two votes, however many voters are replaced at once.
- A declaration of loss cannot be repeated by an old copy of a disk, or be about another cluster's voter.
- A declaration of loss ends at every voter once it is not needed, so a mistaken one cannot later help an old disk to lead.
- A flipped bit in a voter's last write no longer makes its log silently older.
- An empty folder on another machine no longer counts as the loss of the voter whose address it has. Such a replacement may need `stratus declare-lost`.
- `stratus restore` refuses a folder in which a voter's log from after the backup was left, also if only 0.2.0 has used it.
- A node that takes the label of one that has just stopped no longer lowers the number of voters. If the other is running, it joins again with a new id.
- A voter's folder that was put back by copying files, even into the existing ones or from before the upgrade, no longer loses commits beside an empty or mislaid one. The voters wait for that folder, or for `stratus declare-lost`, also if the whole cluster was restored or upgraded.
- `stratus up` and `LocalCluster` never delete a node's folder. They refuse node folders that have no `nodes.json`.
- A first Slurm or Ray job that fails half way leaves its commits to the next, and two first jobs found one cluster. A job that fails drains the nodes that did join.
- A command on a copy of a local cluster's folder no longer acts on the original.
- A change that was given up can no longer take effect after `delete()` of a simulation that was already gone.
- Read errors that passed made nodes discard intact records. A record that cannot be read now stops counting but is kept.
- A disk that failed every read and still took writes stayed `up`, and counted as a copy.
- A node no longer starts on a disk of which 1 MiB or more at a stretch cannot be read. It used to overwrite those records.
- Flipped bits in earlier iterations could lose a tag or a fork's first commit. Their blocks are now stored whole.
- A newer copy of `records` that was written over a running node's file, or one that landed during a write, could go unnoticed.
- A node that started while the short last stripe of its file was away, or a few of its pages, wrote over the intact records there. It now keeps them, and finds them without a restart.
- Too little disk was reserved for an anchor or a tag that had more blocks than the newest commit.
- A leased commit past its retention was lost with two disks at once, or when other commits were leased after it in their hundreds.
- On two machines, a leased commit past its retention was lost if neither could read one of its records as it started.
- A leased commit past its retention that had no room for a third copy was lost if its holders could not read a record of its chain as they started.
- A full disk wrote over a record that bad sectors had hidden from its start. It now refuses the write.
- A node could release a spare copy for which it was about to be listed.
- A recomputed block could be stored as a difference from a wrong one. Recomputations now store most blocks whole, which takes more disk and network.
- A leased commit past its retention was not repaired, and a drain left it one copy. It was also lost if both copies had gone just before it expired.
- A drain down to two machines could take away the last undamaged copy. It now reads the copies that stay.

### Fixed: wrong answers

- An `initial` function is loaded with the cells that were hashed, also if it draws random numbers with few outcomes.
- The Python client no longer refuses a batch for its size if it is recorded or may yet be. Sending it as smaller batches then counted its rows twice.
- A commit's array that is given without its Dataset is refused if the model's attributes have a `scale_factor` or an `add_offset`, which would unpack it.
- An export that lacks a chunk of integers is refused also after xarray has read it into memory and closed it.
- A radar moment that was copied with its encoding, and then changed, takes the gaps of the original beside it. One that was changed in place is refused.
- Clients with `part=` that were given different initial states committed a mix of them. Every client now hashes the whole state before it loads
  any. A load that 0.2.0 began in parts must be finished without `part`.
- A source that changed between its hash and its load gave a mix, behind a function or a dict of lazy arrays. A load now reads each cell up to four times.
  An export is checked behind a dict of its arrays too, and its chunks have checksums.
- A file that 0.2.0 left half sent no longer counts rows twice with another `batch_rows`. A handle's first `ingest` of files lists the simulation's batches.
- A radar moment that was changed in part under its own name is refused, unless its codes for no echo were set to NaN.
- A load whose export or file is replaced while it is read is refused. It used to mix two commits.
- The same rows no longer count twice when they are chunked, sliced or divided in another way. `ingest` leaves out a folder's files that begin with `.` or `_`.
- `ingest` sends the right rows when a generator reuses its table.
- Two exports to one path no longer mix. A damaged export is refused. A restored one has its periodic axes, its exact spacing and its exact cells.
- NetCDF's default fill values, valid ranges, masks of lazy arrays and packing are honoured on every route. Positions in degrees, `lat` and `lon` beside bare dimensions, and depths for heights are refused.
- `radar.read` keeps the inbound velocities of an unfolded NEXRAD volume, drops `undetect` in an ODIM file of floats, and refuses a moment whose codes for no echo have been changed.
- A load that is resumed with another initial state is refused, also if that comes from a large function.
- The documented alert never fired, because a `read` token saw no metrics of the forecast. The guide now gives Prometheus a token that may read the forecast, and a second alert fires if it may not. The new metrics are `simulation_stalled_seconds` and `simulation_unreadable`. Replace the rule.
- With no leader, the status, the list of nodes and the metrics said that dead nodes were up. Nodes now have the status `unknown` then, and there is a metric `leader_reachable`.
- A block that a faulty machine computed, and that was left out of its commit, could become a listed copy through a tag or a restart.

- A `nearby` loop lost the emits of an inner loop that was near the limit of unrolling, and a cluster could then differ from the reference.
- Compiled models now give Python's answer, or a `ModelError`, for: `+=` of an array on a list; masked tables from netCDF4; `np.average` and
  other functions of narrow types; values that may be booleans; `pairwise`, `zip` and `reversed` of what the loop changes; dataclasses
  with setters; `match`, `isinstance` and `getattr`; closures in a recursion; diagonals and cached values.
- `+=` on an array of no dimensions, such as `np.where` of numbers gives, reaches its other names or is refused. So is a length that may be a boolean.
- An index with `...` that selects one item, as in `wind[..., 0]`, is a view in NumPy. A model that changes the item while the view is in use is refused.
- `isinstance` knows an array of no dimensions from a float. A sum of a constant with masked items, taken from a tuple or a list, is refused.
- An integer array of no dimensions times a list or a tuple, as in `np.where(x > 0, 1, -1) * (u, v)`, multiplies the items. It used to repeat them.
- `np.arange` and `np.percentile` compute in the types that NumPy does, so narrow integers wrap round where they do in NumPy.
- A model is refused or fails for a boolean as an axis, for a bad index beside an empty one, and for a method that a number has only on some paths.
- A model's bits no longer depend on the processor of the client that compiled it.
- `np.interp` and `np.searchsorted` in values that decrease are an error.
- A model fails if every value of a `Sum()` is too small for the default quantum. The error names the quantum to use.
- A model fails, as Python does, if it uses a boolean of NumPy as an index or a length.
- A script of 0.2 also resumes a model that is now refused. It gets a warning whenever its simulation keeps a module that would now differ.
- The cross-check compares models that fail in empty cells, and each simulation of a sweep over a global.
- `stratus.reference` gives statistics as float64, as a cluster does.

### Fixed: stalls

- In an idle cluster, a read no longer fails for as long as nobody can call the holders of a block.
- Reads and runs no longer wait for a block's last holder if its disk is full or failing and nobody can call it. The commit is computed again.
- A recomputation no longer stops at the wrong block of an earlier one, whose failure was cleared before a node had heard of it.
- A drain no longer waits for a replay that waits for memory. A fast run's new anchors no longer hold up the repair of other simulations.
- A read whose replay has no disk space is computed in memory, in pieces whose cones fit, where it used to answer 503.
- One user's large, slow run kept all other runs and replays waiting for its whole iteration. It is now restarted 20 s after its turn, and given twice as long each time, whichever node leads. `waited_s` counts the wait for memory, and a read that waits for memory says so.
- A broken route between two racks, or two cut-off holders of a new anchor, stopped every commit. Requests now go around a failed link, and a node that is cut off stays excluded until its links work.
- A leader that nodes could not call, or that lost large packets, stopped every commit. It now hands over to a voter that they can call. Meanwhile forks and tags are no longer refused for lack of disk.
- A node whose main thread hung kept others waiting for ever, if it was their seed, their last leader, their relay or their way around a failed link.
- A node that reached all but the leader stayed down, and served no client. The leader now hands over to a voter that it can call.
- A new leader asked for a sample of every live batch at once, and could pass its `--memory`.
- After a faulty machine had stopped a replay, its wrong block could stay under a right one, and stop every later replay.
- A healthy node could be excluded for its failed link to a paused one.
- A node's decoders and compilers did not count as its work, so it could be taken for slow. `other_s` now includes their time.
- A node that was taken back early, for lack of machines, could later stay `late` for two minutes after one brief fault. After failed links it now returns within a minute.
- Under frequent elections, a run could wait for memory for ever. A new leader now admits first the run that has waited longest.
- With several failed links, the last two machines that were given work could be two that cannot reach each other.
- An idle leader that lost its large packets kept leading, while the other nodes received no more entries.
- A run could wait for minutes for two holders that were cut off, although their blocks could be computed again.
- A leased commit could not be read for as long as all holders of one of its blocks were cut off. It is now computed again.
- After two nodes exchanged addresses, a run could stand still for 30 s.
- A large batch whose rows reached many blocks could make a response too large for a link, so that a sound node was marked as cut off.
- A node that cannot write its voter's log loses its seat, blocks no drain, and fails its health check.
- A voter whose log has a bad sector is given the log again, as is a voter of a pair that is back on a former disk.
- A pair whose survivor has taken its partner for lost commits nothing until the replacement has the log too.
- Once one of three voters has stopped, the other two may restart without it, one at a time.
- Five restarted voters no longer wait for one that has the longest log and cannot start an election.
- Voters no longer stay without a leader after a leader that committed nothing had reached only a node that was being recruited.
- A removed node is found again after all the nodes that it knew have left. A late drain no longer stops a node's next process.
- A draining node that has no leader for 20 s stops with status 3.
- A voter that was down while all the others were replaced becomes healthy again.
- The running survivor of a pair refills a partner that has lost its log or its folder, with no command. A folder that has moved is given its log again.
- Stored commits stay readable, and `delete` possible, when other programs fill the voters' file systems.

- One batch that fitted no single disk took every node out of work for good. It is now refused with 507.
- A simulation with `retention=0` that nearly filled the disks stopped for good after its first anchor.
- Disks of unequal sizes acknowledged batches until no iteration fitted. Those batches are now refused.
- `untag` did not free the batches that only the tag kept.
- A fork of a running simulation could fail with "has expired", though it named no iteration.
- Any number of overlapping Slurm jobs hand a cluster on. The third never joined if jobs had eight machines or more.
- One address with a bad certificate, or of another cluster, no longer fails a client.
- `run` and `wait` keep their `timeout_s` while the cluster is silent.
- A leader whose main thread hung was never replaced. It now hands over after 5 s. A blocked stderr no longer stops a node: lines are queued, and dropped beyond 4 MiB.
- A run with crowded observations could hang for ever, after one of its shards had found the memory taken.
- One node whose reads hung stopped runs and readers for as long as its writes finished.
- Tags on consecutive commits could fill every disk, and after a restart full disks could not compact themselves.
- When repair had filled the disks that survived a loss, adding a machine did not help. Copies now move to it.
- A few full or failing disks made the reads of superseded commits wait for the run, however much room the other disks had.
- An idle node whose reads hung went on counting as a copy.
- Copies beyond the third stayed on the disks, and tags of old commits could keep a forecast's anchors until the disks were full.
- A superseded commit could not be read in one request if an iteration took over 20 s.
- A tag could wait for ever for its third copy after an interrupted recomputation.
- A rolling restart could make `observe` fail, and nodes died of SIGXFSZ under `ulimit -f`.

- A replay beside a run of higher priority could be restarted for ever, if a large batch began a few iterations after its start.

### Fixed: memory

- A run is admitted by its busiest node, with its kernel, halos, shards' totals and the rows that reach that node. Ensembles with
  lookup tables, crowded observations, long reaches, small nodes and takeovers no longer run nodes out of memory.
- A run that does not fit a node even alone is paused, says so in `waiting_for`, and resumes when there is room. It used to be admitted.
- Blocks that move after a takeover, records that wait for a slow disk, the rows of small reads of old commits, and a model's arrays stay within `--memory`.
  Where memory is short, steps wait for the disk, and a new plan waits for the open iterations.
- An ordered model's lists are reserved before they grow. What a node forwards around a failed link is bounded, and is the new use `forwarded` in `memory_bytes{use}` and in nodes' reports.
- A run whose ordered transitions do not fit beside its own state takes one iteration at a time, or is paused with the figures. Lists reserve little more than they fill.
- Large batches no longer take a gateway that sorts them, a holder or a forwarder past `--memory`. A large batch gets 429 while runs leave no room to sort it.
- Uploads that stop halfway, batches that are compressed or state no length, and small reads of a state with many fields stay within `--memory`. A node closes a connection
  that is silent for 10 s within a large request.
- A node that joins later, or is given less memory, holds and serves a large batch within `--memory`. `ingest` divides files further if a small node needs that.
- A paused node no longer stops others' large messages through a forwarder for four minutes.
- Resuming a run, and reading one level of many simulations, decode a few blocks at a time. `memory_bytes{use}` has the new use `loads`.
- Paused steps, the workspaces of finished steps and the rows of a compressed batch stay within `--memory`.

### Fixed: security

- A change's log lines are never dropped. A node whose log is 8 MiB behind refuses changes, as does any node if the path is too long to log.
- An error's message is cut to 8 KiB. Lists of simulations are charged as they are written, and a user has two scrapes of `/metrics` at a time.
- The client refuses a plain HTTP tunnel on loopback that belongs to another user, unless that is a system account.
- Readers who wait for commits far past their retention get 410 once the anchors that they keep take a 16th of the disks. A fork is charged for the batch tables of its deleted ancestors.
- A model's arrays and source lines count against a node's memory, and a failed simulation keeps no kernel. A tag whose commit cannot be recomputed says why.
- A token is checked again when its change, batch or piece is applied, so a request that was held back until after a revocation gets 401. A revocation also ends the compiling of the token's models.
- `ledger_bytes` counts batch ids, and `disk_bytes` counts them from the start, with a model's source lines and a page for each block. A fork counts while it waits for its commit. A refusal's message is cut to 5 KiB.
- The records of a run's commits count against `disk_bytes` 32 commits ahead. A run is refused or cancelled if they do not fit. Batches and tags leave up to a 16th of that limit free for them, and up to a 64th of the usable disk in the users' shared limit.
- The dashboard turns a pasted token into a login. `storage_options` has a login behind a proxy that closes each connection too.
- A model's native code counts against a node's memory. A user has four requests for the status or a block map at a time, and the others wait.
- An ordinary user's replay of the forecast has ordinary priority, also if an administrator has leased that commit.
- The Python client and the `stratus` command send no token until the node has proved itself.
- A launcher's `nodes.json`, logs and node folders are private to its account.

- A step can be stopped within a slow aggregate on the fast path, at every call of the host, and as a recursive function returns. A module may have 256 imports, and 8 KiB each of signatures and exports.
- A connection keeps a buffer of 32 KiB at most, and a slow upload holds only what it is charged for.
- JSON is charged for its parsed size. A body, or metadata, that would not fit in its user's share of the node gets 413.
- A change is logged on arrival and with its outcome, also if its client hangs up. Refusals are logged, with the client's address.
- A node's folder and files, and the launchers' logs, are private to their account. Those of 0.2.0 become so when the node starts.
- A read that waits for a replay holds no memory. An ordinary user's small reads of the forecast's old commits have ordinary priority, and a reader's lease does not slow a tag or a repair.
- Beside a forecast, a read that is refused costs nothing, a small request does not wait for other users' large ones, and a compressed batch pays for its rows.

### Fixed: other

- A small simulation's lease on an expired commit could end while the disks were mostly empty, and its reader got 410.
- A script can run again with `attributes=`, with `tag(name)`, and after its retention has been changed.
- A call of `fork` can be repeated after the retention of the fork or of its parent has changed.
- `stratus run` names a file that is refused, and a simulation that has already run goes on without it. Files that were sent before are not uploaded again.
- The benchmark kept every commit for ever unless it was given `--retention`. It now uses the default of 100 iterations.
- In models, NumPy's functions take `axis`, `ord`, `initial`, `period` and other usual arguments, and `list.index` takes a range.
- The Python client could not read a simulation that was created over HTTP with a coordinate of two dimensions.
- The cross-check could lose its time limit while Python closed a generator.
- An old cluster restarted more slowly than a young one. After a restart, a batch whose id must be looked up may now wait a second longer.

## 0.2.0

Storage format 6, wire version 8. This release cannot open the folders of 0.1. Later releases will open its folders.

| a cycle | 0f04562 | 0.2.0 |
|---|---|---|
| full size on 270 one-core machines, the slowest of a forecast day | 75.7 s | 64.0 s |
| real load on 270, the same | 57.7 s | 42.3 s |
| real load on 17, no faults, the worst of three runs in turn | 34.2 s | 23.6 s |
| the stand-in on 8 cores of one machine, the same | 12.0 s | 9.1 s |
| the stand-in on 32 cores of one machine, the same | 5.1 s | 4.1 s |

### Added

- A wheel that needs no compiler, and runs on Linux with glibc 2.28 or later.
- A documentation site with a generated API reference: `make docs`.
- `run(until=k)` returns commit k as a lazy Dataset, also when the simulation has gone further.
- The `Stratus-Call` header, with which an HTTP client has its changes applied once and in order.
- Models can use generators, dicts, sets, lists as constants, methods, float32 tables, `math.dist`, `np.clip`, `np.dot`,
  `@` and much else; see Writing models.
- A fast path for models that emit spreads, which takes about 40% less processor time for the storm. `Model.fast_path()`
  says whether a model takes it, and which lines prevent it.
- `CrossCheckWarning`, when a model could not be compared with plain Python.
- `stratus restore`, which marks the folders of a backup as restored.
- `stratus status` and the `stratus_memory_*` metrics show where each node's memory is.
- In a cluster of 100 nodes or more, one node in every 20 relays the log and the reports. The metrics
  `relayed_reports_total` and `relay_failures_total` count its work.

### Changed

- Stratus has its own model compiler, and no longer depends on Numba. A model compiles in about 0.1 s, where it took
  several seconds, so compiled models are no longer cached on disk. `Model.layout` is now `Model.resolve`.
- The distribution is named `stratus-sim`, because `stratus` is another project on PyPI. `import stratus` and the
  `stratus` command are unchanged. Run `pip uninstall stratus` before you install it over 0.1.
- `stratus.reference` always runs a model in the sandbox, so that it checks the fast path. In the sandbox, a spread is
  about four times slower than in 0.1, and a plain `nearby` loop up to a third slower.
- In the benchmark's result, the check `yardsticks` is named `baselines`.
- A late copy of a request no longer undoes a later call, such as `untag` and then `tag`.
- `DELETE /v1/tokens/{name}` answers 404 for a token that is already revoked.
- `stratus up` refuses a cluster of one node or one machine, which could never commit.
- The coordinates in a NetCDF file have no `_FillValue`, as CF requires.
- A cluster of two that loses a disk needs `--lost-voter`, because voter ids are never reused.
- Three voters stay three while one is down. The number of voters falls only on a drain or a removal.
- A restored backup must be marked with `stratus restore`. Folders that are newer than the backup are then refused.
- Using a fork's name again with another parent, `without` or `later_batches` raises `ConflictError`.
- A fork with a longer lifetime does not revive batches that had ended in its parent.
- `clear-failure` is refused after two machines computed different results for an uncommitted iteration. Fork instead.
- Clients send large batches to all nodes in turn. Nodes on the clients' machines carry less traffic during ingest, and the
  `Stratus-Avoid` header names them.
- A node's share is at most 1.35 times the usual one, where it was 1.5, and its blocks move less often within a cycle.
- A node verifies old batch ids after it has joined, so its restart does not take longer as the cluster ages.
- An operator sets five limits on users: `simulations`, `disk_bytes`, `ledger_bytes`, `priority` and the new
  `requests_per_s`. The others are now fixed. The records of retained commits and old batch ids count against them.
- While a forecast runs, uploads, reads and forks of other simulations share 1 MB/s at each node. A replay for an
  ordinary user has ordinary priority.
- One pool accounts for a node's memory. Runs queue for it by priority, and an idle simulation holds none. A simulation
  needs memory for four copies of its state, and a batch that could never fit raises `CapacityError`. Below 2 GiB, one
  HTTP body may take at most an eighth of `--memory`.
- A throttled node is found in 2 to 4 s, where it took 7 to 8 s.
- After nodes have swapped addresses and a disk is destroyed, the remaining voters may need `--lost-voter`.
- The compiler now refuses an `axis` that is not a constant, `ravel` or `reshape` of a transposed writable array, 64-bit
  masks such as `& 0xFFFFFFFFFFFFFFFF`, and a second use of an iterator over a list.
- Several log lines are reworded. For example, `halted` is now `simulation failed`.
- Python 3.11 to 3.13 are supported. Other versions are refused at install.

### Fixed

These could lose data or give a wrong answer:

- Two halves of a cluster could both commit, after a voter's address was taken by another node.
- One old voter's disk could remove commits, if two nodes had also swapped addresses.
- A cluster of five machines could shrink to three voters, and then did not survive two lost disks.
- A machine had two votes while its second node replaced a draining leader, so its loss could stop the cluster.
- A restored cluster accepted blocks from the history that it had abandoned.
- A fork could commit a state with missing cells, or lose a copy of its first commit, during a replay of its parent.
- A fork's history could list a batch that its cells left out.
- A draining node could leave with the last reachable copy of a block.
- Three flipped bits on three machines could lose the batch table. Files are now repaired page by page.
- A node did not notice an old copy of its store being written over it.
- Compiled models differed from Python with `break` at the grid's edge, with the arguments of inner functions, with
  deep recursion and with some methods. `np.power(-inf, 0.5)` differed from NumPy.
- The cross-check could pass after comparing nothing. It now tries the grid's corners, and warns if rounding to the
  quantum changes the result by more than 0.1%.

These could stall a run:

- One machine ran out of memory for a step.
- A pair lost a disk, and then lost its replacement before that had become a voter.
- The survivor of a pair of nodes moved to another address.
- A retention was shortened on an idle cluster whose run was paused for space.
- A simulation was forked without a batch that had been lost.

## 0.1.0

The first version, which was built from source and never published.

Its last commits were timed against an earlier one, 0d2d0f4. The job, the sizes and the hardware are those of
Performance.

| 16 machines, real load, no faults, three runs each | 0d2d0f4 | a651468 |
|---|---|---|
| a cycle | 41.9 to 46.2 s | 31.0 to 33.8 s |
| received by the mean node | 0.97 to 1.02 GB | 0.63 to 0.65 GB |
| a node's peak memory | 0.49 to 0.52 GiB | 0.86 to 0.95 GiB |

The two versions ran in turn on the same machines. A cycle took 0.67 to 0.77 times as long, which missed the target of 0.6.

| full size, a forecast day, one run each | 0d2d0f4 on 357 machines | a651468 on 270 machines |
|---|---|---|
| slowest cycle | 102.2 s | 75.7 s |
| fastest cycle | 90.2 s | 72.0 s |
| ingest and the first iteration, at worst | 28.0 s | 16.8 s |
| the mean node's share of time spent waiting, at worst | 61% | 40% |
| the slowest 1% of reads | 1.2 s | 0.63 s |
| received by the mean node in a cycle, at worst | 1.2 GB | 1.12 GB |
| a node's peak memory | 0.96 GiB | 1.95 GiB |

| nodes on one machine, the stand-in, three runs each | cores | 0d2d0f4 | 7a62dcf |
|---|---|---|---|
| 3 | 32 | 8.6 to 9.4 s | 5.0 to 6.2 s |
| 16 | 32 | 5.2 to 5.6 s | 5.5 to 6.4 s |
| 8 | 8 | 12.4 to 13.4 s | 12.6 to 14.0 s |
| 1,000 | 32 | 17.3 to 23.2 s | 21.2 to 23.4 s |

On one machine only 3 nodes became faster. With 1,000 nodes a cycle took 0.96 to 1.35 times as long, which missed the
target of 0.6. The host was busier during the later version's runs (journal 186).
