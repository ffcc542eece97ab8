# 6300. What no reader can tell (K17, K18, K22, K64)

Status: current

For each case that remained, we looked for two inputs with the same bytes, of which one must be read and the other must not. Where there are such, a reader can only refuse both.
There were none for a quantity that shows a code in a tree, which is [fixed](bugs/6305-an-added-quantity-kept-its-code.md).

| | what remains | the sound input with the same bytes | promise |
|---|---|---|---|
| K17 | A wrong chunk in an array that the user has loaded | The same array after an edit. The commit's digest would refuse every edited state | None: P130 covers paths and URLs |
| K18 | UF that is cut between sweeps, or in a first sector | A shorter volume. No header counts the sweeps | P139. Listed |
| K18 | A flipped bit in a value of IRIS, UF or Furuno | A file with that value | None: P139 covers visible damage |
| K18 | A gap that was filled in xradar's tree is emptied | A tree in which an offset was added to the code. `open_volume` has no such doubt | None: the guide states the rule |
| K18, K64 | A lost code that is a usual value, such as -20 dBZ | A converted file whose values were clipped there | P138. Listed |
| K22 | Dates with no zone are UTC | Nearly all weather data | None |
| K22 | A value under half a quantum adds nothing | It is the rounding that was asked for | None |
| K22 | `ingest` warns of notes and hidden files | A folder with a note or an unfinished file | None |
| K22 | Folded velocities, and values in other units | A true value of that size. `outlier` rejects it if it is far from the background | None: P147 says that values keep their units |

Refusing all ODIM whose converter has replaced `undetect` would end K64. It would also refuse the ordinary files that xradar and wradlib write, so it was not done.
