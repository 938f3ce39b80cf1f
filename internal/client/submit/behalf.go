package submit

// A receiver makes calls on behalf of its applications. The cores then keep each application's ids and sessions apart.

import (
	"encoding/base64"

	"tidewater.example/tidewater/api/tidewater/v1/tidewaterv1connect"
)

const (
	// BehalfPath comes before the procedure in such a call. A core of v0.5.0 would ignore a
	// header alone, and take the call for the receiver's own.
	BehalfPath = "/" + tidewaterv1connect.SubmitServiceName + "/OnBehalf"
	// BehalfHeader has the application's certificate, in BehalfEncoding.
	BehalfHeader = "Tidewater-On-Behalf"
)

// BehalfEncoding is that of BehalfHeader.
var BehalfEncoding = base64.RawStdEncoding
