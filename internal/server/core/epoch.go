package core

// What a core tells readers and operators while its history is not the cluster's.

import (
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
)

var (
	errUnfounded = errors.New("this core was formatted or restored, and has yet to found an epoch with the others")
	errEnded     = errors.New("this core's history has been replaced by one of another epoch")
	errUnseated  = errors.New("this core was removed, or has yet to hear that it was added")
	errUnchecked = errors.New("this core has yet to hear from a majority that its history is current")
)

// whyWithhold keeps readers from a history that no majority has founded, or that a restore or a rollback
// has undone. A log that the core has started with may be such a one, until the others have confirmed it.
func (c *Core) whyWithhold() error {
	c.standing.unconfirmed = c.standing.unconfirmed && !c.machine.Confirmed()
	switch {
	case c.machine.Bootstrap().Waits():
		return errUnfounded
	case c.machine.Ended():
		return errEnded
	case !c.machine.Seated():
		return errUnseated
	case c.standing.unconfirmed:
		return errUnchecked
	default:
		return nil
	}
}

func (c *Core) whyUnfounded(v *paxos.View) string {
	switch f := c.machine.Founding(); {
	case f.Stage == record.Blank && f.Silent != 0:
		return fmt.Sprintf("recovery: this log began empty, so the core must hear from %d cores that share an epoch, or from all; "+
			"start or reconnect %s, or replace what is lost", v.Majority(), c.list(f.Silent))
	case f.Stage == record.Blank:
		return fmt.Sprintf("recovery: only %d cores have whole logs, and %d must share an epoch; bring back the cores' disks, restore a backup, "+
			"or, for a new cluster, empty the folders and run 'tidewater format'", (v.Others() & v.Counted() &^ f.Blank).Len(), v.Majority())
	case f.Stage == record.Drafted:
		return "founding: this log was formatted or restored, and does nothing by itself. To begin a new history, start every core, " +
			"and run 'tidewater found' on the admin machine. If the cluster runs, empty this core's data folder instead"
	case f.Unmet != 0:
		return fmt.Sprintf("founding: this log was formatted or restored, and its epoch begins when all cores have met; start or reconnect %s. "+
			"If a core has moved, give it its address in 'advertise', and run 'tidewater found' again", c.list(f.Unmet))
	default:
		return "founding: this log was formatted or restored, and too few cores have the authority's signature. " +
			"If 'tidewater found' was interrupted, run it again"
	}
}

func (c *Core) strangersText(strangers paxos.Set) string {
	if c.machine.Founding().Stage != record.Founded {
		return fmt.Sprintf("this log was formatted or restored, but the history of %s is of another epoch or backup. To replace only this core, "+
			"empty its data folder; to start the cluster over, do the same on every core, from one backup", c.list(strangers))
	}
	return fmt.Sprintf("the history of %s is of another epoch: a format or a restore was done on some cores only. "+
		"Empty the data folders that are out of date, or restore the same backup on every core", c.list(strangers))
}

// whyEnded calls the end final only once the log has it.
func (c *Core) whyEnded() string {
	if !c.log.Bootstrap().Ended {
		return errEnded.Error()
	}
	return "the cluster goes on without this core, in another epoch: a format, a restore or a rollback has replaced its history for good. " +
		"Its data folder may have the only copy of commands, so keep that. If this was a mistake, restore from it. " +
		"Otherwise stop this core, and give it a new, empty folder if the cluster lists it"
}
