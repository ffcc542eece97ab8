# 3756. `stratus init DIR --url URL` on a local cluster's folder makes every later `stratus up` crash

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** other promise. Minor; an operator's slip. Editing `nodes.json` should mend it.
- **Promise:** P185, P67.
- **What a user sees:** `init` says that the folder is ready. `stratus up` then ends with a traceback, `KeyError: 'machine'`.
- **Cause:** `python/stratus/cli/nodes.py:109-111` appends an entry with only a `url` to a launcher's `nodes.json`, and `python/stratus/local/cluster.py:212-216` takes every entry for one of its nodes.
- **Showed:** 3 of 3; the control passed.
- **Fix:** `init` refuses to add a URL to a local cluster's folder.
- **Test:** `test_init_adds_no_url_to_a_local_clusters_folder`
