package tidewater

import "tidewater.example/tidewater/internal/submit"

// Every error of a command wraps exactly one of these three. Test with [errors.Is].
var (
	// ErrRefused means that this submit will never be delivered.
	ErrRefused = submit.ErrRefused
	// ErrUnknown means that the command is delivered at most once. The error is
	// an [*UnknownError].
	ErrUnknown = submit.ErrUnknown
	// ErrExpired means that a resumed client sent a command under a number that was used
	// more than [RetryWindow] commands ago, so that its index and bytes are no longer known,
	// or one that is committed, but of which it cannot be told under which number.
	ErrExpired = submit.ErrExpired
)

// Causes, which [ErrRefused] and [ErrUnknown] come with. So does a context's error.
var (
	// ErrTooLarge refuses a command of more than [MaxCommandBytes].
	ErrTooLarge = submit.ErrTooLarge
	// ErrForgotten ends a Client that the cores no longer know, because it was
	// idle while very many others registered, or because the cluster went back
	// to a backup or to copies of its disks. Dial a new one.
	ErrForgotten = submit.ErrForgotten
	// ErrConflict refuses a command whose number is that of other bytes. See [Resume].
	// It also ends a Client whose id another process is using or has resumed, and one
	// that cannot tell where to go on.
	ErrConflict = submit.ErrConflict
	// ErrForeign ends a Client that was resumed with credentials of another name than
	// the one that registered it.
	ErrForeign = submit.ErrForeign
	// ErrSequenceGap ends a Client that was resumed past its first uncommitted command.
	ErrSequenceGap = submit.ErrSequenceGap
	// ErrClientClosed ends the commands of a closed Client.
	ErrClientClosed = submit.ErrClosed
)

// ErrDenied is returned by [Dial] when the cores turn the credentials down, or
// the addresses are not those of this cluster's cores.
var ErrDenied = submit.ErrDenied

// UnknownError names a command whose outcome is unknown, in its fields Client
// and Seq. See [Resume] for how to learn the outcome.
type UnknownError = submit.UnknownError
