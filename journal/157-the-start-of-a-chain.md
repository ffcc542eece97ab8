# 157. What the start of a chain costs

Status: current

**Problem.** With [a better predictor](156-a-fitted-recurrence.md), the first three records of a calm
chain of 50 took a third of its bytes. The first is an anchor, which also travels a second time, for its
third copy.

| record, bytes a cell | whole | first | second | third | fourth | later |
|---|---|---|---|---|---|---|
| calm | 16 | 8.6 | 4.6 | 1.8 | 1.4 | 1.2 |
| storm | 16 | 12.4 | 9.9 | 8.1 | 6.4 | 4.7 falling to 1.5 |

In the main job a cycle's new batches arrive just after an anchor, so the past that the anchor cuts off
would predict nothing anyway. The first and second records are new information. A block that moves pays
for a start of its own: about 25 bytes a cell, or 3 for each cell of the grid when 12% of them move.

## Options

Predict from the neighbouring planes too. Bits a value, worked out with NumPy on entry 156's blocks:

| | calm, from the past | with planes | storm, from the past | with planes |
|---|---|---|---|---|
| whole record | 32 | **22.6** | 32 | **22.6** |
| first difference | 17.3 | 16.8 | 24.7 | 20.3 |
| second difference | 9.2 | 8.9 | 20.0 | 17.5 |

- **Whole records: built.** Entries 20 and 81 had refused this twice, when it was worth less and needed
  a predictor of its own. Now planes simply stand for iterations, and the same tiles code them. A whole
  record takes 11.5 bytes a cell, and a calm chain 1.62 for 1.71. At real load a node receives 45 MB a
  cycle less. The price is that reading an anchor now decodes one record.
- **Differences: not built.** They gain half a bit in the calm, on two records of 50, and a chain could no
  longer be decoded a tile at a time.
- **Sending an anchor's second copy as a difference: not built.** The holder would have to decode the
  whole chain to write it whole: 250 ns a cell, to save 10 bytes.
