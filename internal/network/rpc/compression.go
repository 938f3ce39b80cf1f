package rpc

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

const (
	uncompressed = "identity"
	// maxCompressedBytes inflates to no more than a frame.
	maxCompressedBytes = 4 << 10
)

// compressionOf returns how a request is compressed, in whichever protocol.
func compressionOf(r *http.Request) string {
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if name := cmp.Or(r.Header.Get(header), uncompressed); name != uncompressed {
			return name
		}
	}
	return uncompressed
}

func (a Access) compressions() []string {
	if a.Endless != "" {
		return []string{uncompressed}
	}
	return []string{uncompressed, "gzip"}
}

// refuseCompression stands in for Connect's own refusal, which has an empty grpc-encoding. gRPC's C library
// reports that as UNKNOWN, which tells a caller that the call may have had an effect.
func refuseCompression(w http.ResponseWriter, r *http.Request, access Access) {
	accepted := strings.Join(access.compressions(), ",")
	w.Header().Set("Grpc-Accept-Encoding", accepted)
	cause := fmt.Errorf("the request is compressed with %.40q, and this call takes %s", compressionOf(r), accepted)
	_ = connect.NewErrorWriter().Write(w, r, Refusal(connect.CodeUnimplemented, cause)) // the caller may be gone
}
