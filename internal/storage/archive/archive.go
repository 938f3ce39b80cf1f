package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"

	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// ErrNoArchive is the cause of a failure to open a store that holds no history.
var ErrNoArchive = errors.New("holds no archive")

// Archive is a store's epochs, as they were when it was opened.
type Archive struct {
	store  Store
	epochs []epochFolder // The last is the one that counts.
	// isCutShort says that it has neither an id nor a mark of its place. A copy that goes by names takes those after all epochs.
	isCutShort bool
}

// Open lists the epochs in a store.
func Open(ctx context.Context, store Store) (*Archive, error) {
	names, err := listAll(ctx, store, "", anyName)
	if err != nil {
		return nil, err
	}
	var epochs []epochFolder
	for _, name := range names {
		folder, exists := receipts(parseEpoch)(name)
		if bare, is := parseEpoch(name); is && !slices.Contains(names, bare.receipt()) {
			folder = bare
			if exists, err = holdsEpoch(ctx, store, folder); err != nil {
				return nil, err
			}
		}
		if exists {
			epochs = append(epochs, folder)
		}
	}
	if len(epochs) == 0 {
		return nil, fmt.Errorf("%s %w", store, ErrNoArchive)
	}
	slices.SortFunc(epochs, epochFolder.compare)
	return &Archive{store, epochs, !slices.Contains(names, idName) && !slices.Contains(names, placesFolder)}, nil
}

// holdsEpoch reports whether a folder has a manifest or a run. A writer begins an epoch, and removes one, with
// the manifest as its last step. So any other folder is a leftover.
func holdsEpoch(ctx context.Context, s Store, folder epochFolder) (bool, error) {
	manifests, err := listAll(ctx, s, folder.String(), func(name string) (string, bool) {
		return name, slices.Contains(folder.manifests(), path.Join(folder.String(), name))
	})
	if err != nil || len(manifests) > 0 {
		return err == nil, err
	}
	branches, err := listAll(ctx, s, folder.branches(), parseBranch)
	if err == nil {
		branches, err = (&epoch{store: s, epochFolder: folder}).upToLastUsed(ctx, branches)
	}
	return len(branches) > 0, err
}

// upToLastUsed drops the last of some branches for as long as they have no run.
func (e *epoch) upToLastUsed(ctx context.Context, branches []branchName) ([]branchName, error) {
	for i, branch := range slices.Backward(branches) {
		if e.reached.Number != 0 && branch == branchOf(e.reached) {
			return branches[:i+1], nil
		}
		if last, err := e.lastRun(ctx, branch); err != nil || last != (runName{}) {
			return branches[:i+1], err
		}
	}
	return nil, nil
}

// Revocations returns, in PEM, all that the cluster had whenever it was archived. Some may be repeated.
func (a *Archive) Revocations(ctx context.Context) (pem []byte, _ error) {
	hashes, err := listWithReceipts(ctx, a.store, revocationsFolder, parseHash)
	if err != nil {
		return nil, err
	}
	for _, hash := range hashes {
		content, err := get(ctx, a.store, revocationsName(hash), nil)
		if err != nil {
			return nil, missed(revocationsName(hash), err)
		}
		if sha256.Sum256(content) != hash {
			return nil, &DamageError{revocationsName(hash), errMisnamed}
		}
		pem = append(pem, content...)
	}
	return pem, nil
}

// listWithReceipts returns the objects that a folder must have: those that are there, and those that have a receipt.
func listWithReceipts[Name comparable](ctx context.Context, s Store, folder string, parse func(string) (Name, bool),
) ([]Name, error) {
	names, err := listAll(ctx, s, folder, func(text string) (Name, bool) {
		if name, ok := parse(text); ok {
			return name, true
		}
		return receipts(parse)(text)
	})
	return slices.Compact(names), err
}

// buffers are where an object is read and decompressed. They may be used again once its content is done with.
type buffers struct{ compressed, plain []byte }

// readObject reads, unwraps and decodes an object that must exist.
func readObject[T any](ctx context.Context, s Store, name string, b *buffers, decode func(Signed) (T, error),
) (value T, _ error) {
	object, err := get(ctx, s, name, b.compressed)
	if err != nil {
		return value, missed(name, err)
	}
	signed, err := unwrap(object, b.plain)
	if errors.Is(err, stream.ErrLaterFormat) { // That is no damage, which a writer would replace.
		return value, &RefusedError{err}
	}
	if err == nil {
		b.compressed, b.plain = object, signed.Content
		value, err = decode(signed)
	}
	if err != nil {
		return value, &DamageError{name, err}
	}
	return value, nil
}

// epoch is what an epoch's folder says of itself.
type epoch struct {
	store Store
	epochFolder
	Manifest
	// begins is zero if the folder has no start.
	begins start
	// reached is the last block that a writer has noted. Runs may go further.
	reached stream.Header
	// lostEnd says why reached is not known.
	lostEnd error
	// forks has at least one branch, and the last counts. Those in undone come first, and the rest by rising number.
	forks, undone []branchName
	accepted      []Gap
}

func (a *Archive) openEpoch(ctx context.Context, folder epochFolder) (*epoch, error) {
	manifest, err := readManifest(ctx, a.store, folder)
	if err != nil {
		return nil, err
	}
	return loadEpoch(ctx, a.store, manifest)
}

// readManifest takes either copy. There are two, since no other object of the epoch can be checked without one.
func readManifest(ctx context.Context, s Store, folder epochFolder) (manifest Manifest, err error) {
	for _, name := range slices.Backward(folder.manifests()) {
		manifest, err = readManifestCopy(ctx, s, folder, name)
		if !isA[*DamageError](err) {
			break
		}
	}
	return manifest, err
}

func readManifestCopy(ctx context.Context, s Store, folder epochFolder, name string) (Manifest, error) {
	manifest, err := readObject(ctx, s, name, new(buffers), decodeManifest)
	if err == nil && manifest.folder() != folder {
		err = &DamageError{name, errMisnamed}
	}
	return manifest, err
}

// loadEpoch reads the end first, so that all which that promises is in the listings.
func loadEpoch(ctx context.Context, s Store, m Manifest) (*epoch, error) {
	e := &epoch{store: s, epochFolder: m.folder(), Manifest: m}
	reached, err := e.readEnd(ctx)
	if err != nil && !isA[*DamageError](err) {
		return nil, err
	}
	e.reached, e.lostEnd = reached, err
	forks, forksErr := listAll(ctx, s, e.branches(), parseBranch)
	gaps, gapsErr := listAll(ctx, s, e.gaps(), parseGap)
	forks, usedErr := e.upToLastUsed(ctx, forks)
	if tip := branchOf(reached); len(forks) == 0 || tip.number >= forks[len(forks)-1].number {
		forks = append(slices.DeleteFunc(forks, func(b branchName) bool { return b == tip }), tip)
	}
	e.forks, e.accepted = forks, gaps
	begins, startsErr := e.readStart(ctx)
	e.begins = begins
	return e, errors.Join(startsErr, forksErr, gapsErr, usedErr, e.loadUndone(ctx))
}

func (e *epoch) readEnd(ctx context.Context) (stream.Header, error) {
	end, err := readObject(ctx, e.store, e.end(), new(buffers), func(s Signed) (stream.Header, error) {
		in := codec.NewReader(s.Content)
		return stream.ReadHeader(in), in.Close()
	})
	if err != nil {
		return stream.Header{}, err
	}
	return end, nil
}

// bounds returns where the epoch begins. If its start is lost, all that it lacks from block 1 on shows as missing.
func (e *epoch) bounds() start {
	if e.begins == (start{}) {
		return start{first: Point{NextIndex: 1}, oldest: Point{NextIndex: 1}}
	}
	return e.begins
}

func (e *epoch) readRun(ctx context.Context, branch branchName, name runName, b *buffers) (run, error) {
	read, err := readObject(ctx, e.store, e.run(branch, name), b, func(s Signed) (run, error) {
		r, err := e.decodeRun(s)
		if err == nil && (r.name() != name || branchOf(r.last()) != branch) {
			err = errMisnamed
		}
		return r, err
	})
	return read, e.confirm(ctx, err, name.end.Block)
}

func (e *epoch) readCheckpoint(ctx context.Context, name CheckpointName) (record.Rebase, error) {
	read, err := readObject(ctx, e.store, name.String(), new(buffers), func(s Signed) (record.Rebase, error) {
		checkpoint, err := e.decodeCheckpoint(s)
		if err == nil && e.checkpointName(checkpoint.Header) != name {
			err = errMisnamed
		}
		return checkpoint, err
	})
	return read, e.confirm(ctx, err, name.Block+1)
}
