# 636. The benchmark kept every commit for ever

Status: current

Area: leaders and links

**How it showed.** The disks of [281](../281-a-thousand-nodes-with-fewer-plans.md) grew with every cycle. After five cycles of the tiny
benchmark the oldest commit was still 0.

**Cause.** `--retention` said "default: Stratus's own", but its default was `None`, which has meant "for ever" since 0e9c24e.

**Fix.** Without the option the benchmark passes no retention. The oldest commit after those five cycles is now 150.

**Test.** `test_the_benchmark_has_the_default_retention_unless_it_is_given_one`.

**Cost.** The published figures were taken without expiry, and have not been measured again.
