# 5722. After the upgrade from 1fa55793, a script that runs again counts every DART sequence and every table of superobservations twice

Status: current

Area: the client

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P175, P99, P17.
- How: `sim.observe(observations.read("obs_seq.out"))` with no id, unchanged file and script. The new release adds a second batch with no error or warning, so all past cycles'
  observations enter the next analysis. Every sequence is affected (3 of 3), and so is `radar.read(..., superob=2000, clear_air=6000).table` (3 of 4 of Py-ART's sample files:
  cfradial_ppi, cfradial_rhi, sigmet_ppi). With an explicit id a sequence is fine, and the radar table is a `ConflictError` that advises a new id, which would count it twice.
  IODA and plain gates were fine.
- Cause: the default id hashes all columns. `obs_seq.read` now adds `which_vert` (observations/obs_seq.py:44; also `metadata`), and `superobs._boxes` now cuts boxes by height.
  `Sender._with_default_id` (client/sending.py) makes the former id from today's table. On a simulation of an earlier release, a stored `rows-` batch with the same
  fingerprint could give a conflict; the radar's tables need something else.

**Fix, for sequences.** The former ids include those without the two columns. Test: `test_a_dart_sequence_is_found_under_its_id_of_format_9`.

**Fix, for radar.** Nothing that is stored ties a volume's new rows to its old ones. Only the old, wrong readers would give the old id, and only for a table that the script has not filtered or joined. So the call is a conflict, as P175 allows, if it may be a repeat: the simulation or fork has a default id of 1fa55793 with the same booking, which this handle has not sent again. This release marks its own default ids in their `source`. Test: tests/cluster/test_old_tables.py.

**Cost.** A job that sent radar tables with no id must give ids to go on with the same simulation, which is an upgrade step. New simulations are not affected. The client knows such a table by its columns, so one that a script has rebuilt, or plain gates in pandas, are still only covered by that step.

**Both fixes are replaced** by one rule ([7200](../7200-a-repeat-is-stated-or-refused.md)). No old id is made again, and no table is recognised by its columns: any table needs an id beside an earlier release's default ids. A file with the rows of an old batch under another id is a conflict.
Tests: tests/cluster/test_old_input.py, and `send_unnamed_again` in tests/formats/test_recordings.py.
