# 5311. Leads and sweeps of the cycling service

Status: current

## Leads

These are the ones that [4410](4410-leads-on-the-archive-and-the-service.md) had only read, or had left.

| lead | outcome |
|---|---|
| A divided radar volume with unusable gates | A bug: [5304](bugs/5304-a-divided-volume-was-rejected-when-it-came-again.md) |
| A `TMPDIR` of over 100 bytes | Files are taken |
| A misspelt `--csv-encoding`; a classic `--initial` that is cut short; a `flock` that fails | Each is refused at the start, with its reason |
| A clock that was ahead | An open cycle gets a new date. After a published one the service waits, and says why |
| `published_date_seconds` after a restart; a file that is set aside | The date is right, and the file counts as rejected |
| The template of `--members` after a restore | It is the last result before the cycle, and no later one |
| A model with `Ordered`, and an archive on S3 | After a restore of commit 0, five files count in the same order, with the same digest |
| A kept result that gives EIO | The service waits, and then uses it |
| NFS, and a lock under `nolock` | Not tried, for want of a server |

## An upgrade in mid-cycle

Four services of the last release, two with `--forecast`, were killed while 18 to 36 of their 110 to 173 files waited. Cluster and service were upgraded.
Each file was then listed once, and each analysis was the sum of what it listed.

## The random test

Of 2,174 fresh seeds, 2,173 passed. Seed 40513 found [5303](bugs/5303-a-file-that-never-moved-was-lost.md), and passes with its fix. The sweep ran on three builds from before that fix, and was not repeated.

## The metrics

Two outside scripts send the same request, with no token, to a loopback address. One requires the counters, and the other requires that no name begins with `stratus_cycle`.
Only the services' periods and deadlines, `--renamed` and one delivered file differ. The first also accepts names without that prefix, so serving those to everyone would pass both, and would disclose the same. The token stays.
