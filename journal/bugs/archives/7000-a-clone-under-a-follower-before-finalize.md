# A clone that was mounted under a follower released commands before `finalize`

Entry 6000 left this open. In format 6 the log has no token, and the time of the last report stands in for one. A follower that gets a clone
copies into it, and so makes it as new as the report.

## Invariant

Nobody releases commands by a store that a running writer has seen to be another copy.

## Options

| option | outcome |
|---|---|
| Release nothing until `finalize` | The retention must go on while an upgrade rolls |
| An object for each reported time, which the next report needs | A writer of v0.5.0 reports without one, so a sound archive would be refused after each roll back |
| Notice that the store's end has gone back | An idle follower moves the end once a minute. And a restart forgets it |
| A token in the writer's memory | It notices within 10 s, but a restart forgets it too |
| **That, and a mark in the clone before any run is stored there** | The mark outlasts the writer, and stays with the copy that it is about. The original has none, so mounting it again resumes the retention |

The writer's tokens have the lowest epoch, so they never pass for one of the log's. Two writers at one store accept each other's higher ranks.
It costs one listing for each run, until the first exchange in format 7. A store that takes no token is still known by the last one.

## What is left

A clone that is mounted between that listing and the run's `put`, under a writer that dies before its next listing. No writer has then seen anything,
so it is the pair of worlds in entry 5100.
