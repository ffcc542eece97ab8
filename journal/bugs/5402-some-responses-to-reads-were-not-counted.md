# 5402. Small reads, and reads of open iterations, were not counted at their holder (K44)

Status: current

Area: memory

**Who found it.** A review of the code.

**How it showed.** No overrun was seen on real nodes. But one connection may have 16,384 calls, whose responses of 64 KiB come to 1 GiB.

**Cause.** A small read was not to wait behind large ones, and a read of an open iteration was not to hold memory until that was computed. So neither reserved any.

**Fix.** A holder waits for the blocks first, and then reserves for every read. Small ones have a queue of their own, and may pass the responses' share by a quarter.

**Test.** `crates/simulator/tests/scenarios/responses.rs`.

**Cost.** A small read waits while responses that have not been sent take over five 32nds of the holder's `--memory`.
