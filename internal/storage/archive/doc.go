// Package archive keeps the decided stream outside the cores, as objects in a folder or a bucket.
// A Writer adds what an archive lacks, a History reads it, and Verify checks it.
//
//	archive                              a random id, by which a cluster knows it
//	.new                                 emptied once the archive has blocks
//	places/ID_SHA256                     where that id belongs
//	sightings/RANK-EPOCH_SNAPSHOT/TIME   when a snapshot was in use
//	retentions/SPAN                      what writers have asked it to keep; the longest counts
//	undone/RANK-EPOCH/BRANCH             a branch that does not count, despite its number
//	revocations/SHA256
//	RANK-EPOCH/manifest                  one folder for each format or restore, with a receipt beside it
//	RANK-EPOCH/starts/START              where a writer began, or the retention has cut; see readStart
//	RANK-EPOCH/earlier/RANK-EPOCH        an epoch that the archive must have too
//	RANK-EPOCH/end                       how far a writer has come
//	RANK-EPOCH/checkpoints/BLOCK-…       each with a receipt beside it
//	RANK-EPOCH/snapshots/INDEX-…_SHA256  likewise
//	RANK-EPOCH/blocks/BRANCH/HOUR/RUN    one folder for each blackout
//	RANK-EPOCH/gaps/GAP                  blocks that an operator has given up
//
// Why nothing is lost or mixed unnoticed:
//   - An epoch, a branch and a number identify a block, like a term and an index in Raft. A run's name has all three.
//     So objects of one name hold the same blocks, whoever writes them and however late. Writers need no lock.
//   - An object appears whole or not at all, and a writer stores its runs in order. So a crash leaves no hole.
//   - A core signs each run together with the header before it. A reader follows that chain, and stops where it breaks.
//   - Whatever may be missing has a witness: the start, the neighbors and the end for runs, and a receipt for the rest.
//     A witness is written after its object, and is moved or removed before it.
//   - A cluster is told only of runs that are stored, in a store that still has the id under which it was registered.
//     An id stands for one place, so a copy gets another.
//   - The cluster deletes only what the writer has just found in that store: see answer.go.
//
// The reasons are in journal/decisions: 1020 and 4050.
package archive
