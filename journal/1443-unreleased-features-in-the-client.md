# 1443. Unreleased features are absent from the client

Status: replaced by 1640

The archive, its restore, the rescue and `stratus cycle` can still lose data or publish a wrong analysis. Leaving their code out would have meant a second
merge through the same stored formats. A warning would not stop a loss.

So without `STRATUS_UNRELEASED=1` their commands are not registered, a `Cluster` has no `archive`, and an expired commit is never recalled. Their tests set
the variable, so the code is still run. The restore from an archive is `stratus archive restore`, which leaves `stratus restore` to mark folders from a backup.

Still open behind the switch: the cycling service sends each file as one batch. A file that is too large for the smallest node waits for ever, while forecasts run without it.
