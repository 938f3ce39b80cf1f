package archive

import (
	"context"
	"fmt"
)

// CheckTrimmed fails if the archive ends, or leaves a log's history, before that log begins. It goes by the two alone,
// since a move takes back what a writer has reported. Verify finds the holes before that end.
func (a *Archive) CheckTrimmed(ctx context.Context, head Head) error {
	end, err := a.endInCommon(ctx, head)
	if err == nil && end < head.Oldest.FirstIndex {
		err = fmt.Errorf("%s lacks the commands %d to %d, which the cores have deleted. If it is an earlier copy of the "+
			"archive, put the latest in its place", a.store, end, head.Oldest.FirstIndex-1)
	}
	return err
}

// endInCommon returns the index from which the archive has none of a log's commands, although it began before them.
func (a *Archive) endInCommon(ctx context.Context, head Head) (nextIndex uint64, _ error) {
	manifest, err := decodeManifest(head.Manifest)
	if err != nil {
		return 0, err
	}
	newest, err := a.History(ctx, 0)
	if err != nil {
		return 0, err
	}
	end := max(min(newest.Oldest.NextIndex, manifest.Bootstrap.Epoch.FirstIndex), 1)
	inherited, err := a.inheritedBy(ctx, &epoch{store: a.store, epochFolder: manifest.folder(), Manifest: manifest})
	if err != nil {
		return 0, err
	}
	if inherited != nil {
		end = max(end, inherited.End.NextIndex)
	}
	e, err := a.openEpoch(ctx, manifest.folder())
	if isMissing(err) { // No writer has run since a restore.
		return end, nil
	} else if err != nil {
		return 0, err
	}
	tip, shared := e.sharedWith(head.Last.Branch)
	h, err := e.latest(ctx, tip)
	if err != nil {
		return 0, err
	}
	return max(end, h.Oldest.NextIndex, min(h.End.NextIndex, shared)), nil
}
