# 1722. Large blocks in a forecast day

Status: current

**The question for separate machines.** Blocks of 16 MiB take less processor time ([1720](1720-why-cheaper-parts-gained-nothing.md)). Over real links, and
with twins, do they slow a takeover or the readers?
