# 1911. What the rules deleted

Status: current

**Question.** The rules that ended the thirteen losses and wrong answers of bce1a305 were to remove 2,500 more lines of product code than they added, racks aside.

**Answer: 2,475, so the target is missed.**

| rule | whole commits | named files of mixed commits | other hunks of mixed commits |
|---|---|---|---|
| voters | -253 | | |
| exact sums | -21 | -1,130 | -164 |
| leases and surplus copies | -336 | | |
| exports and fill values | +173 | -370 | |
| old programs | +179 | -62 | -221 |
| TLS and other defaults | -287 | | |
| staged suspicions | +17 | | |

**Method.** A line of `python/stratus`, or of a crate's `src` or dashboard, counts, comments and blank lines included. Tests, the simulator, the fuzzer, the model checker and conflict markers do not.
Nine commits also resolved the merge of c66de0be, and most of what they delete is the losing side of a conflict. Of those, only a rule's own files count, and the hunks that name its mechanism.
That choice is uncertain by a few hundred lines. Two doubtful items count against the rules: all of 48f8151f (+198), which replaces `as_in_0_2` but also serves the merge, and the split of `initial.py` (+136).
One does not count: the client's TLS extension (c257e715, +315), which is speed work that TLS made necessary.

The voters' trial saved 900 lines. The confirmation in `declare-lost`, the floor of voters and the founder's word took back most of that.

**What a last search found.** `Observations::sort` still hashed every row, to draw a sample for the gauges. Nothing read it, and its 30 lines are gone. Every other mention of 0.2.0 has to stay:

| where | why |
|---|---|
| `client_version.rs`, the header in `transport.py` | they are the refusal of old clients |
| `batches.py`, `sending.py`, `division.py` | they find the ids that 0.2.0 stored, or a script that ran again would count rows twice |
| `definition.py`, `pieces.py`, `export_store.py`, `ledger/src/formats` | stored hashes, exports and logs |
| `local/cluster.py`, `launch/deployment.py` | a stored `nodes.json` must lead to its cluster, and never to a second one |

**The count,** run from the repository's root:

```python
import re
import subprocess

# Commits that count whole; files of mixed commits; words that mark a hunk of their other files.
MIXED = "40194285 4dab6b1b ae2e9fe6 5aae8f8d 4119be59 700d5c7b d0a28211 69b26210 da6d1fdd"
RULES = {
    "voters": (
        "6d0beeae 251c7df7 f6b0cf69 ab2cbc5e 0e20ec8c 3a9eca6f ba3964a4 9b75d6f2 be77f6a5 "
        "70b2d4f5 c6bed01f bb453ce8 6021daa4 45b473a4",
        "",
        "",
    ),
    "sums": (
        "ca7c72f3 40e9c9d5",
        "gauges?|excuses|sandbox/probe|small_sums|compiler/sources",
        "gauge|excuse|small_sum",
    ),
    "leases": ("630808fa db31bb3c ccf81311 c9c0b9a9", "", ""),
    "exports": (
        "04424e8d",
        "client/((checked_)?exports|export_store|sources|switching|fields|initial)",
        "",
    ),
    "old programs": (
        "29a18da5 48f8151f 283b8493",
        "old_client|rivals|client_version",
        r"as_in_0_2|\brival|unless_|old_client",
    ),
    "defaults": ("de13cf55 531814df ce5e9af1 2ef5f230", "", ""),
    "suspicions": ("26e473f3 03047f67", "", ""),
}
PRODUCT = r"(python/stratus|crates/(?!simulator|fuzz)\w+/(src|dashboard))/.*\.(py|rs|js)$"
TEST = r"tests?(\.rs|/)|consensus/src/model/"


def git(*words):
    return subprocess.run(["git", *words], capture_output=True, text=True).stdout


def lines(commit, path):
    code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", git("show", f"{commit}:{path}"))[0]
    return [it for it in code.splitlines() if not re.match(r"([<=>|])\1{6}", it)]


def files(commits):
    for commit in commits.split():
        for path in git("diff", "--name-only", "--no-renames", f"{commit}^!").split():
            if re.match(PRODUCT, path) and not re.search(TEST, path):
                yield commit, path


def growth(commit, path):
    return len(lines(commit, path)) - len(lines(f"{commit}^", path))


def growth_of_hunks(commit, path, words):
    """Counts new lines, and removed lines that only bce1a305's side had."""
    ours, theirs = {*lines("bce1a305", path)}, {*lines("c66de0be", path)}
    new, total = {*lines(commit, path)} - theirs, 0
    for hunk in git("diff", "-U0", f"{commit}^!", "--", path).split("\n@@")[1:]:
        gone = [it for it in re.findall("\n-(.*)", hunk) if it in ours - theirs]
        if re.search(words, "\n".join(gone), re.IGNORECASE):
            total += sum(it in new for it in re.findall("\n[+](.*)", hunk)) - len(gone)
    return total


def is_named(path, names):
    return names and re.search(rf"/({names})\.\w+$", path)


for rule, (commits, names, words) in RULES.items():
    rest = [it for it in files(MIXED) if not any(is_named(it[1], r[1]) for r in RULES.values())]
    print(
        rule,
        sum(growth(*it) for it in files(commits)),
        sum(growth(*it) for it in files(MIXED) if is_named(it[1], names)),
        sum(growth_of_hunks(*it, words) for it in rest if words),
    )
```
