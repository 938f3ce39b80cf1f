package tidewater

import (
	"tidewater.example/tidewater/internal/client/submit"
	"tidewater.example/tidewater/internal/stream"
)

// Every error of a command wraps exactly one of these three, or for a [Group] else [ErrRejected]. Test with [errors.Is].
var (
	// ErrRefused means that this submit will never be delivered.
	ErrRefused = submit.ErrRefused
	// ErrUnknown means that the command is delivered at most once. The error is
	// an [*UnknownError].
	ErrUnknown = submit.ErrUnknown
	// ErrExpired means that the command's number is used, but that the cores can no longer tell
	// its index: it was sent again so late that the log is trimmed there. A [Group] may have been rejected.
	ErrExpired = submit.ErrExpired
)

// Causes, which [ErrRefused] and [ErrUnknown] come with. So does a context's error.
var (
	// ErrTooLarge refuses a command of more than [MaxCommandBytes], or a [Group] of more than [MaxGroupBytes].
	ErrTooLarge = submit.ErrTooLarge
	// ErrForgotten ends a Client that the cores no longer know, because it was
	// idle while very many others registered, or because the cluster went back
	// to a backup or to copies of its disks. Dial a new one.
	ErrForgotten = submit.ErrForgotten
	// ErrConflict ends a Client whose [Session] another process has opened, or whose id another is using.
	ErrConflict = submit.ErrConflict
	// ErrForeign is returned by [Dial] for a [Session] with the id of another, or one that another name registered.
	ErrForeign = submit.ErrForeign
	// ErrSequenceGap refuses the commands of a [Session] that follow a failed one.
	ErrSequenceGap = submit.ErrSequenceGap
	// ErrClientClosed ends the commands of a closed Client.
	ErrClientClosed = submit.ErrClosed
)

// ErrLaterFormat ends a subscription, or the reading of an archive, once an operator has finalized a format that
// this version of the module cannot read. Rebuild with a later one, and go on from the stored position.
var ErrLaterFormat = stream.ErrLaterFormat

// ErrDenied is returned by [Dial] when the cores turn the credentials down, or
// the addresses are not those of this cluster's cores.
var ErrDenied = submit.ErrDenied

// ErrTooManySessions is returned by [Dial] for a new [Session] that the cores have no room for. See [EndSession].
var ErrTooManySessions = submit.ErrTooManySessions

// HistoryError is returned by [Dial] if a [Session] is not the one that the application last saw: the cluster was
// restored or formatted, or the session was ended. Commands that were committed may be gone, and perhaps on purpose.
// It wraps [ErrForgotten].
//
//	Session string
//	Client  uint64 // the id with which to open the session as it is now; 0 if there is none
//	LastSeq uint64 // its last number now; without a session, only the stream can tell
type HistoryError = submit.HistoryError

// UnknownError names a command whose outcome is unknown, in its fields Client
// and Seq. An application that must learn the outcome uses a [Session].
type UnknownError = submit.UnknownError
