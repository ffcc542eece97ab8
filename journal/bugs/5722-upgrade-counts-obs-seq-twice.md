# 5722. After the upgrade from 1fa55793, a script that runs again counts every DART sequence and every table of superobservations twice

Status: open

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

**Still open, for radar.** Where a fix changed a volume's rows, nothing that is stored ties the new table to the old. Only the old, wrong reader would give the old id. Refusing every radar table with no id would stop each job that goes on after the upgrade. The changelog has the upgrade step. Test: `test_superobservations_that_an_earlier_release_sent_count_once`, among the known issues.
