package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Promise names what a record is checked for.
type Promise string

// The promises.
const (
	NeverLost      Promise = "a committed command is never lost or moved"
	OneOrder       Promise = "all readers deliver one order"
	NoGaps         Promise = "a reader neither skips nor repeats"
	AtMostOnce     Promise = "a command is delivered at most once"
	NotInvented    Promise = "only what was submitted is delivered"
	RefusedGone    Promise = "a refused command is never delivered"
	ClientOrder    Promise = "a client's commands keep their order"
	Fencing        Promise = "a later submit gets a higher index"
	SafeRetry      Promise = "a retry gets the same index, or a true reason why not"
	SizeLimit      Promise = "a command over 1 MiB is refused"
	NoMinority     Promise = "a minority commits nothing"
	HonestTrim     Promise = "only what an operator trimmed is gone"
	CatchUp        Promise = "a core that lost its disk catches up before it votes"
	Locks          Promise = "locks built on the order are linearizable"
	CurrentRead    Promise = "a read index misses no acknowledged command"
	TrueAwait      Promise = "await forgets no depot, and counts only those that have applied the index"
	Leases         Promise = "leases are linearizable, and end by the stream's time"
	OneHolder      Promise = "no two holders work under one lease at once"
	FreshToken     Promise = "tokens rise, and never come again"
	KeptEpoch      Promise = "only the commands of a blackout's last moment change their epoch"
	AgreedTime     Promise = "all see one time, which never goes back and follows no wrong clock"
	TrueSnapshot   Promise = "only a snapshot that was published in this history is loaded"
	KeptSnapshot   Promise = "an acknowledged snapshot lasts until there is a newer one"
	AllowedKeys    Promise = "credentials submit only under the keys that they allow"
	WholeSelection Promise = "a reader of some keys, or since a time, gets those commands and no others"
	WholeGroup     Promise = "a group has consecutive indexes or none, and each command tells its end"
	WholePage      Promise = "no page, batch, view or backup ends within a group"
	TrueWinner     Promise = "a condition wins only if its keys are unchanged in this history"
	TrueLoser      Promise = "a condition loses only for a true reason"
	LoserGone      Promise = "a rejected command is never delivered"
	TrueLatest     Promise = "Get and List give each key's latest command as of their position"
	Conditions     Promise = "groups, conditions and current Gets are linearizable"
	Recovers       Promise = "faults cost only time"
	Finishes       Promise = "the run finishes, so that all of it can be checked"
	Timely         Promise = "a connected receiver delivers within 2 s"
	WholeBackup    Promise = "a backup holds what its core had"
	PromptStatus   Promise = "status answers within 2 s"
)

// examples is how many breaches of one promise a Report spells out.
const examples = 5

// Breach tells how often a promise was broken, and the first cases.
type Breach struct {
	Count    int
	Examples []string
}

// Report is the result of Check.
type Report struct {
	Broken map[Promise]Breach

	Outcomes map[Outcome]int
	Faults   map[string]int
	// Commands is the length of the order, and Retries counts the commits
	// reported for a command that had been sent before.
	Commands, Retries, Deliveries, Trimmed, LockOps, Returns, Backups int
	// Reads counts read indexes, and Looks the reads of a lock after one. Yeses and Noes count the answers of await.
	Reads, Looks, Yeses, Noes int
	// Selected and Skipped count commands for readers of some keys, and Forbidden the refusals of a key.
	Selected, Skipped, Forbidden int
	// Won counts the conditions that held, Rejections the answers to others, and Gaps the numbers that readers saw losers skip.
	// UndoneLosers counts the rejections of a position that a restore had undone.
	Won, Gaps, UndoneLosers int
	Rejections              map[Reason]int
	// Gets counts Lookups, RegionOps what Porcupine has ordered, and PagedGroups the pages that ended just with a group.
	Gets, RegionOps, PagedGroups int
	// Unreleased counts the leases that were granted, and not seen to be released.
	LeaseOps, Unreleased int
	// Renamed is the most commands that one blackout was seen to give another epoch.
	Renamed int
	// Published and Loaded count snapshots.
	Published, Loaded int
	// TimeLag is the most by which a command's time was earlier than its submit.
	TimeLag time.Duration
	// AskedOfMinority counts the commands first sent where no majority was.
	AskedOfMinority int
	// AskedOfDeaf counts the attempts at cores that could not learn of their commit.
	AskedOfDeaf int
	// Neighbors is the most that a receiver was seen to have.
	Neighbors int
	// Forged counts frames, and Conflicting the refusals of other bytes under a used name.
	Forged, Conflicting int
	// Owed counts the deliveries that were due within DeliveryLimit.
	Owed    int
	Slowest time.Duration
	// ExcusedLate counts the deliveries that took longer while a fault excused them.
	ExcusedLate    int
	SlowestExcused time.Duration
	// Stall is the longest that the recorder was held up.
	Stall time.Duration
	// Late has, for each second in which late commands were committed, the longest wait at each receiver.
	Late map[Time]map[string]time.Duration
	// SlowestSurvey is the longest that `tidewater status` took.
	SlowestSurvey time.Duration
}

func (r *Report) breach(p Promise, format string, args ...any) {
	b := r.Broken[p]
	if b.Count++; b.Count <= examples {
		b.Examples = append(b.Examples, fmt.Sprintf(format, args...))
	}
	r.Broken[p] = b
}

func (r *Report) noteLate(committed Time, receiver string, wait time.Duration) {
	second := committed.Truncate(time.Second)
	if r.Late[second] == nil {
		r.Late[second] = map[string]time.Duration{}
	}
	r.Late[second][receiver] = max(r.Late[second][receiver], wait)
}

// String says what was checked, and what was broken.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "faults:  %v\n", r.Faults)
	fmt.Fprintf(&b, "submits: %v, %d answered retries, %d asked of a minority, %d of a deaf core\n", r.Outcomes, r.Retries, r.AskedOfMinority, r.AskedOfDeaf)
	fmt.Fprintf(&b, "order:   %d commands, %d deliveries, %d trimmed reads, %d lock calls, %d returns from a lost disk, %d backups, up to %d renamed\n",
		r.Commands, r.Deliveries, r.Trimmed, r.LockOps, r.Returns, r.Backups, r.Renamed)
	fmt.Fprintf(&b, "leases:  %d calls, %d left to expire; the stream's time lagged by up to %v\n", r.LeaseOps, r.Unreleased, r.TimeLag.Round(time.Millisecond))
	fmt.Fprintf(&b, "current: %d read indexes, %d reads of a lock; await said yes %d times, and no %d times\n",
		r.Reads, r.Looks, r.Yeses, r.Noes)
	fmt.Fprintf(&b, "keys:    %d commands selected, %d skipped, %d forbidden\n", r.Selected, r.Skipped, r.Forbidden)
	fmt.Fprintf(&b, "groups:  %d conditions won, rejections %v, %d numbers skipped; %d Gets, %d calls linearized, %d pages ended by a group\n",
		r.Won, r.Rejections, r.Gaps, r.Gets, r.RegionOps, r.PagedGroups)
	fmt.Fprintf(&b, "states:  %d snapshots published, %d loaded\n", r.Published, r.Loaded)
	fmt.Fprintf(&b, "lies:    %d forged frames, %d refusals of other bytes under a used name\n", r.Forged, r.Conflicting)
	fmt.Fprintf(&b, "timing:  %d deliveries owed, the slowest after %v; up to %d neighbors; status within %v; the recorder stalled for up to %v\n",
		r.Owed, r.Slowest.Round(time.Millisecond), r.Neighbors, r.SlowestSurvey.Round(time.Millisecond), r.Stall.Round(time.Millisecond))
	fmt.Fprintf(&b, "excused: %d late deliveries during or just after a fault, the slowest after %v\n", r.ExcusedLate, r.SlowestExcused.Round(time.Millisecond))
	for _, p := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "BROKEN %d times: %s\n", r.Broken[p].Count, p)
		for _, example := range r.Broken[p].Examples {
			fmt.Fprintf(&b, "    %s\n", example)
		}
	}
	for _, second := range slices.Sorted(maps.Keys(r.Late)) {
		waits := r.Late[second]
		worst := slices.MaxFunc(slices.Sorted(maps.Keys(waits)), func(a, b string) int { return cmp.Compare(waits[a], waits[b]) })
		fmt.Fprintf(&b, "late:    what was committed at %s, at %d receivers; %s took %v\n", clock(second), len(waits), worst, waits[worst].Round(time.Millisecond))
	}
	if len(r.Broken) == 0 {
		b.WriteString("every promise held\n")
	}
	return b.String()
}

// clock shows a Time as the nodes' logs do.
func clock(t Time) string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }
