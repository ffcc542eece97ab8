# 3703. Members in a Series are taken by position if a later field brings the labels

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P142 and P41
- **What a user sees:** `initial={"a": Series(index=[p2, ctl, p1]), "b": DataArray(member=[ctl, p1, p2])}` gives the member `ctl` the `a` of `p2`. The guide says that a Series goes by name if its entries are the members' labels. The same call again is a `ConflictError`, since it then does go by name.
- **Cause:** `client/members.py:71` looks for labels that `:86` records only when the later field is reached; `Initial._prepared` goes through the fields once, in the model's order.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it declares `b` before `a`.
- **Fix:** The labels of all fields are read before any field is put in order.
- **Test:** `test_a_series_of_members_goes_by_the_labels_of_a_later_field`.
