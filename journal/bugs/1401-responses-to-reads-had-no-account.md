# 1401. Responses to reads had no account

Area: checks and costs

**Problem.** The forwarder of 128 MiB in `test_a_caller_that_stops_reading_keeps_no_other_from_the_forwarder` once reached 130 MiB.

**A wrong guess.** An idle node has 25.6 MB of its program resident, against 21.6 MB at bce1a305. But near the limit those pages are
charged to `other`, and the cache shrinks for them. They did not grow during the peak.

**Cause.** Five traced runs peaked at 100 to 111 MiB, each when several reads began at once. `forwarded` stayed within its 8 MiB, and
`other` rose to as much as 73 MiB, from about 40. The forwarder also holds blocks, and its own responses were in no account. A fetch
limits what it awaits from one source, but each read is a fetch, and a node of 16 GiB admits hundreds of reads. With 48 reads of one
block through such a node, and no failed link, a holder of 128 MiB reached 205, 210 and 213 MiB. The run with 130 MiB was not traced,
so that it had this cause is only likely.

| option | why not |
|---|---|
| a smaller program, or more headroom | the excess grows with the number of reads |
| one window for all the fetches of a caller | it still grows with the number of callers |
| the share of `requests` or `forwarded` | both are held while another node is awaited, so two nodes could wait for each other |
| **a share of its own at the source, `responses`** | chosen. It is held only for a load and a send |

The first three were compared on paper. `test_a_small_holder_answers_many_reads_at_a_large_node_a_few_at_a_time` now peaks at 93 to 95 MiB.

**Cost and limits.** The share is an eighth of `--memory`. A paused caller that holds all of it delays other large reads at that holder until
its connection is closed, after 10 s. Steps, reads of up to 64 KiB, and reads of an iteration that is open do not wait, and are not counted.
