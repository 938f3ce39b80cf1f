package metadata

import (
	"maps"
	"math"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/stream"
)

// Archive is one that an operator has registered. No trim takes what it lacks.
type Archive struct {
	ID       string `json:"id"`
	Location string `json:"location"`
	// Since is the block that registered it.
	Since uint64 `json:"since"`
	// It has the commands before NextIndex, and the blocks up to Time. Both are 0 until it first reports.
	NextIndex uint64      `json:"nextIndex,omitempty"`
	Time      stream.Time `json:"time,omitempty"`
	Problem   string      `json:"problem,omitempty"`
	// ReadsFormat is the latest that its writer reads.
	ReadsFormat stream.Format `json:"readsFormat,omitempty"`
	// Token tells the archive from its outdated copies, from format 7 on.
	Token string `json:"token,omitempty"`
	// Restores is that of the last block in which the log knew which copy is the archive, from format 7 on.
	Restores uint64 `json:"restores,omitempty"`
	// Look is for format 6.
	Look Look `json:"look,omitzero"`
}

// Archives has the registered archives by name. From format 7 on there is at most one.
type Archives map[string]Archive

// Names returns their names, in order.
func (a Archives) Names() []string { return slices.Sorted(maps.Keys(a)) }

func (a Archives) nameOf(id string) (name string, found bool) {
	for name, archive := range a { // No two have one id.
		if archive.ID == id {
			return name, true
		}
	}
	return "", false
}

// Floor returns the first index that an archive needs, and its name. That is the last which it has,
// since a trim before the next would also take the empty blocks between the two.
func (a Archives) Floor() (floor uint64, holder string) {
	floor = math.MaxUint64
	for _, name := range a.Names() {
		if last := lastBefore(a[name].NextIndex); last < floor {
			floor, holder = last, name
		}
	}
	return floor, holder
}

func lastBefore(nextIndex uint64) uint64 { return max(nextIndex, 1) - 1 }

// ArchiveInDoubt refuses if no writer's word may delete anything at the end of a block. A restore takes the token back, so a
// clone that was outdated since the backup has it too. Only an operator knows which is which: see PassToken.Chosen.
func (s State) ArchiveInDoubt(block stream.Header) Verdict {
	for name, archive := range s.Archives { // There is at most one.
		if s.recordsWishes() && archive.Restores != block.Restores {
			return refuse(Overtaken, "since a restore, the cores cannot tell the archive %s from an outdated clone, "+
				"and delete nothing; make sure that its latest copy is mounted, and run 'tidewater archive' on that once "+
				"with --register %[1]s --replace", name)
		}
	}
	return Verdict{}
}

// RefuseAnother is the verdict on a registration beside these, of which there must be one.
func (a Archives) RefuseAnother() Verdict {
	name := a.Names()[0]
	return refuse(tooManyArchives, "the archive %s is registered, at %s, and a cluster registers only one. Leave out --register "+
		"to write a further copy, or give --register %[1]s --replace to take its place", name, a[name].Location)
}

// CheckOnlyOne refuses format 7 to a cluster with several archives.
func CheckOnlyOne(names []string) Verdict {
	if len(names) < 2 {
		return Verdict{}
	}
	return refuse(tooManyArchives, "format 7 has one registered archive, and there are %s; run 'tidewater archives release' "+
		"for all but one, and run their writers without --register", strings.Join(names, ", "))
}

// RegisterArchive registers an archive, or notes that it has moved.
type RegisterArchive struct {
	Name     string `json:"name"`
	ID       string `json:"id"`
	Location string `json:"location"`
	// Replaces is the id from which it takes the name, since format 6.
	Replaces string `json:"replaces,omitempty"`
}

// Kind implements Change.
func (RegisterArchive) Kind() string { return "register archive" }

func (r RegisterArchive) apply(s *State, block stream.Header) Verdict {
	archive, taken := s.Archives[r.Name]
	name, known := s.Archives.nameOf(r.ID)
	switch {
	case known && name != r.Name:
		return refuse(NameTaken, "this archive is already registered, as %s", name)
	case taken && !known && r.Replaces == archive.ID && block.Format >= stream.Format6:
		archive = Archive{ID: r.ID, Since: block.Number, Restores: archive.Restores} // A follower may register a move.
		s.forgetExpiry()
	case taken && !known:
		return refuse(NameTaken, "another archive is registered as %s, at %s; choose another name, "+
			"or run 'tidewater archives release %[1]s'", r.Name, archive.Location)
	case !known && len(s.Archives) > 0 && s.recordsWishes():
		return s.Archives.RefuseAnother()
	case !known && len(s.Archives) >= maxArchives:
		return refuse(tooManyArchives, "%d archives are registered, which is the most", maxArchives)
	case !known:
		archive = Archive{ID: r.ID, Since: block.Number}
		if s.recordsWishes() {
			archive.Restores = block.Restores
		}
	}
	if s.Archives == nil {
		s.Archives = Archives{}
	}
	archive.Location = r.Location
	s.Archives[r.Name] = archive
	return Verdict{}
}

// ReportArchive says how far an archive reaches. That falls if it has lost its end.
type ReportArchive struct {
	ID        string      `json:"id"`
	NextIndex uint64      `json:"nextIndex"`
	Time      stream.Time `json:"time,omitempty"`
	Problem   string      `json:"problem,omitempty"`
	// ReadsFormat is as in an Archive.
	ReadsFormat stream.Format `json:"readsFormat,omitempty"`
	// Branch is the one that the proposer was in when it found the archive's last block in its own log.
	Branch uint64 `json:"branch,omitempty"`
}

// Kind implements Change.
func (ReportArchive) Kind() string { return "report archive" }

func (r ReportArchive) apply(s *State, block stream.Header) Verdict {
	return s.changeArchive(r.ID, r.Branch, block, func(a *Archive) {
		if r.NextIndex <= a.Look.Expiring {
			a.Look.Expiring = 0
		}
		a.NextIndex, a.Time, a.Problem, a.ReadsFormat = r.NextIndex, r.Time, r.Problem, r.ReadsFormat
	})
}

// changeArchive takes word of an archive, if that is registered, from a proposer in a branch.
func (s *State) changeArchive(id string, branch uint64, block stream.Header, change func(*Archive)) Verdict {
	name, known := s.Archives.nameOf(id)
	if !known {
		return Verdict{}
	}
	if branch != block.Branch.Number {
		return refuse(Overtaken, "a blackout may have undone what the archive has")
	}
	archive := s.Archives[name]
	change(&archive)
	s.Archives[name] = archive
	return Verdict{}
}

// TokenPassed is the refusal of a PassToken that another has come before.
const TokenPassed Refusal = "token passed"

// PassToken exchanges an archive's token. Of several that start from one token, only the first is granted.
type PassToken struct {
	ID   string `json:"id"`
	From string `json:"from,omitempty"`
	To   string `json:"to"`
	// Chosen is an operator's word that the store which has To is the archive. It ends the doubt after a restore in the
	// very change that outdates all other copies. Until then the token stays, so that no copy outdates another.
	Chosen bool `json:"chosen,omitempty"`
}

// Kind implements Change.
func (PassToken) Kind() string { return "pass token" }

func (p PassToken) apply(s *State, block stream.Header) Verdict {
	name, known := s.Archives.nameOf(p.ID)
	archive := s.Archives[name]
	isRepeat := archive.Token == p.To
	if !s.recordsWishes() || !known || (archive.Token != p.From && !isRepeat) {
		return refuse(TokenPassed, "the archive has another token by now")
	}
	if isRepeat {
		return Verdict{}
	}
	if doubt := s.ArchiveInDoubt(block); doubt.Refusal != "" && !p.Chosen {
		return refuse(TokenPassed, "%s", doubt.Text)
	}
	archive.Token, archive.Restores = p.To, block.Restores
	s.Archives[name] = archive
	return Verdict{}
}

// ReleaseArchive ends a registration. Since says which, in case the change is ordered after a later one.
type ReleaseArchive struct {
	Name  string `json:"name"`
	Since uint64 `json:"since"`
}

// Kind implements Change.
func (ReleaseArchive) Kind() string { return "release archive" }

func (r ReleaseArchive) apply(s *State, _ stream.Header) Verdict {
	if archive, found := s.Archives[r.Name]; !found || archive.Since != r.Since {
		return refuse(NotFound, "no archive is registered as %s; see 'tidewater archives'", r.Name)
	}
	delete(s.Archives, r.Name)
	s.Wishes.Trim = Wish{} // Its operator meant to keep those commands in the archive.
	s.forgetExpiry()
	s.dropCopied()
	return Verdict{}
}
