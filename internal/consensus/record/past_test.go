package record_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/rigs/knownbug"
	"tidewater.example/tidewater/internal/stream"
)

var (
	day1      = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	formatted = record.Bootstrap{Stage: record.Drafted, Epoch: stream.Epoch{FirstIndex: 1}}
)

// restoreOf returns a draft as a restore makes it of a history's first block.
func restoreOf(c record.Bootstrap, format stream.Format) record.Bootstrap {
	lead := c.ClientLead() + format.RestoreClientGap()
	opener := stream.Header{Number: 2, FirstIndex: 5, Format: format, Restores: c.Opener.Restores + 1, LastClient: stream.ClientID(c.Epoch.Number) + lead}
	return record.Bootstrap{Stage: record.Drafted, Epoch: c.Epoch.Restored(5), Opener: opener}
}

// offersOf returns those of three cores with equal drafts.
func offersOf(draft record.Bootstrap, now time.Time) (offers []record.Offer) {
	list := [record.MaxCores]record.Hint{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"}}
	for place, seat := range list[:3] {
		o := record.Offer{
			Name: seat.Name, Place: record.Core(place), Bootstrap: draft, Founder: 1 + uint64(place),
			Cores: list, Voters: 0b111, Draw: stream.DrawEpoch(now, 0), Address: seat.Address, At: seat.Address,
		}
		o.Bootstrap.Founders[place] = o.Founder
		offers = append(offers, o)
	}
	return offers
}

func next(t *testing.T, past record.Past, offers []record.Offer) record.Bootstrap {
	t.Helper()
	c, err := past.Next(offers, 0)
	if err != nil {
		t.Fatal(err)
	}
	r := codec.NewReader(c.Append(nil))
	if read := record.ReadBootstrap(r); read != c || r.Close() != nil {
		t.Fatalf("%+v is read as %+v", c, read)
	}
	return c
}

func TestABootstrapNeedsEveryCoreEmptyOrDraftedAndMostDrafted(t *testing.T) {
	other := next(t, nil, offersOf(formatted, day1))
	other.Stage = record.Founded
	for mix := range 5 * 5 * 5 {
		kinds := string([]byte{"debfu"[mix%5], "debfu"[mix/5%5], "debfu"[mix/25]})
		var offers []record.Offer
		for place, o := range offersOf(formatted, day1) {
			switch kinds[place] {
			case 'e':
				o.Bootstrap, o.Founder = record.Bootstrap{}, 0
			case 'b':
				o.Bootstrap = restoreOf(other, stream.Latest)
			case 'f':
				o.Bootstrap, o.Founder = other, 0
			case 'u':
				continue
			}
			offers = append(offers, o)
		}
		fromNothing, fromBackup := strings.Count(kinds, "d"), strings.Count(kinds, "b")
		want := !strings.ContainsAny(kinds, "fu") && min(fromNothing, fromBackup) == 0 && fromNothing+fromBackup >= 2
		if _, err := (record.Past{}).Next(offers, 0); (err == nil) != want {
			t.Errorf("of drafted, empty, from a backup, founded and unreachable, %q gives the error %v", kinds, err)
		}
	}
}

func TestABootstrapThatCanStillBeFoundedIsNotReplaced(t *testing.T) {
	offers := offersOf(formatted, day1)
	first := next(t, nil, offers)
	past := record.Past{}.With(first)
	offers[0].Bootstrap = first
	offers[1].Bootstrap, offers[1].Founder = record.Bootstrap{}, 0
	if again := next(t, past, offers); again != first {
		t.Errorf("beside a pledge and a draft that it names, the bootstrap record is %+v", again)
	}
	offers[2].Founder, offers[2].Bootstrap.Founders[2] = 9, 9
	if again := next(t, past, offers); !offers[0].Bootstrap.Takes(again, 0) || !past.With(again).Replaces(first.Epoch) {
		t.Errorf("beside a pledge that no majority can share, the bootstrap record is %+v", again)
	}
}

func TestOnlyARestoreSaysWhereCoresHaveMoved(t *testing.T) {
	first := next(t, nil, offersOf(formatted, day1))
	for draft, want := range map[record.Bootstrap][]string{formatted: nil, restoreOf(first, stream.Latest): {"a:1", "new:1", "c:1"}} {
		offers := offersOf(draft, day1)
		former := offers[1]
		former.Bootstrap, former.Founder = first, 0
		former.Bootstrap.Stage = record.Founded
		offers[1].At, offers[1].Address = "proxy:1", "new:1"
		if got := next(t, nil, append(offers, former)).Manifest.Addresses(); !slices.Equal(got, want) {
			t.Errorf("the addresses are %v, want %v", got, want)
		}
	}
}

func TestOneWrongClockSetsNoEpoch(t *testing.T) {
	for _, years := range []int{-1, 50} {
		offers := offersOf(formatted, day1)
		offers[0].Draw = stream.DrawEpoch(day1.AddDate(years, 0, 0), 0)
		if got := next(t, nil, offers).Epoch.Number; got != offers[1].Draw {
			t.Errorf("with a clock that is %d years off, the epoch is %d", years, got)
		}
	}
}

// Each history is a format, or a restore of any earlier one. In format 7 the authority's record may be lost at any time.
func TestEveryHistoryPassesTheNumbersOfAllEarlierOnes(t *testing.T) {
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), day1
		format := []stream.Format{stream.Format6, stream.Format7}[seed%2]
		var past, all record.Past
		var lastClient stream.ClientID
		var restores uint64
		for range 20 {
			draft := formatted
			if len(all) > 0 && random.IntN(4) > 0 {
				draft = restoreOf(all[random.IntN(len(all))], format)
			}
			if format == stream.Format7 && random.IntN(3) == 0 {
				past = nil
			}
			c := next(t, past, offersOf(draft, now))
			if all.Replaces(c.Epoch) || stream.ClientID(c.Epoch.Number)+c.ClientLead() <= lastClient || c.IsRestore() && c.Opener.Restores <= restores {
				t.Fatalf("seed %d: after the id %d and Restores %d comes %+v", seed, lastClient, restores, c)
			}
			now = now.Add(time.Second)
			lastClient, restores = stream.ClientID(stream.DrawEpoch(now, 0))+c.ClientLead(), max(restores, c.Opener.Restores)
			now = now.Add(time.Millisecond)
			past, all = record.ReadPast(codec.NewReader(past.With(c).Append(nil))), all.With(c)
		}
	}
}

func TestClientIDsRiseAfterARestoreOfFormat6ThatTheAuthorityHasForgotten(t *testing.T) {
	restored := next(t, nil, offersOf(restoreOf(ofLastRelease, stream.Format6), day1.Add(time.Minute)))
	later := next(t, nil, offersOf(formatted, day1.Add(2*time.Minute)))
	if id := stream.ClientID(later.Epoch.Number) + later.ClientLead(); id <= restored.Opener.LastClient {
		t.Errorf("ids go on from %d, and have been at %d", id, restored.Opener.LastClient)
	}
}

// ofLastRelease is a history that v0.5.0 has begun from an empty log. This release begins none that serves in format 6.
var ofLastRelease = record.Bootstrap{Stage: record.Founded, Epoch: stream.Epoch{Number: stream.DrawEpoch(day1, 0), FirstIndex: 1}}

// idsOverlap lets histories take turns for a span in all, and returns an error if two have had the same ids.
// Each turn is a format, a restore, old disks that are put back, or a finalize, and serves in the least format or a later one.
// The authority often forgets all.
func idsOverlap(t *testing.T, seed uint64, span time.Duration, least stream.Format) error {
	type history struct {
		record.Bootstrap
		format stream.Format
	}
	const turns = 30
	random, now := rand.New(rand.NewPCG(seed, 0)), day1
	histories := []history{{ofLastRelease, stream.Format6}}
	var past record.Past
	var used [][2]stream.ClientID
	for range turns {
		h := histories[random.IntN(len(histories))]
		switch random.IntN(8) {
		case 0:
			h = history{next(t, past, offersOf(formatted, now)), stream.Format7}
		case 1:
			h.format = stream.Format7
		case 2, 3:
		default:
			h.Bootstrap = next(t, past, offersOf(restoreOf(h.Bootstrap, h.format), now))
		}
		histories, past = append(histories, h), past.With(h.Bootstrap)
		h.format = max(h.format, least)
		if random.IntN(2) == 0 {
			past = nil
		}
		first := h.ClientLeadIn(h.format) + stream.ClientID(stream.DrawEpoch(now, 0))
		now = now.Add(time.Duration(1+random.Int64N(int64(span/turns/time.Second))) * time.Second)
		end := h.ClientLeadIn(h.format) + stream.ClientID(stream.DrawEpoch(now, 0))
		for _, other := range used {
			if first < other[1] && other[0] < end || end >= 1<<53 {
				return fmt.Errorf("seed %d: the ids from %d to %d come after those from %d to %d", seed, first, end, other[0], other[1])
			}
		}
		used = append(used, [2]stream.ClientID{first, end})
	}
	return nil
}

func TestHistoriesThatKnowNothingOfEachOtherShareNoClientID(t *testing.T) {
	const day = 24 * time.Hour
	for seed := range uint64(200) {
		for _, span := range []time.Duration{time.Hour, 99 * day} {
			if err := idsOverlap(t, seed, span, stream.Format6); err != nil {
				t.Fatal(err)
			}
		}
		if err := idsOverlap(t, seed, 3000*day, stream.Format7); err != nil {
			t.Fatal(err)
		}
	}
}

// An archive's newest history is the parent of such a restore, although that ends in a block of an earlier one.
func TestARestoreToBeforeFinalizeLeavesTheLeadOfFormat7Alone(t *testing.T) {
	finalized := next(t, nil, offersOf(restoreOf(ofLastRelease, stream.Format7), day1))
	draft := restoreOf(finalized, stream.Format6)
	draft.Opener.LastClient += finalized.ClientLeadBackIn(stream.Format6) - finalized.ClientLead()
	for _, past := range []record.Past{nil, {finalized}} {
		back := next(t, past, offersOf(draft, day1.Add(time.Hour)))
		lead, days := back.ClientLeadIn(stream.Format6), stream.DrawEpoch(day1.AddDate(0, 0, 99), 0)-stream.DrawEpoch(day1, 0)
		if lead < stream.ClientID(days) || lead+stream.ClientID(days) > finalized.ClientLead() {
			t.Errorf("the lead %d is near 0 or %d", lead, finalized.ClientLead())
		}
		if again := back.ClientLeadIn(stream.Format7); again != finalized.ClientLead() {
			t.Errorf("format 7 has the leads %d and %d", finalized.ClientLead(), again)
		}
	}
}

func TestDisksFromBeforeARestoreNeverReachItsClientIDsInFormat6(t *testing.T) {
	restored := next(t, nil, offersOf(restoreOf(ofLastRelease, stream.Format6), day1))
	later := stream.ClientID(stream.DrawEpoch(day1.AddDate(1, 0, 0), 0))
	if id := later + ofLastRelease.ClientLeadIn(stream.Format7); id < later+restored.ClientLead() {
		t.Errorf("after finalize they hand out %d", id)
	}
	var failure error
	if id := later + ofLastRelease.ClientLeadIn(stream.Format6); id > restored.Opener.LastClient {
		failure = fmt.Errorf("within a year the ids pass %d", restored.Opener.LastClient)
	}
	knownbug.Always(t, "Client ids can come again after a restore in format 6", "within a year the ids pass *", failure)
}

func TestAnOfferIsReadAsItWasWritten(t *testing.T) {
	want := offersOf(restoreOf(next(t, nil, offersOf(formatted, day1)), stream.Latest), day1)[2]
	want.Generation, want.Latest, want.LeastClient, want.At = 4, record.HistoryID{Rank: 5, Epoch: 6}, 7, ""
	want.Damaged = true
	r := codec.NewReader(want.Append(nil))
	if got := record.ReadOffer(r); got != want || r.Close() != nil {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
