package archive

// A clone of a volume has all marks of its original, so only what happens later can part the two. The log therefore names
// a token, which is an empty object. A writer whose store has that token stores a new one, and has the log exchange the two.
// Of two copies only one can win that exchange, and the other never gets the new token.
//
// The invariant: the cores take a writer's word only from the one line of copies that has had every token.
// A restore breaks that line, and only an operator mends it: see metadata.State.ArchiveInDoubt.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater.example/tidewater/internal/stream"
)

const (
	tokensFolder = "tokens"
	// passTokenEvery is how soon a clone of an archive that has a follower is out of date.
	passTokenEvery = 5 * stream.DeliveryDeadline
)

// ErrTokenPassed is a Registry's answer if the log names another token than the caller has seen.
var ErrTokenPassed = errors.New("another writer of the archive has just come first")

var errOutdated = errors.New("another copy of this archive has been written since this one, which is a clone or was put back. " +
	"The other may have commands that the cores have deleted, so go on with that. If it is gone, run once with --register and " +
	"--replace. To keep a clone, delete its object 'archive' and use another path")

var errTokenLost = errors.New("is now an earlier copy of the archive, or a clone, so the cores delete nothing. Mount the " +
	"latest copy again. If that is gone, run once with --register and --replace")

// errInDoubt is no failure: the writer goes on copying, and releases nothing.
var errInDoubt = errors.New("no operator has said since the restore which store is the archive")

// token is the name of such an object: an epoch as readers know it, a count, and random text with the token's reach.
// The first two rise from each token to the next.
type token string

const tokenNumbers = 2

// rank returns the part that has the numbers. It sorts as they do.
func (t token) rank() string { return string(t[:max(strings.LastIndex(string(t), "_"), 0)]) }

func (t token) object() string { return tokensFolder + "/" + string(t) }

func parseToken(name string) (token, bool) {
	_, ok := splitNumbers(token(name).rank(), tokenNumbers)
	return token(name), ok
}

// next returns a successor that no other writer draws. The store has an epoch's commands before the index reach.
func (t token) next(epoch, reach uint64) token {
	numbers, _ := splitNumbers(t.rank(), tokenNumbers) // They are 0 if there has been no token.
	if numbers[0] > epoch {
		epoch, reach = numbers[0], 0
	}
	return token(fmt.Sprintf("%s_%s-%d", joinNumbers(epoch, numbers[1]+1), rand.Text(), reach))
}

// reachIn returns the index before which an epoch's commands were stored before t was, and so are in each copy that has had t.
func (t token) reachIn(epoch uint64) uint64 {
	numbers, _ := splitNumbers(t.rank(), tokenNumbers)
	reach, err := strconv.ParseUint(string(t[strings.LastIndex(string(t), "-")+1:]), 10, 64)
	if err != nil || numbers[0] != epoch {
		return 0
	}
	return reach
}

// isHeldBy reports whether a store with some tokens has had t. One of a higher rank is stored only after t was
// found there, and is all that is left once a restore has taken the log back to t.
func (t token) isHeldBy(stored []token) bool {
	return t == "" || slices.ContainsFunc(stored, func(s token) bool { return s == t || s.rank() > t.rank() })
}

// tokenKeptError says that a store has had the log's token, and takes no new one.
type tokenKeptError struct {
	kept token
	error
}

func (e *tokenKeptError) Unwrap() error { return e.error }

// lastPass is a writer's latest exchange. It outlasts a session.
type lastPass struct {
	// While the log names token, no other copy has been written. So the writer goes on copying even if its store is put back.
	token token
	at    time.Time
}

// passToken makes all other copies of the archive outdated, unless this one is. It does nothing if the writer's last
// exchange is younger than maxAge, or if the archive is not registered.
func (s *session) passToken(ctx context.Context, maxAge time.Duration) error {
	if s.Registry == nil {
		return nil
	}
	s.passing <- struct{}{}
	defer func() { <-s.passing }()
	if time.Since(s.pass.at) < maxAge {
		return nil
	}
	const tries = 4 // Another writer at the same store may come first.
	var err error
	for range tries {
		err = s.tryToPassToken(ctx)
		if !errors.Is(err, ErrTokenPassed) {
			break
		}
	}
	if err == nil {
		s.pass.at = time.Now()
	}
	return err
}

func (s *session) tryToPassToken(ctx context.Context) error {
	standing, err := s.Registry.Standing(ctx, s.id)
	if err != nil {
		return err
	}
	if !standing.HasToken {
		return s.passOwnToken(ctx, standing)
	}
	if err := s.checkID(ctx); err != nil {
		return err
	}
	if standing.Token == "" {
		if err := s.checkOwnToken(ctx, standing); err != nil {
			return err
		}
	}
	s.own.Store(nil)
	stored, err := s.checkToken(ctx, s.id, standing)
	if err != nil {
		return err
	}
	// The token of a history that has replaced this one must stay. If that was listed, its epoch is there by now.
	a, err := openOrEmpty(ctx, s.store)
	if err != nil {
		return err
	}
	if a.goesBeyond(s.epochFolder) {
		return errOtherHistory
	}
	if standing.Doubt != "" && !standing.Replace { // Only a store that may be the archive is told how to become it.
		s.toldOfDoubt.Do(func() { s.logger().Warn(standing.Doubt) })
		return errInDoubt
	}
	last := token(standing.Token)
	if last == "" || standing.Doubt != "" { // After a move, a new registration or a restore, clones may have later ones than the log.
		last = slices.Max(append(stored, last))
	}
	reach := s.reach().NextIndex()
	if s.lacking.Load() {
		reach = 0
	}
	next := last.next(max(s.Epoch, s.head.Last.Branch.Number), reach)
	if err := put(ctx, s.store, next.object(), nil); err != nil {
		return &tokenKeptError{token(standing.Token), err}
	}
	if err := s.Registry.PassToken(ctx, s.id, standing.Token, string(next)); err != nil {
		return err
	}
	s.pass.token = next
	s.deleteTokens(ctx, stored)
	return nil
}

func (s *session) deleteTokens(ctx context.Context, tokens []token) {
	for _, old := range tokens {
		if s.store.Delete(ctx, old.object()) != nil {
			return // Those that stay do no harm, and the next exchange tries again.
		}
	}
}

// refuseIfOutdated is for a writer that has yet to store anything.
func (w *Writer) refuseIfOutdated(ctx context.Context, id string) error {
	standing, err := w.Registry.Standing(ctx, id)
	switch {
	case err != nil:
		return err
	case standing.Token == "":
		return w.checkAgainstReport(ctx, standing)
	}
	_, err = w.checkToken(ctx, id, standing)
	return err
}

// checkToken refuses an outdated copy, and returns the tokens in any other.
func (w *Writer) checkToken(ctx context.Context, id string, standing Standing) ([]token, error) {
	stored, err := listAll(ctx, w.Store, tokensFolder, parseToken)
	named := token(standing.Token)
	replaces := standing.Replace && w.pass.token == ""
	if err != nil || replaces || named.isHeldBy(stored) {
		return stored, err
	}
	if named == w.pass.token {
		return nil, fmt.Errorf("%s %w", w.Store, errTokenLost)
	}
	// An exchange for itself shows that no core was behind, and that no writer has passed the token during the listing.
	if err := w.Registry.PassToken(ctx, id, standing.Token, standing.Token); err != nil {
		return nil, err
	}
	return nil, &RefusedError{fmt.Errorf("%s: %w", w.Store, errOutdated)}
}
