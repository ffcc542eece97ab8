# 11400. The service blames a step, and not the class of an error

Status: current

## The problem

Five bugs of an outside test had one cause. The service caught errors far from where they arose, and judged them by class: `InvalidError` meant a bad file, and `ExpiredError` meant a stale export.
So it rejected good files for a 409 of `status()`, and deleted analyses for an expired commit that a map had named. Each earlier fix had added a class to a list.

## What was tried

| option | outcome |
|---|---|
| Take the whole file twice, and reject it if both attempts end in a refusal | Built first. But a refused lookup and then a refused upload are two failures, and neither has repeated. It also left the sending of lost files as it was, which gave a file up for any 400. |
| Require the same message twice | Not built. A library may put an address in its message, and a bad file would then wait for ever. |
| Repeat the one step that was refused, with a control after each refusal | Taken. It is one function, `faults.confirmed`, for decoding, encoding, looking up and uploading, the first time and in a repeat. |

The control is a like step that needs nothing of the file: `status()` for a request, and a look at the copy for decoding. A node that refuses everything fails the control too, so nothing is blamed.
A bad file is decoded or sent twice. A good one costs nothing more.

A reader's death has no exception to judge. Its exit status would need the parent of the readers to wait for each, and to pass that on. Instead a reader gives `faulthandler` a socket.
A crash or a timeout writes to it, and a kill from outside does not.

## The test, and a wrong guess

`service/test_every_error.py` fails each step once, where a step is a line of the service with the request or the call that it leads to. It has no list of steps, so it covers new code by itself.

Its first version passed, and had tested almost nothing of the upload. A file that fails waits for a later cycle, and the test had only two, so no file got past its first few steps. The test now tries such a file again at once, and asserts that the late steps were reached.

## What stays

A node that refuses one good upload twice with 400, while it answers `status()`, has the file rejected. Nothing tells that from a bad file.
