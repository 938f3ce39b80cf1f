package node

import "tidewater.example/tidewater/internal/network/quota"

// SetLimits replaces those of the process, before the node serves.
func (n *Node) SetLimits(limits quota.Limits) { n.sessions.Limits = limits }
