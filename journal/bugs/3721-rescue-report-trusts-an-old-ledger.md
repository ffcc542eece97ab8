# 3721. The rescue's report marks nothing as lost, though no survivor holds the commit

Status: open

- **Who found it:** An outside test of the core.
- **Class:** wrong answer (a rescue from a former voter's ledger, after the other survivors have restarted)
- **Promise:** P117
- **What a user sees:** The report says 's0: the newest commit is 0' with no LOST. After `--confirm` those simulations wait for ever: 'every holder of some blocks of iteration 0 is down'. The survivors had released that commit long ago. An untried lead of finds/archive.
- **Cause** (1fa55793): `crates/ledger/src/log/rescue.rs:109,159` take the ledger's holders for the truth. The survey (`crates/node/src/rescue.rs`) asks no survivor what it has, nor how new its records are.
- **Showed:** 2 of 2; the control passes
