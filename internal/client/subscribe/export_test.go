package subscribe

// OpenPatiently returns a cursor that does not leave its node just because the machine is busy.
func (r *Remote) OpenPatiently() Cursor { return &remoteCursor{patience: mostPatience, Remote: r} }
