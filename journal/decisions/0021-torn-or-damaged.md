# Telling a torn tail from damage

**The problem.** A start finds bytes that fail their checksum. If they were never synced, cutting them is right. If they
were, the core may have voted on them, and cutting them silently is a vote forgotten. An old copy of the folder is worse
still, since every checksum in it is right.

| option | cost | what it leaves open |
| --- | --- | --- |
| Cut at the first bad record | none | any damage reads as "not received" |
| Sync a commit pointer after each write | a second sync for each group, so about twice the wait | an old copy, which has an old pointer |
| One frame for each sync, and look for a later frame | none while running | the last frame; an old copy |
| A mark in memory that outlives the process | one small write for each group | all that follows a reboot |

The log uses the last two together. Frame n+1 is written only after frame n is synced, so a good frame header after a
bad frame proves damage. Headers start with the segment's random salt and hold their own offset, which makes the search
one `bytes.Index` and keeps a command's bytes from passing for one. The mark settles the last frame and old copies while
the machine stays up. After a reboot nothing can settle them, so the core recovers from its peers, and a rotten last
frame is one of the three bad disks that recovery allows for. The commit pointer would not have spared that recovery.

Choices that follow:

- **Every start begins a new segment**, and copies the votes in force into it. After a failed sync Linux may show data
  that the disk will never get. The copy is written afresh, so no vote depends on such pages. Nothing is ever truncated,
  so damaged data stays for inspection.
- **The mark is named after the core, not the folder**, and holds the salt. Once a core has run from an old copy, the
  newer folder is of another history, and is not trusted although it is longer.
- **A mark that proves a loss is removed only after the log has stored "not whole".** In the other order, a crash
  between the two would forget the proof.

## Evidence

Random records go to the log and to a model. The process dies at a random file operation, also while it opens the log,
with or without a power cut that drops and tears unsynced data and names. Other tests fill the disk, fail a sync, roll
the folder back, and flip, cut or remove a segment. One spoils every byte of a segment in turn. Once, 3,000 seeds of
crashes and 8,000 of damage were run, and passed; the tests run fewer. The three fuzz targets ran 25 s each, 0.7 to 1.2
million inputs, and found nothing.

**What failed.** The damage test twice showed good blocks becoming unreadable. A segment's index is in the next one's
opening, to save a sync. The index was lost when that next segment had no blocks and was dropped from the list, and again
when damage made the log end inside an earlier segment. Both now hand the index on.

**Left open.** A read error in the last segment stops the start with that error, rather than counting as damage. A
virtual machine restored with its memory keeps its mark, and no core can tell.
