# Epochs are witnessed before `finalize` too

## Problem

[4052](4052-copies-and-clones-of-an-archive.md) wrote no witnesses in format 6. A writer of v0.5.0 would remove an epoch and leave its witness, and `verify`
would report a loss for ever. So until `finalize` a copy without its first epochs passed.

## Design

The same ignorance gives the answer: that writer also leaves any other object that it does not know. In format 6 a witnessed epoch gets the empty object `witnessed`.
If that is left, the epoch was removed. If it is gone too, this is a copy. v0.5.0 takes a folder without a manifest or a run for a leftover. Today's retention deletes both.

The other option was to excuse a missing epoch if the archive records a retention. Most archives do.

## What no design can do

A copy of an archive that only v0.5.0 has written, without its first epochs, has the same objects as an archive whose retention has removed those. That is sound, and
data of every release must open. `verify` prints where each begins. One run of today's writer at the original ends this.

A copy that has `witnessed` and nothing else of an epoch equals what v0.5.0's retention leaves. The name sorts last, so a copy that goes by names never gets there.
