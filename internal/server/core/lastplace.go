package core

// A founder's address is the one at its place in the configuration, but only until the list of cores first changes.
// One that was down then cannot know. So it keeps the addresses with which it last ran, its own at its place.

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"tidewater.example/tidewater/internal/base/vfs"
	"tidewater.example/tidewater/internal/storage/store"
)

func (c *Core) disk() vfs.FS { return cmp.Or[vfs.FS](c.config.FS, vfs.OS{}) }

// goesByPlace reports whether only its place in the configuration has given the core an address.
func (c *Core) goesByPlace(own string) bool {
	return c.configuredAsFounder() && !c.seats.Load().Listed && own == c.config.Cores[c.self]
}

func (c *Core) lastPlaces() []string {
	return store.ReadFounders(c.disk(), c.config.DataDir, len(c.config.Cores))
}

// founderAddress returns the last one, as long as a core that could tell of another is still configured.
func (c *Core) founderAddress() string {
	last := c.lastPlaces()
	if slices.ContainsFunc(last, func(address string) bool { return slices.Contains(c.config.Cores, address) }) {
		return last[c.self]
	}
	return c.config.Cores[c.self]
}

func (c *Core) keepPlaces(own string) error {
	places := slices.Clone(c.config.Cores)
	places[c.self] = own
	if slices.Equal(places, c.lastPlaces()) {
		return nil
	}
	file, err := c.disk().Create(filepath.Join(c.config.DataDir, store.FoundersFile))
	if err != nil {
		return err
	}
	err = file.WriteAt(0, []byte(strings.Join(places, "\n")+"\n"))
	return errors.Join(err, file.Sync(), file.Close())
}
