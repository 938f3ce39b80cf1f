package fleet

// Format 2 kept the roster in a file on each core. A core proposes what its file holds, and then removes it.
// A restore by v0.5.0 that had the authority at hand left such a file too, with the receivers that the backup may lack.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/bounded"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/stream"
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
			v.node.Logger().Warn("cannot read the roster that a restore or an earlier release has left; delete the file, and check status --fleet for missing receivers", "file", path, "error", err)
		}
		return
	}
	v.formerFile, v.knowsIssued = path, true
	for _, e := range stored.GetRoster() {
		if validEntry(e.GetReceiver(), e.GetSubscription()) {
			v.inherited[keyOf(e.GetReceiver(), e.GetSubscription())] = metadata.Generation(e.GetGeneration())
		}
	}
}

// enrolInherited returns once the roster has all that the file held, and is known to.
func (v *View) enrolInherited(ctx context.Context) error {
	state, _ := v.config.Metadata()
	roster := state.Roster
	v.mu.Lock()
	names := maps.Clone(v.inherited)
	v.mu.Unlock()
	maps.DeleteFunc(names, func(key string, g metadata.Generation) bool { return !roster.IsNews(key, g) })
	ctx, cancel := context.WithTimeout(ctx, stream.DeliveryDeadline)
	defer cancel()
	err := v.enrol(ctx, names, nil)
	if err != nil || !v.knowsIssued || state.RosterVouched >= v.countRestores() {
		return err
	}
	return v.vouchIssued(ctx)
}

// dropFormerFile removes the file, if the metadata take all that it held.
func (v *View) dropFormerFile(ctx context.Context) {
	if v.formerFile == "" {
		return
	}
	_, err := v.readIndex(ctx) // A core that has yet to found its history does not count the restore.
	if err == nil {
		err = v.enrolInherited(ctx)
	}
	if err == nil {
		_ = os.Remove(v.formerFile) // if it stays, the next start finds nothing new in it
		v.formerFile = ""
	}
}
