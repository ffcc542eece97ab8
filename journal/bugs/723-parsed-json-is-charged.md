# 723. Small JSON bodies exhausted a node's memory

Status: current

Area: security and limits

**How it showed.** Forty bodies of 2.5 MB took a node of 2 GiB past 4 GiB.

**Cause.** Only a body's text was charged, and an object with one key takes 640 bytes once it is parsed. Attributes were also read through
an untagged enum, which copies a value once for each level above it. Stored metadata was parsed for each response, with no charge at all.

**Fix.** `JsonSize` bounds the parsed size by a scan, and the body's permit grows by that before it is parsed. A visitor builds attributes
directly. A response reserves three times the parsed size of large metadata. Metadata whose response would not fit is refused at creation.

**Tests.** `test_json_bodies_are_charged_for_their_parsed_size`, `test_stored_metadata_is_charged_while_it_is_parsed`.

**Cost.** A body within the limits on bytes and values can now get 413, if it has very many objects or the node is small.
