package admin

import (
	"errors"
	"testing"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/network/identity"
)

func TestAddGivesACoreTheSeatThatARestoreHasBroughtBack(t *testing.T) {
	for name, listed := range map[string]*v1.Seat{
		"the first founder":  {Name: "a"},
		"a founder":          {Name: "b", Place: 1, Address: "host:1"},
		"one that was added": {Name: "d", Place: 4, Ticket: 5, Address: "host:1"},
	} {
		t.Run(name, func(t *testing.T) {
			folder, err := CreateFolder(t.TempDir(), "test", []string{"a", "b", "c"})
			check(t, err)
			request := identity.Request{Name: listed.GetName(), Role: identity.Core, Seat: identity.Seat{Place: 3, Ticket: 9}}
			check(t, folder.Issue(request, []string{request.Name}, true))
			changer := &Changer{list: &v1.ListCoresResponse{Seats: []*v1.Seat{listed}}}
			check(t, changer.Add(t.Context(), folder, identity.Request{Name: request.Name}, "host:1"))
			credentials, err := identity.Load(folder.CredentialsFile(request.Name))
			check(t, err)
			if self := credentials.Self(); uint32(self.Core) != listed.GetPlace() || self.Ticket != listed.GetTicket() {
				t.Errorf("it has place %d and ticket %d", self.Core, self.Ticket)
			}
			err = changer.Add(t.Context(), folder, identity.Request{Name: request.Name}, "host:2")
			if _, refused := errors.AsType[*RefusedError](err); !refused {
				t.Errorf("adding it elsewhere gave %v", err)
			}
		})
	}
}

func TestTheListOfAnUndoneHistoryRanksLow(t *testing.T) {
	rising := []*v1.ListCoresResponse{
		{OutOfTouch: true, Epoch: 1, Generation: 9},
		{OutOfTouch: true, Epoch: 2},
		{OutOfTouch: true, Epoch: 3, Generation: 9},
		{OutOfTouch: true, Founding: true},
		{Epoch: 1, Generation: 9},
		{Epoch: 2},
		{Epoch: 2, Generation: 1},
	}
	for i, later := range rising[1:] {
		if compareLists(rising[i], later) >= 0 {
			t.Errorf("{%v} does not rank below {%v}", rising[i], later)
		}
	}
}

func TestTwoHealthyCoresAreNoProblem(t *testing.T) {
	r := Report{Cores: 2, Voting: 2, Leader: "core-1"}
	if r.diagnoseQuorum(); len(r.Problems) > 0 || len(r.Warnings) != 1 {
		t.Errorf("the problems are %q, and the warnings %q", r.Problems, r.Warnings)
	}
}
