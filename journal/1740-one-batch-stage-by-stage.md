# 1740. One batch, stage by stage

Status: current

## The question for separate machines

At full size a client gets six batches a second acknowledged, with eight in flight. In which stages does a batch spend that second,
and what is left to do after the last acknowledgment? Links on one box have no round trip, cost no processor time, and do not limit
one connection. Twelve machines of eight cores with four clients have the full job's rows for each client.
