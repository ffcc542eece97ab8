# 9901. A pass with another model vouched for a faulty node

Status: current

Area: forks and failed models

**Who found it.** The outside check, by reading and then on real nodes. Harm: wrong commits with no mark. Promise: P113.

**How it showed.** A bit flipped in one node's compiled code of a forecast's model, at iteration 13. The forecast ran to 19, an experiment with another model to 20, and the forecast to 30.
The node was named, but no commit was in doubt, and the run went on from wrong cells. With the first stop at 17, commit 17 was called verified.

**Cause.** A pass in any simulation vouched for all of the node's earlier steps. That assumes a fault that touches every model. The tests of faulty machines ran one simulation at a time.

| option | outcome |
|---|---|
| passes count only in their own simulation | one fault would stop every idle simulation whose last run had ended between two samples |
| **that, but only for simulations with the module in which the fault appeared** | chosen. They share its compiled code. For others, a later pass still vouches |

**Test.** `broken.rs::a_pass_with_another_model_does_not_vouch_for_the_model_that_is_computed_wrongly`.
