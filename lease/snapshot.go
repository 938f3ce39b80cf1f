package lease

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// stored is a Table as JSON. Until it has drawn a token, or seen a withdrawal or a restore,
// it is just the list of its entries, as in format 2.
type stored struct {
	tokens
	ended6
	Format7  bool     `json:"format7,omitempty"`
	Ended    ended    `json:"ended,omitzero"`
	Restores uint64   `json:"restores,omitempty"`
	Entries  []*entry `json:"leases"`
}

func (s stored) isJustAList() bool {
	return !s.Format7 && s.Last == 0 && len(s.Withdrawn) == 0 && s.Restores == 0
}

// MarshalJSON writes the table. Equal tables give equal bytes.
func (t *Table) MarshalJSON() ([]byte, error) {
	entries := append([]*entry{}, t.byEnd...)
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(a.Name, b.Name)) })
	s := stored{t.tokens, t.ended6, t.format7, t.ended, t.restores, entries}
	if s.isJustAList() {
		return json.Marshal(entries)
	}
	return json.Marshal(s)
}

// UnmarshalJSON replaces the leases, or fails and leaves them as they were.
func (t *Table) UnmarshalJSON(text []byte) error {
	var s stored
	var err error
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		err = json.Unmarshal(text, &s.Entries)
	} else if err = json.Unmarshal(text, &s); err == nil && s.isJustAList() {
		err = errors.New("it has no last_token")
	}
	if err == nil && s.Entries == nil { // an empty table has an empty list
		err = errors.New("it has no list of leases")
	}
	if err != nil {
		return fmt.Errorf("not a table of leases: %w", err)
	}
	loaded := Table{
		OnExpire: t.OnExpire, tokens: s.tokens, ended: s.Ended, ended6: s.ended6, format7: s.Format7, restores: s.Restores, recent: new(changes),
	}
	for i, e := range s.Entries {
		if e == nil || !e.held() && len(e.Line) == 0 || slices.Contains(e.Line, nil) || loaded.byName[e.Name] != nil {
			return fmt.Errorf("not a table of leases: entry %d has no token, or its name comes twice", i+1)
		}
		loaded.add(e.clone())
	}
	*t = loaded
	return nil
}

// Clone returns a copy that shares nothing with t, and has no OnExpire.
func (t *Table) Clone() *Table {
	c := &Table{tokens: t.tokens, ended: t.ended.clone(), ended6: t.ended6.clone(), format7: t.format7, restores: t.restores}
	for _, e := range t.byEnd {
		c.add(e.clone())
	}
	return c
}

// Snapshot implements replica.State.
func (t *Table) Snapshot(w io.Writer) error {
	text, err := t.MarshalJSON()
	if err == nil {
		_, err = w.Write(text)
	}
	return err
}

// Restore implements replica.State.
func (t *Table) Restore(r io.Reader) error {
	text, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	return t.UnmarshalJSON(text)
}
