// Package lease grants named leases: locks that end by themselves unless they are
// renewed. A [Table] is the replicated state, and a [Client] makes the calls.
//
// A holder can stall, and wake after its lease has ended. So what a lease guards must
// check its Token: with [Table.Holds] if it is in the replicated state, and otherwise
// by refusing any token lower than the highest that it has seen.
//
// # Requests
//
// In the stream, a request is a JSON object under the key "tidewater/lease/NAME", cut to 255 bytes.
// Without that key it is an ordinary command.
//
//	{"lease":"acquire","name":"route-7","holder":"ada","ttl_ms":10000}
//	{"lease":"renew","name":"route-7","token":"1799247878834815","ttl_ms":10000}
//	{"lease":"extend","name":"route-7","token":"1799247878834815","ttl_ms":10000}
//	{"lease":"release","name":"route-7","token":1799247878834815}
//	{"lease":"acquire","name":"route-7","holder":"ada","ttl_ms":10000,"id":"01a2f1c4-5c1e-7b3a-9d42-6f0e8a71c2b5","turn_ms":2000}
//	{"lease":"leave","name":"route-7","id":"01a2f1c4-5c1e-7b3a-9d42-6f0e8a71c2b5"}
//	{"lease":"withdraw","name":"route-7","id":"01a2f1c4-5c1e-7b3a-9d42-6f0e8a71c2b5"}
//
// Extend is a renewal that never brings the end nearer. The member turn_ms asks for a place in line, and
// says how long the caller may need to repeat the acquire, up to a minute. It repeats that often while the
// name is free. Leave says that it has stopped for now. With an id that is no UUID of version 7, add
// began_ms, the Unix time of the call's start. If the acquire had no id, its index can stand for the token
// in a request, but is no fence. Tokens come from the time of the grant.
//
// The name, the holder and the id have up to 1,024 bytes, and ttl_ms is 1 ms to 365 days. Numbers may be
// strings, and unknown members are ignored. Ids that start with "tidewater/" are for the [Client].
//
// Each request is judged by the format that was in force for it. Before format 7, leave is invalid. In
// logs from before v0.4.0 any object with the member "lease" is a request, and before v0.3.0 the token
// is the index.
package lease
