# 9800. The manual is arranged by task

Status: current

**Problem.** `docs/` had 56,000 words by `wc -w`, and four pages had over 5,000. They listed rules, mostly one for each bug that had been fixed, and no page said what a commit or a batch is.
The changelog had 9,200 words, and named releases by their hashes. The budget was 33,500 words, with new guides, and with no true fact lost.

**Options.**

| option | why not, or why |
|---|---|
| Tighten every sentence | The pages were already compressed past the point of being readable. Plain sentences with examples are longer |
| Delete the rare rules | Those who change the protocol need them, and they are written nowhere else |
| Give each fact one home, by who needs it | Chosen |

A user's task has a guide, which begins with an example that the tests run. An argument is described in its docstring, which the site shows, so the guides lost their tables of arguments.
A limit is a row of `limits.md`. Accounts and rules that no user can act on lie beside their crate.

| words | before | after |
|---|---|---|
| `docs/`, without `performance.md` | 54,400 | 30,800 |
| its longest guide | 7,623 | 1,570 |
| notes of `crates/protocol` and `crates/consensus`, and `tests/README.md` | 0 | 9,000 |
| the changelog | 9,240 | 1,700 |

**So two fifths of the cut are a move.** The rest is what was said twice, in a docstring or on another page, and the fine conditions of refusals whose messages already name the edit.
The changelog lost its list of single fixes, which [bugs/](bugs/README.md) has, and those upgrade steps that are only such a refusal. Steps whose omission is silent all stay.

**Releases.** bce1a305, 1fa55793 and 7741e765 are now called 0.2.1 to 0.2.3. Their programs report 0.2.0, so each entry keeps its hash.

**A wrong guess.** The first draft came out 3,500 words under the budget, because a table's bars count as words and many tables had become sentences. Half of that went back into the formats, the service and the routes for recovery.
