package core

import v1 "tidewater.example/tidewater/api/tidewater/v1"

// Glance returns agreement's part of Status and gossip's counters, for a sixth of the cost. It reads no file.
func (c *Core) Glance() *v1.NodeStatus {
	status := &v1.NodeStatus{Counters: c.relay.Counters()}
	c.describe(status)
	return status
}
