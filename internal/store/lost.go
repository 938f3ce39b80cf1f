package store

// A block that no core has must take no other with it. The client table cannot be
// replayed across it, so all here rests on a checkpoint that a running core made later.

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/tidewater/internal/record"
)

// ShedDamage moves Base past any damaged block between it and Oldest. Starts, backups and refills
// would need that block, and it may be why the log was trimmed. Without a later checkpoint it does nothing.
func (l *Log) ShedDamage() error {
	m, buffer := l.currentMeta(), []byte(nil)
	for n := m.oldest.Number - 1; n > m.gone(); n-- {
		if _, _, err := l.read(n, &buffer); errors.Is(err, ErrDamaged) {
			return l.shed(n)
		}
	}
	return nil
}

func (l *Log) shed(damaged uint64) error {
	base, err := l.CheckpointPast(damaged)
	if err != nil || base.Header.Number < damaged {
		return err
	}
	return l.explain(l.raiseBase(base))
}

// leap goes on after a checkpoint past the log's end. The blocks between count as damaged.
// Base comes first: a start that finds the log to end before it goes on from there too.
func (l *Log) leap(to record.Rebase) error {
	if err := l.flush(); err != nil {
		return err
	}
	if l.w.rewound() && l.w.kept.replacedBy(to.Header) {
		if err := l.dropKept(); err != nil {
			return err
		}
	}
	if err := l.raiseBase(to); err != nil {
		return err
	}
	l.w.moveTo(to.Header)
	l.w.checkpoint = to
	return l.roll(false)
}

// raiseBase leaves Oldest where it is.
func (l *Log) raiseBase(base record.Rebase) error {
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	m := l.currentMeta()
	if base.Header.Number <= m.base.Header.Number {
		return nil
	}
	m.base = record.Rebase{Header: base.Header, Table: base.Table}
	return l.giveUp(m)
}

// Common returns the highest block that Outlive has taken.
func (l *Log) Common() uint64 { return l.currentMeta().common }

// Outlive is told that all cores have stored the blocks up to one. Damage in those then no longer makes a start
// rewind, which could bring back nothing. It needs a checkpoint at that block or after it.
func (l *Log) Outlive(block uint64) error {
	if base, err := l.CheckpointPast(block); err != nil || base.Header.Number < block {
		return cmp.Or(err, fmt.Errorf("no checkpoint follows block %d", block))
	}
	l.metaMu.Lock()
	defer l.metaMu.Unlock()
	m := l.currentMeta()
	m.common = max(m.common, block)
	return l.explain(l.setMeta(m))
}

// CheckpointPast returns the first checkpoint at or after a block that a later segment opens with,
// and begins that segment if need be. If there is no such checkpoint, it returns an earlier one.
func (l *Log) CheckpointPast(block uint64) (record.Rebase, error) {
	base, err := l.checkpointFrom(block)
	if err == nil && base.Header.Number == 0 {
		err = l.change(func() error {
			if base = l.w.checkpoint; base.Header.Number < block {
				return nil
			}
			return l.roll(false)
		})
	}
	return base, err
}

// checkpointFrom returns the first checkpoint at or after a block that a later segment opens with, if any.
func (l *Log) checkpointFrom(number uint64) (record.Rebase, error) {
	for _, s := range l.currentSegments() {
		if s.firstBlock <= number {
			continue
		}
		o, err := l.readOpening(s)
		if err != nil && !isDamage(err) {
			return record.Rebase{}, l.explain(err)
		}
		if err == nil && o.checkpoint.Number >= number && o.checkpoint.Number <= l.Last().Number {
			return record.Rebase{Header: o.checkpoint, Table: o.table}, nil
		}
	}
	return record.Rebase{}, nil
}
