// Package restore takes a log out of a data folder, and puts one back.
//
//	data folder ── Backup ──▶ archive, with a note
//	archives, backups and data folders ── Run ──▶ a new data folder, whose epoch the cores have yet to found
//
// Why a restored log is a true start of its history:
//   - All sources are of one epoch. The one in the latest branch leads, and another gives only blocks of that branch's past.
//   - Among the disks' accepts, the highest ballot stands: see accepts.go.
//   - It ends at a block that a checkpoint leads to without a hole, so its sessions and metadata is those of that moment.
//   - The new epoch parts from the old at the last command that a source proves decided, or at the chosen one.
//   - It is read back before it counts, and whatever it lacks takes the operator's consent.
//   - It follows from the sources and the limit alone, so all cores get the same.
//
// The reasons are in journal/decisions: 0930, 1000 and 4150.
package restore
