# 5711. A vector column given as a DataFrame loses its row labels, so stations get each other's `hx`

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer, committed. Promises: P69, P142. reference.md lists "a DataFrame as a batch's column".
- How: `sim.observe({**stations, "hx": hx})`, where both are indexed by `station`, and `hx` is sorted, as `pivot` and `unstack` always leave it. Series and DataArrays
  in such a dict are put in one order by their labels, or refused. The DataFrame is paired by position: misses of [-10, 10, 0] for 0, and a wrong analysis. The same on 1fa55793.
- Cause: python/stratus/client/members.py:88: `aligned_table` turns the DataFrame into a bare array before `paired_by_label` (columns.py) sees it.

**Fix.** The DataFrame keeps its index while its members are put in order.

**Test.** `test_the_rows_of_a_dataframe_of_members_are_paired_by_their_labels`.
