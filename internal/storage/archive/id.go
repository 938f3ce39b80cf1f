package archive

// A cluster knows an archive by its id, so an id must stand for one place. A writer marks that place, and one that
// finds the id elsewhere gives it a successor. Once that is registered, the log ignores reports from the old place.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/assert"
)

const placesFolder = "places"

// ErrMoved is a Registry's answer for an archive that needs a new id, since its own stands for another place.
var ErrMoved = errors.New("the archive has been moved or copied")

var errOtherID = errors.New("now holds another archive, or another copy of this one; is it mounted, or was it put back?")

// An id is random up to originLength. After a move, there follow the count of moves (4) and a hash of the place (6).
const originLength = 26

// Origin returns what an archive's id has in common with those of its copies.
func Origin(id string) string { return id[:min(len(id), originLength)] }

func movesOf(id string) uint32 {
	rest, err := base32.StdEncoding.DecodeString(id[len(Origin(id)):])
	if err != nil || len(rest) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(rest)
}

// Succeeds reports whether an id is that of the same archive as another, after more moves.
func Succeeds(id, earlier string) bool {
	return Origin(id) == Origin(earlier) && movesOf(id) > movesOf(earlier)
}

func successorOf(id, place string) string {
	hash := sha256.Sum256([]byte(place))
	rest := append(binary.BigEndian.AppendUint32(nil, movesOf(id)+1), hash[:6]...)
	return Origin(id) + base32.StdEncoding.EncodeToString(rest)
}

// ID returns that by which a cluster knows the archive.
func (a *Archive) ID(ctx context.Context) (string, error) { return readID(ctx, a.store) }

const idPrefix = "tidewater archive "

var idFormat = regexp.MustCompile(`^` + idPrefix + `([A-Z2-7]{26,64})\s*$`)

func readID(ctx context.Context, s Store) (string, error) {
	content, err := get(ctx, s, idName, nil)
	if err != nil {
		return "", err
	}
	match := idFormat.FindSubmatch(content)
	if match == nil {
		return "", &DamageError{idName, errors.New("it holds no archive's id. If this is an archive, delete that object " +
			"and register it anew")}
	}
	return string(match[1]), nil
}

// checkID fails unless the store still holds the archive that the writer began with.
func (w *Writer) checkID(ctx context.Context) error {
	id, err := readID(ctx, w.Store)
	if err == nil && id != w.id {
		return fmt.Errorf("%s %w", w.Store, errOtherID)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s no longer holds the archive that was there; is it mounted?", w.Store)
	}
	return err
}

// identify learns the archive's id, makes the archive if there is none, and tells the Registry.
func (w *Writer) identify(ctx context.Context) error {
	id, err := readID(ctx, w.Store)
	if w.id != "" {
		if err == nil && Succeeds(id, w.id) { // Another writer may know this place by another name.
			if place, err := w.placeOf(ctx, id); err == nil && place.Marking != MarkedElsewhere {
				w.id = id
			}
		}
		return w.checkID(ctx)
	}
	if errors.Is(err, fs.ErrNotExist) {
		id, err = w.create(ctx)
	}
	if isA[*DamageError](err) {
		return &RefusedError{err}
	}
	if err == nil && w.Registry != nil {
		id, err = w.admit(ctx, id)
	}
	if err == nil {
		w.id = id
	}
	return err
}

// Marking says where the marks in a store place an id.
type Marking uint8

// Writers of v0.4.0 leave an archive Unmarked. One that is MarkedByOthers seems to be in its place, but has never had a
// writer with this host or these credentials.
const (
	Unmarked Marking = iota
	MarkedHere
	MarkedElsewhere
	MarkedByOthers
)

// place is how a store stands to an id.
type place struct {
	Marking
	// mark is the name of the object that ties the two.
	mark string
	// missing has the marks that it takes to be MarkedHere, in the order to store them.
	missing []string
}

func (w *Writer) placeOf(ctx context.Context, id string) (place, error) {
	stamp, err := w.Store.Stamp(ctx, idName)
	if err != nil {
		return place{}, err
	}
	p := place{mark: fmt.Sprintf("%s/%s_%x", placesFolder, id, sha256.Sum256([]byte(stamp)))}
	marks, err := listAll(ctx, w.Store, placesFolder, func(name string) (string, bool) {
		return placesFolder + "/" + name, strings.HasPrefix(name, id+"_")
	})
	if err == nil {
		p.missing, err = w.missingMarks(ctx, id)
	}
	switch {
	case !slices.Contains(marks, p.mark):
		if p.missing = append(p.missing, p.mark); len(marks) > 0 {
			p.Marking = MarkedElsewhere
		}
	case len(p.missing) > 0:
		p.Marking = MarkedByOthers
	default:
		p.Marking = MarkedHere
	}
	return p, err
}

// admit returns the id under which the Registry has taken the archive.
func (w *Writer) admit(ctx context.Context, id string) (string, error) {
	place, err := w.placeOf(ctx, id)
	if err != nil {
		return "", err
	}
	if place.Marking == MarkedHere || place.Marking == MarkedByOthers { // A clone must not pass for a move.
		if err := w.refuseIfOutdated(ctx, id); err != nil {
			return "", err
		}
	}
	switch claimed, err := w.Registry.Admit(ctx, id, place.Marking); {
	case err == nil:
		w.claimed.Store(claimed)
		w.unmarked = place.missing
		_ = w.markPlace(ctx) // A full store must first be freed. No report comes before the mark.
		return id, nil
	case !errors.Is(err, ErrMoved):
		return "", err
	}
	next := successorOf(id, w.Store.String()+place.mark)
	assert.That(next != id, "an id stands for one place")
	w.logger().Info("the archive was moved or copied, so it gets an id of its own", "archive", w.Store.String())
	if err := put(ctx, w.Store, idName, idObject(next)); err != nil {
		return "", err
	}
	return w.admit(ctx, next)
}

func (w *Writer) markPlace(ctx context.Context) error {
	for ; len(w.unmarked) > 0; w.unmarked = w.unmarked[1:] {
		if err := put(ctx, w.Store, w.unmarked[0], nil); err != nil {
			return err
		}
	}
	return nil
}

func idObject(id string) []byte { return []byte(idPrefix + id + "\n") }

func (w *Writer) create(ctx context.Context) (id string, _ error) {
	names, err := listAll(ctx, w.Store, "", func(name string) (string, bool) {
		return name, name != "lost+found" && !strings.HasPrefix(name, ".")
	})
	for _, name := range names {
		_, isEpoch := parseEpoch(strings.TrimSuffix(name, receiptSuffix))
		own := []string{idName, revocationsFolder, sightingsFolder, placesFolder, writersFolder, undoneFolder, spansFolder, tokensFolder, outdatedFolder}
		if !isEpoch && !slices.Contains(own, name) {
			return "", refuse("%s is no archive, and is not empty: it has %.80q; give a new folder or prefix", w.Store, name)
		}
	}
	if err == nil && w.Registry != nil {
		_, err = w.Registry.Admit(ctx, "", Unmarked)
	}
	if err == nil && w.Registry != nil {
		err = markIfEmpty(ctx, w.Store, names)
	}
	if err == nil {
		err = w.Store.Create(ctx, idName, idObject(rand.Text()))
	}
	if err != nil {
		return "", err
	}
	return readID(ctx, w.Store)
}
