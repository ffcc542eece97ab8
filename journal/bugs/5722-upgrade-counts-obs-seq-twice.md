# 5722. After the upgrade from 1fa55793, a script that runs again counts every DART sequence and every table of superobservations twice

Status: open

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P175, P99, P17.
- How: `sim.observe(observations.read("obs_seq.out"))` with no id, unchanged file and script. The new release adds a second batch with no error or warning, so all past cycles'
  observations enter the next analysis. Every sequence is affected (3 of 3), and so is `radar.read(..., superob=2000, clear_air=6000).table` (3 of 4 of Py-ART's sample files:
  cfradial_ppi, cfradial_rhi, sigmet_ppi). With an explicit id a sequence is fine, and the radar table is a `ConflictError` that advises a new id, which would count it twice.
  IODA and plain gates were fine. /work/notes/t-client/u2.py has all the cases.
- Cause: the default id hashes all columns. `obs_seq.read` now adds `which_vert` (observations/obs_seq.py:44; also `metadata`), and `superobs._boxes` now cuts boxes by height.
  `Sender._with_default_id` (client/sending.py) makes the former id from today's table. On a simulation of an earlier release, a stored `rows-` batch with the same
  fingerprint could give a conflict; the radar's tables need something else.
