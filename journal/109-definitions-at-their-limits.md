# 109. Two valid definitions that aborted nodes, and a fuzzer for their kind

Status: current

**The problem.** Two requests from a `write` token were accepted, logged, and then aborted nodes at every
restart. Twenty minutes of mutation fuzzing ([38](038-fuzzing.md)) had found neither. A mutation changes one
value of a small definition, so it seldom yields one that is both valid and near a limit.

**An attribute that could not be read back.** `serde_json::Value` treats the key
`$serde_json::private::RawValue` specially, but only as an object's first key. It was accepted in second
place, sorted into first place when stored, and then failed to parse on every node. Refusing keys that
begin with `$serde_json` would come too late: in first place the key makes the parser read a string as
JSON, with a fresh limit on depth, before any check of ours runs. Attributes are now parsed by a plain
enum with no special keys, so the key is simply kept. Metadata is also read back once before it is logged.
Readers and dimensions, which were a first line of the same text, are now fields of the definition.

**A label that was too long.** A block's label holds its statistics as variable-length 128-bit integers, of
up to 19 bytes. The store took 3,072 bytes, which 256 statistics pass once each sum is beyond 2^76 quanta.

| option | why not |
|---|---|
| allow 160 statistics | it refuses models that are documented and work in the reference |
| move statistics to the payload | a restarted node needs them for its receipts without reading every record |
| **let a header take several pages** | chosen. Such a record cannot use a hole of one page; others are unaffected |

A compile-time assertion now ties the protocol's longest label to the store's, so raising the number of
statistics fails the build.

## The fuzzer

`tests/fuzz/test_extremes.py` draws whole definitions: 256 fields of one kind, names of 64 bytes, quanta of
1e-100 and 1e100, a reach of 128, sums near 2^80 quanta, 120 levels of nesting, and keys that libraries
reserve. It runs each, compares digests and statistics with the reference, kills all three nodes, and
requires the same bytes from every route afterwards.

```console
STRATUS_FUZZ_S=270 .venv/bin/pytest -m fuzz tests/fuzz/test_extremes.py -rP
```

| node, on a busy 32-core Xeon VM | seed | result |
|---|---|---|
| labels limited to 3,072 bytes | 3965419157 | abort found in 68 s, with the second model |
| attributes parsed as `Value`, and not read back | 61181626 | abort found in 15 s, with the first model |
| both fixes | 3237992910 | nothing in 287 s: 104 simulations and 26 restarts |

Each row is one run. Earlier runs ended for the wrong reasons. The fuzzer took a 400 as a failure, and its
largest grid passed the user's quota. It also took a 503 as one: for a moment after all nodes restart,
`run` can be refused for lack of machines although all have joined. That answer is documented as one to
retry, so this request now goes through the Python client. Its cause has not been confirmed.
