# 3717. An exempt run with a far `until` takes the users' whole pool on empty disks, also after it has failed

Status: current

Area: security and limits

- **Who found it:** An outside test of the core.
- **Class:** crash or hang (plain use)
- **Promise:** P58, P31, P25; P34 ('stops its own simulation')
- **What a user sees:** An administrator's simulation of 4 x 4 cells with `keep_every` is asked to `run(10**9)`. With nothing stored of 3 GB, every ordinary user's batch or simulation gets 507 'their shared limit of 0', and acknowledged runs stand still. That lasts after the administrator's model has failed, until someone cancels it. The message names no simulation, and tells the user to delete her own. From reading, `retention=None` and a stop rule with a far bound do the same.
- **Cause** (1fa55793): `crates/ledger/src/users/quota.rs:287` subtracts the exempt simulations' *charges*, and `users/charges.rs:137` charges every checkpoint up to `until`. Nothing checks or reserves that for an exempt run: `data/disk_space.rs` reserves only its next anchor. The pool should subtract what is reserved.
- **Showed:** 3 of 3; the control passes
- **Fix:** From format 10 the pool subtracts what exempt simulations hold, with the anchors of their next 200 iterations and their next multiple of `keep_every`. That visits every simulation, but only for a request that the charges alone would refuse.
- **Test:** `test_an_endless_run_of_an_administrator_leaves_the_users_their_pool`, also with `retention=None`.
