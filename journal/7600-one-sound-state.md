# 7600. A file is set aside only if it fails on one state that is taken to be sound

Status: current

**Problem.** A good file fails where an earlier input has spoilt the state. Five fixes (3403, 4403, 5734, 5761 and [6728](bugs/6728-good-files-are-set-aside-on-a-spoilt-state.md)) each guessed
better which of the two was at fault. The last guess set every good file aside, and went on publishing the spoilt state.

**Why no guess can work.** Take a first guess on which the suspect has no effect. In one history a good file brings rain, and a bad file then fails. In another a bad file brings negative rain, and a good file then fails.
Every trial has the same outcome in both.

| option | why not, or what it costs |
|---|---|
| Believe the failure once, and exit at the second file | It costs a good file |
| Trust a state on which another file has counted (5761) | That file may have read other cells: 6728 |
| Require that it had an effect, or a row in the same cell | It may have read another field, or written the cell without reading it |
| Keep the first analysis by a tag, and trust that | In 6728 the first analysis is the spoilt one |
| **Trust the first guess, or the commit that the operator tags `sound-state`** | Chosen. After a cold start that only observations warm, a bad file stops the service until a commit is tagged |

What the model makes of the sound state with no input is sound too, so a model that spins up by itself needs no tag.

Three other paths set a file aside with no proof, and now follow the rule: a sum that several files overflow, a failure with no room for a trial, and a first guess that could not be copied.
A trial counts as failed only if the same state passes with no input.

**What is assumed.** The first guess is sound. If it is not, each file that reads its bad cells is set aside, and an alert fires.
