package paxos

import "tidewater.example/tidewater/internal/consensus/metadata"

// Quorum reports whether some cores include one of a list. It is for those who plan a change from outside.
func Quorum(list *metadata.Cores, cores Set) bool { return rolesOf(list).quorum(cores) }
