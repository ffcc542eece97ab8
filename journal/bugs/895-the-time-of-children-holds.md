# 895. An attack on the time of child processes

Status: current

Area: leaders and links

We attacked [647](647-children-count-as-overhead.md) on four real nodes of one thread each, which shared five cores. While a run went on, five clients sent one node tables that it refuses, for 40 s.
In the second half we killed 59 of its decoders.

| suspicion | finding |
|---|---|
| only a child's main thread is measured | each decoder had one thread |
| children that are killed or replaced lose their time | `other_s` grew by 39.1 s, and the OS counted 40.5 s for the children |
| their files stay open | none was left |
| the node is still taken for slow | no node changed its status, and the run made 2,351 commits |

We changed nothing. Like any overhead, decoding can hide a node whose processor or disk is really slow, for as long as it takes a third of the node's time.
