// Package quorum says how many cores decide. Package paxos says which cores count.
package quorum

// Majority is the least number of some members of which any two such sets share one.
func Majority(members int) int { return members/2 + 1 }
