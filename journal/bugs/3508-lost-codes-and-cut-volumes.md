# 3508. Lost codes of ODIM were measurements, and cut UF and CfRadial were whole

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers, and a known issue.

**How it showed.** 14,300 empty gates were read as 605 dBZ, or as -32.5. A UF sweep that stopped at 120 degrees passed,
as did CfRadial that listed rays that it lacked.

**Cause.** Converters replace `undetect`, and only 0 was guessed. UF does not mark its end.

**Fix.** A code that the type cannot hold counts as lost. A file with a lost code is refused if the code shows in its
values. UF's last sweep is compared with its others, and CfRadial's table with its rays.

**Test.** `tests/client/test_radar_gaps.py`.
