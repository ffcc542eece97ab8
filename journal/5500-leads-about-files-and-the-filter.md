# 5500. Leads about files and the filter

Status: current

Outside tests of the readers and of the filter ended with suspicions. This is what became of each that could give a wrong answer.

| lead | result |
|---|---|
| GPS rows lose their metadata; reflectivities get a `platform` block | [3514](bugs/3514-sequences-that-dart-could-not-use.md) |
| Two ditto marks hide a row | [3510](bugs/3510-csv-options-and-layouts.md) |
| Radx's `DZ` and `VR`; `OBS.NC` written as text; a `field` out of range | no longer show |
| ODIM with a velocity at every gate | refused if one value fills most gates without an echo: [3508](bugs/3508-lost-codes-and-cut-volumes.md). The public British files were not tried |
| `QualityMarker`, a pressure in `ObsValue`, and JEDI's two azimuths | [3513](bugs/3513-ioda-lost-values-and-mirrored-beams.md), [5504](bugs/5504-a-missing-flag-of-ioda-passed-a-rejected-row.md) |
| Radiances that are read and written | each channel becomes a location, and the values come back. The file has no dimension `Channel` |
| A masked `east` | the row gets code 4, and is not used |
| Drafts are not flushed | [3500](bugs/3500-packed-member-files-wrapped-round.md) |
| Columns that were exchanged | [5505](bugs/5505-exchanged-columns-were-written-into-the-member-files.md) |

One table with kinds and directions was saved as CSV in 576 ways: four separators, three letter cases of the header, with and without spaces, three line endings,
with and without quoted line breaks, and four compressions. All gave one digest on three nodes.

Three more were bugs: IODA with latitudes in radians or a bare `time` in hours ([6301](bugs/6301-ioda-radians-and-bare-times.md)), a tree of UF with no Nyquist velocity
([6302](bugs/6302-a-tree-had-no-nyquist-velocity.md)), and a field with the attribute `dtype="bool"` ([6303](bugs/6303-an-attribute-made-an-export-boolean.md)).

So was a divided file that has lost its last batches and is sent through its parent folder ([6400](bugs/6400-a-cut-file-counted-again-through-its-parent.md)).
