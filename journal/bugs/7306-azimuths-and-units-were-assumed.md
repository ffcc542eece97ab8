# 7306. IODA's azimuths, and the units of observed values, were assumed

Status: fixed

Area: files and the filter

**How it showed.** Beams that follow GSI were mirrored if the file had no station. Values in degC or hPa met operators in K. A column labelled degC met a field in K.

**Cause.** The documents told the user to check.

**Fix.** `observations.read` refuses until `azimuths=` or `units=` is given, and `write` marks its own azimuths. Converting by default would have spoilt a model in degC in silence. A labelled column is compared with the state's field of its name. Plain numbers have no units, so nothing can check them.

**Test.** `tests/client/test_observation_files.py`, `tests/cluster/test_doubtful_inputs.py`.
