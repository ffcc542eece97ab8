# 7704. An S3 server with a private certificate was refused with no reason

Status: current

Area: the archive

**Who found it.** An outside test with a lab's usual settings.
Harm: other. Promise: P67.

**How it showed.** With `AWS_CA_BUNDLE` set, `archive.set` said only "error sending request".

**Cause.** `object_store` does not read that variable, and the text of its error omits the last causes.

**Fix.** The variable and a profile's `ca_bundle` are used. The archive's errors have the whole chain of causes, and so does any error of the client that quotes another library's.

**Test.** `test_a_servers_private_authority_is_trusted_or_named`, `tests/client/test_error_causes.py`.
