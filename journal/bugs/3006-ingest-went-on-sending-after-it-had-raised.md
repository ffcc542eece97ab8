# 3006. Ingest went on sending after it had raised

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** After Ctrl-C the caller refilled its arrays, and the cluster stored the new values under the old ids.

**Cause.** `bounded_map` left its running jobs alone, and their requests were retried from the caller's memory. Loads and assignments use it too.

**Fix.** It now abandons its jobs' requests, and waits until their sockets are shut (`abandoning.py`). It still waits for no disk or user's function.

**Test.** `test_an_interrupted_ingest_sends_nothing_once_it_has_raised`.

**Cost.** An error or Ctrl-C comes up to 0.2 s later.
