# 3001. A moved certificate cost the cluster its key

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

**How it showed.** `ca.pem` was moved away. The next `stratus up` wrote a new `ca.key` over the only one, and no node joined again.

**Cause.** `init` wrote the key and then the certificate, so it took a key alone for an interrupted call.

**Fix.** Both drafts are written before either is named, so an interrupted call is finished from its draft. Otherwise no authority is made in a folder that has a key, a link in its place, or a list of nodes.

**Test.** `tests/cluster/test_secrets.py`.
