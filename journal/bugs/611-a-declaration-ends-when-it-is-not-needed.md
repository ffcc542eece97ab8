# 611. A declaration of loss ends when it is no longer needed

Status: current

Area: voters and members

## The problem

A voter was declared lost, and came back after all. Only the leader heard from it, because followers do not call each other. The
other follower kept its declaration for as long as it ran. Later it was cut off while the other two committed. It then elected itself
beside one old disk, counting the silent third voter as lost, and confirmed commits were gone. A name with a typing error was also
accepted and kept, and a later voter could get that id.

## The fix

- A leader drops its declarations as soon as proven voters form a majority. Half of an even number never do, so they keep theirs.
- The leader's check names the voters that it still counts as lost, and each follower drops the others.
- Hearing from a voter removes its declaration. Before, the declaration was only hidden by an entry in a bounded table.
- Only voters of the present membership can be declared. A request that names none is refused.

## Tests

`a_declaration_ends_at_every_voter_when_the_declared_voter_has_caught_up` lost 15 commands before the change. Also
`a_declaration_ends_once_a_proven_majority_does_without_it` and `a_declaration_that_names_no_voter_is_refused`. Some random seeds now begin with a mistaken declaration.

## The cost

One new request between voters. Until the lost voter is removed or replaced, each further restart needs a new declaration. A voter that is
cut off from the moment of a mistaken declaration keeps it, so the declared voter counts as an empty disk until then.
