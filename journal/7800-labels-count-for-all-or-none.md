# 7800. Labels count for all machines or for none

Status: current, except that two labels count too ([9700](9700-two-rooms-and-a-witness.md))

**Problem.** With partial labels, an unlabelled machine could be in any labelled rack ([3100](3100-who-counts-and-what-a-rack-is.md)). That needed three greedy orders, a backtracking search,
a list of each machine's neighbouring labels, and a move of its own to shed a fourth copy. It caused bugs 3105, 4304, 5201, 5205 and 6002.

| option | outcome |
|---|---|
| keep the mixed rules | they protect a cluster that forgot one label, at the cost above |
| let a node with no label inherit its machine's last one | a machine that has moved to another rack would keep a false label. Not built |
| refuse only once the cluster has data | a new cluster would form in any order, but the rule would have a second condition. Not built |
| **labels if every machine has one, otherwise names; then refuse a node with none** | chosen |

**What it costs.** A partly labelled cluster loses its labels' protection until all are given. The status names a machine that lacks one, and never says that a rack can be lost.
If a new cluster has partial labels, the order of joins decides whether the unlabelled nodes are refused or the labels ignored. Both are said aloud. `LocalCluster` starts an unlabelled node early, so that it always gets the second.

**The refusal is in the ledger,** and not in the node, since labels can begin to count between a node's look and its entry. One node is excused: if it is enrolled with no label, and another node on its machine has one, it may come back as it was.

**Old logs.** `Leave` and `Remove` of format 10 asked the mixed rule, and its snapshots hold the neighbouring labels. `formats/partial_labels.rs` keeps both. The choice of voters was never part of an entry's effect, so nothing of the search remains.
Names alone still need a small search ([6505](bugs/6505-seeds-about-voters.md)).

**The simulator** now requires of partly labelled clusters, and of those with under three racks, all that it requires of unlabelled ones. Before, it checked no copy's rack in them.
