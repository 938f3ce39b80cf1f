// Package history judges positions: may a reader that has applied some commands go on in the cluster's history?
//
// A restore, a new format or a blackout of most cores begins a stretch of the log under a new number, an epoch's
// or a branch's. Where it begins is a fork. Like a term and an index in Raft, such a number and an index name all
// the commands before that index. Each block lists the latest forks that led to it, which is its [Lineage], and
// the proof in a reader's position has the lineage of the reader's last block.
//
// The invariant: the index from which to undo is the last at which both lineages have a common name, and is never
// assumed. So [Lineage.Judge] has three answers, and two of them need evidence:
//
//	Same     both have one name for all commands before the position
//	Undone   their last common name is at an earlier index, or they began with different formats of the cluster
//	Unknown  neither is shown, as when both sides have forgotten the fork at which they part
//
// Names can be too strict, since the last commands before a crash may be ordered again under a new number. So a
// proof also has a hash of the history, with which [Proof.Matches] can overrule them, given the block.
//
// Everything here is a pure function. Package subscribe fetches the blocks, and waits for nodes that lag.
//
// The reasons are in journal/decisions: 0125 and 4200.
package history
