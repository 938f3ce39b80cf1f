package core

// OutlivesLoss reports whether the log has been told of a block that all cores lost.
func (c *Core) OutlivesLoss() bool { return c.log.Common() > 0 }
