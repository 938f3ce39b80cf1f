// Package health judges a node by its status, so that the status command, the
// pages and the metrics all come to the same verdict.
package health

import (
	"fmt"
	"slices"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/stream"
)

// NotServing begins what a receiver waits for, if that is only one of its services. The others then go on.
const NotServing = "not serving "

// State sums a node up in a word.
type State string

// The states of a node. It cannot tell the first four of itself.
const (
	Down       State = "down"       // it was asked, and gave no status
	Expired    State = "expired"    // a silent receiver whose certificate has ended
	Silent     State = "silent"     // an expected receiver that does not report
	Duplicate  State = "duplicate"  // several processes run under its name
	Recovering State = "recovering" // a core that does not vote
	Waiting    State = "waiting"
	Diverged   State = "diverged"   // an application has applied commands that a restore has undone
	Unattended State = "unattended" // a worker has lost its process, or may have
	Lagging    State = "lagging"
	Leading    State = "leading"
	Ready      State = "ready"
)

// gravest lists the states, the worst first.
var gravest = []State{Down, Expired, Silent, Duplicate, Recovering, Waiting, Diverged, Unattended, Lagging, Leading, Ready}

// Compare orders states, the worst first.
func Compare(a, b State) int { return slices.Index(gravest, a) - slices.Index(gravest, b) }

// Good reports whether nothing needs to be done.
func (s State) Good() bool { return s == Ready || s == Leading }

// The causes of a subscription's lag.
const (
	Line        = "line"
	Application = "application"
	// History is the cause while the application holds commands that were undone.
	History = "history"
	// Cores is the cause while they have no majority, which a receiver cannot tell from a cut line.
	Cores = "cores"
)

// Late reports whether a lag breaks the promise.
func Late(lagSeconds float64) bool { return lagSeconds > stream.DeliveryDeadline.Seconds() }

// Gone reports whether a subscription has lost its application.
func Gone(p *v1.Progress) bool { return p.GetSubscribers() == 0 }

// needsIDs returns whether a worker of a node is shared. That is no trouble while an upgrade rolls, which
// it would stop: the programs may be older than ids, and the check before finalize names them.
func needsIDs(s *v1.NodeStatus) func(*v1.Progress) bool {
	return func(p *v1.Progress) bool { return p.GetShort() && stream.FormatOf(s.GetFormat()) >= stream.Format7 }
}

// Undone reports whether a subscription's application has applied commands that the node's history lacks.
func Undone(p *v1.Progress) bool { return p.GetUndoneFrom() > 0 }

// Votes reports whether a core adds to a majority now.
func Votes(a *v1.Agreement) bool { return a.GetVoting() && !a.GetDiskHangs() && !a.GetBehind() }

// StateOf judges a status, which is nil if the node gave none.
func StateOf(s *v1.NodeStatus) State {
	switch {
	case s == nil:
		return Down
	case s.GetAgreement() != nil && !s.GetAgreement().GetVoting():
		return Recovering
	case s.GetWaitingFor() != "":
		return Waiting
	case slices.ContainsFunc(s.GetProgress(), Undone):
		return Diverged
	case slices.ContainsFunc(s.GetProgress(), Gone), slices.ContainsFunc(s.GetProgress(), needsIDs(s)):
		return Unattended
	case Late(s.GetLagSeconds()):
		return Lagging
	case s.GetAgreement().GetLeading():
		return Leading
	}
	return Ready
}

// Advice says what is wrong and what to do. It holds no figure that changes, so
// that the nodes with one trouble can be listed together.
func Advice(s *v1.NodeStatus) (texts []string) {
	waiting, explained := s.GetWaitingFor() != "", false
	if waiting {
		texts = append(texts, s.GetWaitingFor())
	}
	for _, p := range s.GetProgress() {
		who := fmt.Sprintf("the application %q", p.GetName())
		if p.GetName() == "" {
			// A core's own lag leaves its readers out, and only a name says that one matters.
			if who = "an application with no name"; s.GetAgreement() != nil {
				continue
			}
		}
		switch {
		case p.GetUndoneFrom() == 1: // A report has no proof, so the node may only have failed to tell.
			texts = append(texts, who+" has applied commands of another history, and some or all may be undone. "+
				"The error of its subscription says what to do.")
		case Undone(p):
			texts = append(texts, fmt.Sprintf("%s has applied commands that were undone by a restore, or by old copies of the "+
				"cores' disks. Undo its effects from index %d on, or start it from an empty state.", who, p.GetUndoneFrom()))
		case needsIDs(s)(p):
			texts = append(texts, who+" has run as several processes at once, or with other credentials or keys, so nobody can tell if one is missing. "+
				"Give each worker an id of its own, and then retire the subscription with tidewater retire.")
		case p.GetUnresponsive():
			texts = append(texts, who+" has stopped answering: it hangs, or its machine or its link to the node is down. Check the application.")
		case Gone(p):
			texts = append(texts, who+" has gone, or no longer asks for commands. Start it, or retire the subscription with tidewater retire.")
		case p.GetCause() == Application:
			texts = append(texts, who+" is behind because it is slow or stuck: commands wait for it on the node. Check the application.")
		case p.GetCause() == Line && !waiting:
			texts = append(texts, who+" is behind because commands reach the node too slowly. If the lag does not fall, check the node's line and its processor.")
		default:
			continue
		}
		explained = true
	}
	if Late(s.GetLagSeconds()) && !waiting && !explained {
		texts = append(texts, "behind the stream. It catches up by itself; if the lag grows, check its line and its processor.")
	}
	return texts
}
