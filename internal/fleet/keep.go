package fleet

// The roster outlives any core: each keeps it in a file, and follows all the others'.

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/identity"
	"tidewater.example/tidewater/internal/node"
	"tidewater.example/tidewater/internal/vfs"
	"tidewater.example/tidewater/internal/wake"
)

const (
	// RosterFile is the roster's name in a core's data folder.
	RosterFile     = "roster.json"
	maxRosterBytes = 256 << 20
	// entriesInFrame fit in maxFrameBytes, with the longest names.
	entriesInFrame = 256
)

// news returns the entries that came after a count of changes, and the count now.
func (v *View) news(after uint64) ([]*v1.RosterEntry, uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.roster.since(after), v.roster.changes
}

// load reads the file. A core can do without: the others and the receivers fill the roster again.
func (v *View) load() {
	path := filepath.Join(v.config.DataDir, RosterFile)
	var stored v1.Poll
	text, err := bounded.ReadFile(path, maxRosterBytes)
	if err == nil {
		err = protojson.Unmarshal(text, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.node.Logger().Warn("cannot read the roster of receivers, and will learn it anew", "file", path, "error", err)
	}
	v.roster.merge(stored.GetRoster())
	v.saved = v.roster.changes
}

func (v *View) save() error {
	v.saving.Lock()
	defer v.saving.Unlock()
	if news, _ := v.news(v.saved); len(news) == 0 {
		return nil
	}
	all, changes := v.news(0)
	text, err := protojson.Marshal(&v1.Poll{Roster: all})
	if err == nil {
		err = vfs.WriteFile(filepath.Join(v.config.DataDir, RosterFile), text)
	}
	if err == nil {
		v.saved = changes
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.saveErr = err
	return err
}

// share sends another core the whole roster, and then what is new each time it asks.
func (v *View) share(l line) {
	for sent := uint64(0); l.receive(&v1.Poll{}) == nil; {
		var news []*v1.RosterEntry
		news, sent = v.news(sent)
		for entries := range slices.Chunk(news, entriesInFrame) {
			_ = l.send(&v1.Poll{Roster: entries}) // a failure ends the next receive
		}
		_ = l.send(&v1.Poll{})
	}
}

// follow merges another core's roster into this one's, until ctx ends.
func (v *View) follow(ctx context.Context, address string) {
	for ; ctx.Err() == nil; _ = wake.After(ctx, pollEvery) {
		dialing, cancel := context.WithTimeout(ctx, patience)
		conn, err := v.node.Dial(dialing, address, node.Fleet)
		if cancel(); err != nil {
			continue
		}
		l := newLine(conn)
		stop := context.AfterFunc(ctx, conn.Close)
		for conn.Peer().Role == identity.Core && v.fetchNews(l) == nil {
			_ = wake.After(ctx, pollEvery) // the end of ctx closes the line
		}
		stop()
		l.close()
	}
}

func (v *View) fetchNews(l line) error {
	if err := l.send(&v1.Poll{}); err != nil {
		return err
	}
	for {
		var news v1.Poll
		if err := l.receive(&news); err != nil || len(news.GetRoster()) == 0 {
			return err
		}
		v.mu.Lock()
		v.roster.merge(news.GetRoster())
		v.mu.Unlock()
	}
}
