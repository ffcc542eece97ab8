# 11510. A list of tags was read as a list of times

Status: current

Area: the client

**Who found it.** An outside test of reading.

**How it showed.** With tags named by date, `read("2026-05-01")` gave the tagged commit 18, and `read(["2026-05-01", "2026-05-02"])` gave commits 0 and 24, with no error. A list of other tags was refused as bad dates.

**Cause.** A list's items took another path than a single commit, and on that path all text was a time.

**Fix.** Each item of a list is resolved as a single commit is. The bounds of a slice are still numbers or times, so text there that is also a tag is refused.

**Test.** `test_text_in_a_list_is_a_tag_even_if_it_looks_like_a_date`.
