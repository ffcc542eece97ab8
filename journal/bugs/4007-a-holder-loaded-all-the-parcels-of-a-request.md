# 4007. A holder loaded all the parcels of a request at once

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** Nodes of 256 MiB beside one of 4 GiB reached 310 MiB as a cycle of 40 batches began.

**Cause.** A runner sizes a request by its response. The holder kept every parcel of every request in memory until it had answered.

**Fix.** The parcels that requests keep may together take half of what is free, and at most a quarter of `--memory` (`transfer/loaded_parcels.rs`). Any further request is served one parcel at a time.

**Test.** `test_a_small_holder_loads_a_cycles_batches_a_few_at_a_time`.

**Cost.** A holder with more parcels than that may read some of them several times.
