# 4013. A response to a read counted only its last part

Status: current

Area: memory

**Who found it.** A review of the code.

**How it showed.** It was not seen on real nodes.

**Cause.** The last part was meant to keep the whole response's reservation, but attaching a reservation sets it to the size of that part.

**Fix.** Each part has its own reservation.

**Test.** `every_part_of_a_response_counts_until_it_is_sent`.
