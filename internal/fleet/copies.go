package fleet

// The other cores' copies of the last hour stand in for a core that is down or has lost
// its disk. The one in its data folder is for when all cores stop together.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/base/wake"
	"tidewater.example/tidewater/internal/network/identity"
)

const (
	// HourFile is the name of the record in a core's data folder.
	HourFile     = "last-hour.json"
	maxHourBytes = 64 << 20
	// entriesPerFrame fit maxFrameBytes, with names of any length.
	entriesPerFrame = 256
	// quietSaveEvery is how often the file is written while nobody is late.
	quietSaveEvery = 10 * time.Minute
)

// giveHour answers each frame of another core with the next part of the record, and after that with the news.
func (v *View) giveHour(l line) {
	var parts []*v1.Hour
	var version uint64
	for l.receive(&v1.Hour{}) == nil {
		if len(parts) == 0 {
			news, latest := v.hour.since(version)
			news.Starts = v.hour.startsSince(version)
			parts, version = split(news), latest
		}
		l.post(parts[0])
		parts = parts[1:]
	}
}

// split returns a part for each frame. An empty one ends them.
func split(h *v1.Hour) (parts []*v1.Hour) {
	for spells := range slices.Chunk(h.GetSpells(), entriesPerFrame) {
		parts = append(parts, &v1.Hour{Spells: spells})
	}
	for samples := range slices.Chunk(h.GetSamples(), entriesPerFrame) {
		parts = append(parts, &v1.Hour{Samples: samples})
	}
	for starts := range slices.Chunk(h.GetStarts(), entriesPerFrame) {
		parts = append(parts, &v1.Hour{Starts: starts})
	}
	return append(parts, &v1.Hour{})
}

// copyHours follows the record of each core that this one is in touch with, until ctx ends.
func (v *View) copyHours(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	following := map[string]context.CancelFunc{} // by address
	for wake.After(ctx, pollEvery) == nil {
		addresses := v.contactAddresses()
		maps.DeleteFunc(following, func(address string, stop context.CancelFunc) bool {
			gone := !slices.Contains(addresses, address)
			if gone {
				stop()
			}
			return gone
		})
		for _, address := range addresses {
			if following[address] == nil {
				life, stop := context.WithCancel(ctx)
				following[address] = stop
				tasks.Go(func() {
					for life.Err() == nil {
						v.copyHourAt(life, address)
						_ = wake.After(life, pollEvery) // the loop looks at life
					}
				})
			}
		}
	}
}

func (v *View) contactAddresses() (addresses []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range v.contacts {
		if !c.lost {
			addresses = append(addresses, c.address)
		}
	}
	return addresses
}

// copyHourAt copies for as long as one connection lasts. Status tells of a core that cannot be reached.
func (v *View) copyHourAt(ctx context.Context, address string) {
	l, err := dial(ctx, v.node, address)
	if err != nil {
		return
	}
	defer l.close()
	defer context.AfterFunc(ctx, l.Close)()
	for ctx.Err() == nil && l.Peer().Role == identity.Core {
		l.post(&v1.Hour{})
		part := new(v1.Hour)
		if l.receive(part) != nil {
			return
		}
		v.hearing.confirm()
		v.hour.copy(part)
		v.takeStarts(part.GetStarts())
		if len(part.GetSpells())+len(part.GetSamples())+len(part.GetStarts()) == 0 {
			_ = wake.After(ctx, copyEvery) // the loop looks at ctx
		}
	}
}

// loadHour reads the file. A core can do without.
func (v *View) loadHour() {
	path := filepath.Join(v.config.DataDir, HourFile)
	var stored v1.Hour
	text, err := bounded.ReadFile(path, maxHourBytes)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, &stored)
	}
	if err == nil {
		v.hour.copy(&stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		v.node.Logger().Warn("cannot read who was late in the last hour; the other cores have copies",
			"file", path, "error", err)
	}
}

// saveHour writes the file soon after each spell and seldom otherwise, until ctx ends.
func (v *View) saveHour(ctx context.Context) {
	path := filepath.Join(v.config.DataDir, HourFile)
	saved, savedAt, failing := uint64(0), time.Now(), false
	for ctx.Err() == nil {
		_ = wake.After(ctx, SampleEvery) // at the end, it saves once more
		added := v.hour.countSpellsAdded()
		if added == saved && time.Since(savedAt) < quietSaveEvery {
			continue
		}
		text, err := protojson.Marshal(v.hour.all())
		if err == nil {
			err = vfs.WriteFile(path, text)
		}
		if err == nil {
			saved, savedAt = added, time.Now()
		} else if !failing {
			v.node.Logger().Warn("cannot save who was late in the last hour", "file", path, "error", err)
		}
		failing = err != nil
	}
}
