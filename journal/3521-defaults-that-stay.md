# 3521. Defaults of the readers that stay

Status: current

Each silent default was examined. Those that a file's content can show to be doubtful are now refused. For these, it cannot.

| default | why it stays |
|---|---|
| A date with no zone is UTC | Nothing in a file shows a local time. Refusing would refuse what pandas and NumPy write, and nearly all weather data |
| A value under half a stated quantum adds nothing | That is the rounding that the user asked for. The default sum is exact |
| `ingest` only warns of hidden files, notes and pictures | Writers hide unfinished files, and a `.txt` file is usually a note. Known formats of tables are refused |
| Values keep the file's units | A sequence states none, and an operator does not declare what it predicts in. A value in other units is nearly always an outlier |
| The filter takes folded velocities | A row does not show whether it was unfolded. A folded one misses by twice the Nyquist velocity, which the default `outlier` rejects unless the spread is two thirds of that velocity. Unfolding towards the background would then be as doubtful |
| UF that is cut between sweeps, or in a first sector, is whole | It is byte for byte a valid shorter volume |
| IRIS, UF and Furuno are not checked for flipped bits | They have no checksums |
| A gap that was filled in xradar's tree is emptied again | After arithmetic, a filled gap cannot be told from a code. The tree of `open_volume` keeps it |
| A quantity that the file lacks is trusted | Only its author knows its gaps. One with no NaN at all is refused, and so is one that [shows a code](bugs/6305-an-added-quantity-kept-its-code.md) |
| A velocity counts though its gate has no echo | Such velocities are often sound, since the thresholds differ. Some British volumes have noise there, which only the user can tell and mask in the tree |
