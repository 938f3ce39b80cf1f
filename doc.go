// Package tidewater submits commands to a Tidewater cluster, and delivers them
// in the one order.
//
// A [Client] submits. A [Receiver], embedded in the application, or a
// [Subscriber] to a receiver daemon, delivers. The packages replica and lease
// build replicated state and locks on them.
//
// # How a submit ends
//
// A command is committed, and has an index; or it is refused ([ErrRefused]), and
// is never delivered; or its outcome is unknown ([ErrUnknown]), and it is
// delivered at most once. A Client sends a command again, to any core, until it
// has an answer, so only the end of a context or of the Client leaves one unknown.
package tidewater
