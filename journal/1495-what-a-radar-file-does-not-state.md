# 1495. A radar file that is incomplete, or has lost its codes

Status: current for NEXRAD. For UF and ODIM, see [bug 7305](bugs/7305-radar-files-that-cannot-tell.md)

## NEXRAD and UF that end after a record

Such a file was read as a whole volume. Each NEXRAD ray has a number, and a status that marks the start and end of a volume.
All 21 whole files that were tried, from 1991 to 2026 and with TDWR, have both marks and no gap in their numbers.

| option | result |
|---|---|
| count the elevations of the scan pattern | not tried: a radar may end a volume early by design |
| require the end mark alone | would miss a chunk that a live feed lost |
| **require both marks and every number** | chosen. `partial=True` takes a volume in progress |

A tree from xradar is exempt, since its user chooses the sweeps. UF has no count and no end mark, so a cut there is still not seen.

## ODIM that xradar wrote

Real volumes were converted by xradar 0.12 and Py-ART, and each copy was compared with its source. `to_odim` looks for `undetect` in the
encoding, where xradar's readers do not put it, and writes the type's largest number. Three copies had 1.4, 5.8 and 12.7 times their sources' gates.

Refusing all such files would also refuse sound copies of CfRadial. So that `undetect` counts as not stated, and the rule for that case applies:
0 is empty in unsigned numbers. NEXRAD's packing shows that 1 is a code too. IRIS arrives as floats, with velocity codes that depend on the
sweep, so a file whose commonest reflectivity is IRIS's code is refused. Any other code of a source cannot be recovered from the copy.
