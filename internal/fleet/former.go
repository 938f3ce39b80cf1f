package fleet

// Format 2 kept the roster in a file on each core. A core proposes what its file holds, and then removes it.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/bounded"
	"tidewater.example/tidewater/internal/facts"
)

const (
	// FormerRosterFile is that file's name in a core's data folder.
	FormerRosterFile = "roster.json"
	maxRosterBytes   = 256 << 20
)

// inherit reads the file. A core can do without: the others have copies, and receivers report.
func (v *View) inherit() {
	path := filepath.Join(v.config.DataDir, FormerRosterFile)
	var stored v1.FleetResponse
	text, err := bounded.ReadFile(path, maxRosterBytes)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, &stored)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			v.node.Logger().Warn("cannot read the roster of an earlier release; delete the file, and check status --fleet for missing receivers", "file", path, "error", err)
		}
		return
	}
	v.inherited, v.formerFile = generations{}, path
	for _, e := range stored.GetRoster() {
		if validEntry(e.GetReceiver(), e.GetSubscription()) {
			v.inherited[keyOf(e.GetReceiver(), e.GetSubscription())] = facts.Generation(e.GetGeneration())
		}
	}
}

// dropFormerFile is for when the roster has all that the file held.
func (v *View) dropFormerFile() {
	if v.formerFile != "" {
		_ = os.Remove(v.formerFile) // if it stays, the next start finds nothing new in it
		v.formerFile = ""
	}
}
