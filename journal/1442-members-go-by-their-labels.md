# 1442. Members go by their labels

Status: current

## The problem

An ensemble filter pairs member `n` of one field with member `n` of the next. Members were taken by position, so files that were listed as 1, 10, 11, 2
gave wrong covariances with no error. And an array of 40 levels was taken for 40 members, and repeated along z.

## The options

| option | why not |
|---|---|
| sort by label | it reorders `control, b, a` against an unlabelled array in the user's order, and reverses falling pressure levels |
| match labels within one call | the next cycle's forecast, and a batch's vector, come in other calls |
| a coordinate in the nodes' metadata | coordinates hold only numbers, and members often have names |
| **keep the first labels as an attribute of the simulation** | chosen |

Every labelled input is put in that order, and forks and exports keep it. Where there is nothing to match against, the client does not guess: a simulation
without labels takes labelled members only in counting order. The cost is that the Zarr store of a node has names only as an attribute; numbers become a coordinate there too.

For levels, the rule is that an array which also fits the grid as one field is refused, unless a dimension is named for the members. Requiring every axis
would be simpler, but would refuse one number for each member.
