package admin

// Declaring a core's disk lost, to end a blackout. paxos/spares.go has the rules.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/quorum"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/network/identity"
	"tidewater.example/tidewater/internal/stream"
)

// DeclareLost has the cores stop waiting for some that are down, and revokes those machines. It changes nothing unless
// the other cores can then go on, and consent agrees to the risk that it is told. It is safe to repeat.
func (c Client) DeclareLost(ctx context.Context, folder *Folder, cores, names []string, consent func(risk string) error) error {
	var targets []Target
	for _, address := range cores {
		targets = append(targets, Target{Role: identity.Core, Address: address})
	}
	c.findsCores = true
	plan, err := planLoss(c.Survey(ctx, targets, false), names)
	if err != nil {
		return err
	}
	if len(plan.undeclared) > 0 {
		if err := consent(plan.risk()); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := c.declareLost(ctx, folder, plan.running, name); err != nil {
			return fmt.Errorf("%s: %w; it is safe to run this again", name, err)
		}
	}
	return nil
}

// declareLost shows the cores a spare's credentials without an address, and hands them the revocation that those carry.
func (c Client) declareLost(ctx context.Context, folder *Folder, cores []string, name string) error {
	if err := folder.issueSpare(identity.Request{Name: name}, ""); err != nil {
		return err
	}
	declaration, err := identity.Load(folder.CredentialsFile(name))
	if err != nil {
		return err
	}
	shown := callEach(ctx, Client{Credentials: declaration, Network: c.Network}, cores, tidewaterv1connect.NewCoreListServiceClient,
		func(ctx context.Context, core tidewaterv1connect.CoreListServiceClient) (uint64, error) {
			_, err := core.ListCores(ctx, connect.NewRequest(&v1.ListCoresRequest{}))
			return 0, err
		})
	if err := unlessAnyTook(shown); err != nil {
		return err
	}
	revocation, _ := folder.carriedRevocation(name) // issueSpare has put it there
	return unlessAnyTook(c.Revoke(ctx, cores, revocation.PEM()))
}

// unlessAnyTook is for word that cores pass on to each other.
func unlessAnyTook(outcomes []Outcome) error {
	if slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Err == nil }) {
		return nil
	}
	return fmt.Errorf("no core took the declaration: %s", failures(outcomes))
}

// lossPlan is what a declaration would come to.
type lossPlan struct {
	// undeclared are the names that no core knows as lost yet, and running the addresses of the cores that answer.
	undeclared, running []string
	// mayBeOld is how many of the other disks may still be old copies, with nothing lost.
	mayBeOld int
}

// planLoss refuses a declaration that is not needed, or after which the cores would still wait. It cannot be taken back.
func planLoss(r Report, names []string) (plan lossPlan, _ error) {
	s := survivorsOf(r)
	if len(s.running) == 0 {
		return plan, errors.New("no core answers; start those that can run")
	}
	for _, name := range names {
		if n, runs := s.running[name]; runs {
			return plan, fmt.Errorf("%s answers at %s, so the others need not go on without it", name, n.Address)
		}
		if !slices.ContainsFunc(s.list.GetCores(), func(c *v1.CorePeer) bool { return c.GetName() == name }) {
			return plan, fmt.Errorf("the cores that answer do not list %s", name)
		}
		if !s.lost[name] {
			plan.undeclared = append(plan.undeclared, name)
		}
	}
	for _, n := range s.running {
		plan.running = append(plan.running, n.Address)
	}
	slices.Sort(plan.running)
	count := s.count(names)
	plan.mayBeOld = count.whole - quorum.Majority(count.members)
	switch {
	case len(plan.undeclared) == 0:
		return plan, nil
	case r.Leader != "":
		return plan, fmt.Errorf("%s leads, so no blackout waits for %s; use 'tidewater cores replace' or 'tidewater cores remove'",
			r.Leader, strings.Join(plan.undeclared, ", "))
	case len(s.drafts) > 0:
		return plan, fmt.Errorf("the log of %s was formatted or restored, and waits for 'tidewater found', which needs every core. "+
			"Start the missing cores, or spares from 'tidewater cores replace'. If no new history is to begin, empty those data folders",
			strings.Join(s.drafts, ", "))
	case stream.FormatOf(s.format) < stream.Format7:
		return plan, errors.New("this needs format 7, which 'tidewater finalize' has not put in force; start a spare with 'tidewater cores replace'")
	default:
		return plan, count.checkCommitsResume()
	}
}

// survivors is what the cores that answer in a blackout say. It goes by names, since one core may have many addresses.
type survivors struct {
	running map[string]Node
	// list is the view of the one that knows the latest list of cores.
	list *v1.Agreement
	// lost has the cores that any of them knows as declared lost.
	lost   map[string]bool
	drafts []string
	format uint32
}

func survivorsOf(r Report) survivors {
	s := survivors{running: map[string]Node{}, lost: map[string]bool{}}
	for _, n := range r.Nodes {
		agreement := n.Detail.GetAgreement()
		if agreement == nil {
			continue
		}
		s.running[n.Name], s.format = n, max(s.format, n.Detail.GetFormat())
		if s.list == nil || agreement.GetGeneration() > s.list.GetGeneration() {
			s.list = agreement
		}
		for _, core := range agreement.GetCores() {
			s.lost[core.GetName()] = s.lost[core.GetName()] || core.GetDiskLost()
		}
		if agreement.GetWhole() && n.Detail.GetEpoch() == 0 {
			s.drafts = append(s.drafts, n.Name)
		}
	}
	return s
}

// headcount is the list of cores as it would be after a declaration.
type headcount struct {
	list    metadata.Cores
	present paxos.Set
	// Of the members, whole answer with whole logs. A learner is none.
	members, whole int
	// witnesses are all of those, and silent the cores that neither answer nor are given up.
	witnesses, silent []string
}

func (s survivors) count(givenUp []string) (h headcount) {
	cores := s.list.GetCores()
	for i, core := range cores[:min(len(cores), record.MaxCores)] {
		name, role := core.GetName(), metadata.Role(core.GetRole())
		h.list.Seats[i].Role = role
		n, runs := s.running[name]
		if runs {
			h.present |= paxos.Only(record.Core(i))
		} else if !s.lost[name] && !slices.Contains(givenUp, name) {
			h.silent = append(h.silent, name)
		}
		if role == metadata.Voter {
			h.witnesses = append(h.witnesses, name)
		}
		if role == metadata.Learner {
			continue
		}
		h.members++
		if n.Detail.GetAgreement().GetWhole() {
			h.whole++
		}
	}
	return h
}

// checkCommitsResume applies the rule of recovery, and then that of a quorum.
func (h headcount) checkCommitsResume() error {
	switch majority := quorum.Majority(h.members); {
	case h.whole < majority:
		return fmt.Errorf("only %d cores that answer and may vote have whole logs, and %d must; start more, or restore a backup", h.whole, majority)
	case len(h.silent) > 0:
		return fmt.Errorf("the cores would still wait for %s; start each, or name it too", strings.Join(h.silent, ", "))
	case !paxos.Quorum(&h.list, h.present):
		return fmt.Errorf("every commit needs one of the witnesses %s, and none answers; start one, or a spare for one with 'tidewater cores replace'",
			strings.Join(h.witnesses, ", "))
	default:
		return nil
	}
}

func (p lossPlan) risk() string {
	return fmt.Sprintf("this revokes the machine of %s for good, and gives up its disk. Acknowledged commands can be lost if more than %d "+
		"of the other disks are old copies, as after the rollback of a volume. If the machine can still start, start it instead",
		strings.Join(p.undeclared, ", "), p.mayBeOld)
}
