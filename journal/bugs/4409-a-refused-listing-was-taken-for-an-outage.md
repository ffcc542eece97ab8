# 4409. A refused listing was taken for an outage

Status: current

Area: the archive

**Who found it.** A random test of the archive.

**How it showed.** `set --take-over` said that S3 could not be reached, after one 403 on a listing.

**Cause.** `object_store` gives the status of a listing only as text.

**Fix.** That status is a refusal too.

**Test.** `test_a_refused_listing_is_no_outage`.
