package remote

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	v1 "tidewater.example/tidewater/api/tidewater/v1"
	"tidewater.example/tidewater/internal/base/codec"
	"tidewater.example/tidewater/internal/consensus/metadata"
	"tidewater.example/tidewater/internal/storage/archive"
	"tidewater.example/tidewater/internal/stream"
)

func signed(a *v1.Attested) archive.Signed {
	return archive.Signed{Content: a.GetContent(), Attestation: a.GetAttestation()}
}

// Head implements archive.Source.
func (c *Cluster) Head(ctx context.Context, current bool) (archive.Head, error) {
	r, err := call(ctx, c, patience, &v1.GetHeadRequest{Current: current}, service.GetHead)
	if err != nil {
		return archive.Head{}, err
	}
	c.learn(r.GetCores())
	headers, catalog := codec.NewReader(r.GetHeaders()), codec.NewReader(r.GetCatalog())
	head := archive.Head{
		Manifest: signed(r.GetManifest()), Revocations: r.GetRevocations(),
		First: stream.ReadHeader(headers), Oldest: stream.ReadHeader(headers), Last: stream.ReadHeader(headers),
	}
	for _, offer := range stream.ReadCatalog(catalog).Offers() {
		head.Snapshots = append(head.Snapshots, offer.Snapshot)
	}
	for _, text := range r.GetReplaced() {
		var replaced metadata.Snapshot
		if err := replaced.UnmarshalText(text); err != nil {
			return head, err
		}
		head.Replaced = append(head.Replaced, replaced.Snapshot)
	}
	return head, errors.Join(headers.Close(), catalog.Close())
}

// Checkpoint implements archive.Source.
func (c *Cluster) Checkpoint(ctx context.Context, epoch, block, above uint64) (archive.Signed, error) {
	request := &v1.GetCheckpointRequest{Epoch: epoch, Block: block, AboveBlock: above}
	r, err := call(ctx, c, 4*bulkPatience, request, service.GetCheckpoint)
	return signed(r.GetCheckpoint()), err
}

// AskForCheckpoint implements archive.Source.
func (c *Cluster) AskForCheckpoint(ctx context.Context, epoch, above uint64) error {
	request := &v1.GetCheckpointRequest{Epoch: epoch, Block: above, AboveBlock: above, Make: true}
	_, err := call(ctx, c, 4*bulkPatience, request, service.GetCheckpoint)
	return err
}

// Runs implements archive.Source. If a core fails, the next goes on after the last whole run.
func (c *Cluster) Runs(ctx context.Context, wanted archive.Range, take func(archive.Signed, uint64) error) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	return c.each(ctx, func(core service) error {
		collector := archive.Collector{Take: take}
		request := &v1.ReadRunsRequest{
			Epoch: wanted.Epoch, FirstBlock: wanted.First, LastBlock: wanted.Last, ReadsFormat: uint32(stream.Latest),
		}
		err := receive(ctx, core, request, func(r *v1.ReadRunsResponse) error {
			if r.GetLackedBlock() > 0 {
				end := archive.Point{Block: r.GetLackedBlock(), NextIndex: r.GetLackedBeforeIndex()}
				return &archive.LackError{End: end, Trimmed: r.GetTrimmed()}
			}
			if err := collector.Add(r.GetContent()); err != nil || r.GetLastBlock() == 0 {
				return err
			}
			wanted.First = r.GetLastBlock() + 1
			if err := collector.Seal(r.GetAttestation(), r.GetLastBlock()); err != nil {
				abandon(err)
			}
			return ctx.Err()
		}, service.ReadRuns)
		if err != nil && wanted.First > request.GetFirstBlock() {
			return errAdvanced
		}
		return err
	})
}

// Snapshot implements archive.Source.
func (c *Cluster) Snapshot(ctx context.Context, s stream.Snapshot) (io.ReadCloser, error) {
	ctx, abandon := context.WithCancelCause(ctx)
	out, in := io.Pipe()
	var lacked atomic.Bool
	go func() {
		defer abandon(nil)
		written := 0
		in.CloseWithError(c.each(ctx, func(core service) error {
			received := 0
			err := receive(ctx, core, &v1.ReadChunksRequest{Snapshot: s.Append(nil)}, func(r *v1.ReadChunksResponse) error {
				received++
				if received <= written { // from the core before
					return nil
				}
				written++
				if _, err := in.Write(r.GetData()); err != nil {
					abandon(err)
				}
				return ctx.Err()
			}, service.ReadChunks)
			if connect.CodeOf(err) == connect.CodeNotFound {
				lacked.Store(true)
			}
			return err
		}))
	}()
	content := bufio.NewReader(out)
	if _, err := content.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		if lacked.Load() {
			err = fmt.Errorf("%w: %w", archive.ErrNoSnapshot, err)
		}
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{content, out}, nil
}
