# 12405. A starved machine kept twice the work that it could do

Status: current

Area: checks and costs

**Who found it.** Further seeds of the scenario `nobody_waits_while_a_starved_machine_works_through_the_window`.

**How it showed.** In about one world of five, twenty iterations took over 1.8 times as long as calm ones, where the lost cores explain 1.1.

**Cause.** Relief believed only half of a change in a node's pace, however large it was.

**Fix.** A node is expected to be at most a tenth faster than it has lately been ([journal 12401](../12401-the-planner-fed-on-its-own-mistakes.md)).

**Test.** That scenario, whose limit is now 1.6. Seeds 0 to 17 take 1.29 to 1.45.
