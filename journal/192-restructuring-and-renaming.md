# 192. Order the modules, and rename by rule

Status: current

**Problem.** The protocol's import cycle had grown to 40 files, because every function took a `Context` that held every
part. New code copied its neighbours' private words, and a newcomer understood 12 of 20 comments.

**Structure.** Each part is now a struct that holds the parts it uses, and a test enforces the order in
[ARCHITECTURE.md](../ARCHITECTURE.md#the-modules-of-the-protocol). The `RefCell`s remain, each with one owner, because
removing them would mean giving up `async` ([journal 3](003-async-without-io.md)).

**Renaming.** Fixes and speed work were changing the same files, and about 130 planted bugs are patches against them.

| option | result |
|---|---|
| an editor's rename, one name at a time | about 300 operations, during which nobody else can edit. It cannot be repeated on another branch or on a patch |
| replace words in the text | many of the names are English words, and several had two meanings |
| **a table of rules over tokens**, each limited to some paths and contexts | it runs in seconds on any version of the tree. The same rules refitted the planted bugs |

A consistent renaming changes behaviour only if a new name shadows another. The rules found one such case, `history`
to `past`, where `past` was already a local of another type. That field became `past_len`. For seeds 1 to 20, each
event's time and process in `stratus-simulator --trace SEED` were the same before and after.

**Wrong guesses.**

- That a planted patch which still applies is still right. `patch` tolerates changed context, so several patches applied
  and then did not compile, because the lines that they add used old names. Only `make planted` shows that.
- That the traces would match exactly. One line of each trace begins with a type's name, which had been renamed.
