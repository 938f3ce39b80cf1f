package rpc

import (
	"errors"
	"strings"
)

// maxMessageBytes keeps an error within the 8 KiB of metadata that gRPC's C library takes by default. The message
// travels twice, once escaped to up to three times its size and once in base64. That leaves 2.5 KiB for details.
const maxMessageBytes = 900

// Brief returns the cause of an error that quotes what a caller sent. A long one loses its middle.
func Brief(cause error) error {
	text := cause.Error()
	if len(text) <= maxMessageBytes {
		return cause
	}
	return errors.New(strings.ToValidUTF8(text[:maxMessageBytes/2]+"..."+text[len(text)-maxMessageBytes/2:], ""))
}
