# 896. Commits during faults of the network, on real processes

Status: current

Area: leaders and links

## Four faults

The recorder of [850](850-checking-the-promises-from-outside.md) ran ten fresh seeds on 80806bf7, each on 3, 5 and 11 nodes. Three ran at a time on five cores of a busy machine.

```
auditor.py --profile plain --seed SEED --nodes NODES --duration-s 60 \
    --faults close_leaders_port,large_packets_lost,one_way_cut,scattered_cuts
```

All 30 runs kept P28, and broke no other promise. They made 137,163 requests through 140 faults. The seeds were 2454339, 1180671, 8912630, 5590062, 5015011, 3912440, 3340548, 7690436, 7645329, 2471040.
That commit has the changes to handovers and turns, and only the first of the three in [890](890-a-fourth-copy-outlasted-two-quarantines.md).

## No faults

```
make bench ARGS="--nodes 16 --size stand-in --scenario calm --memory 600MiB --limit skip --check windows"
```

One run on e2e8faef, with seed 118985704, had one term and no change of any node's status. Its answer was right. The nodes shared five cores at a load average of 200, so its 23 s say nothing about speed.
