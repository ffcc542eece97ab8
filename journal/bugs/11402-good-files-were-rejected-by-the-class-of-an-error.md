# 11402. Good files were rejected by the class of an error

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. Good files moved to `rejected/` while the nodes were upgraded, at Ctrl-C, and when one reader was killed for memory. Reading the code showed the same for a proxy's 413, and for any 400 or 409 while lost files were sent again.

**Cause.** Any `InvalidError`, `ConflictError` or unknown exception was blamed on the file, whichever call had raised it. So was any death of a reader.

**Fix.** Only `BadFileError` rejects. A step that takes nothing but the file raises it, if it is refused twice and a control that needs no file passes each time. A reader that crashes says so through `faulthandler`, and one that is killed says nothing. Nodes answer an old client with 426, which released services do not blame on a file. See [11400](../11400-the-service-blames-a-step-and-not-an-error.md).

**Test.** `service/test_blame.py`, `service/test_every_error.py` and `http_api/test_client_versions.py`.
