# 5304. A divided radar volume was rejected when it came again

Status: current

Area: the cycling service

**Who found it.** A lead of an outside test, which 4410 had dismissed by reading.

**How it showed.** The second delivery went to `rejected/` as too large, though it had counted. Under another name it would have counted twice.

**Cause.** The size of its parts was taken from the first batch, which lacks the unusable gates.

**Fix.** The journal's ids of the parts give the size too.

**Test.** `test_a_divided_volume_with_missing_gates_is_known_when_it_comes_again`.
