# Two seeds of the cores' simulator raised false alarms of durability

**Found by** a review that ran 5,500 fresh seeds with `-gaps`. In both the simulator was wrong, and nothing was lost.

**Seed 201034: a parked slot is damaged.** The simulator itself had spoiled that file. It then replaced the core by a spare, which got a copy of the disk, and
did not note that the copy was spoiled. The product met the damage and went on rightly. The copy now inherits the note.

**Seed 201761: a segment is missing.** A core with an empty disk took a checkpoint of block 113, and had yet to fetch blocks 22 to 113. All cores were then made to trim alone,
as only formats up to 4 did, before block 51. Its own trim was refused, since that point lay in its hole, and the simulator does not repeat a trim. A core does, for a decided one.
So it kept a hole where every other core had been told to delete. The check excused only holes that a fault had made.

It now also excuses a block if all of these hold: a checkpoint left that very block to be fetched on that very disk, a core has trimmed alone past it, and no running core has it.
Runs without such trims are judged as before.

**Wrong guess.** The error names a segment that does not exist, so I first looked for a sweep that had removed too much. That name is only what a read reports for a block before the first segment.
The error of the check now gives the log's bounds and holes.

**Tests.** `TestDamageThatACoreInheritsOrATrimLeavesBreaksNoRule` fails with the former checks, and passes with these on the former product.
`TestARefillMayLackOnlyWhatAFaultTookFromAllOthers` still shows that a hole without a cause breaks the rule.
