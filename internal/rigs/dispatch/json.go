package dispatch

// Packages fmt and encoding/json would take most of a processor for one client at the peak.

import (
	"bytes"
	"strconv"
	"time"
)

// object is a JSON object that is being written. No value needs an escape.
type object []byte

func (o *object) key(name string) {
	if (*o)[len(*o)-1] != '{' {
		*o = append(*o, ',')
	}
	*o = append(append(append(*o, '"'), name...), '"', ':')
}

// text leaves out an empty value.
func (o *object) text(name, value string) {
	if value != "" {
		o.key(name)
		*o = append(append(append(*o, '"'), value...), '"')
	}
}

// number writes value/unit, where unit is a power of ten.
func (o *object) number(name string, value, unit int64) {
	o.key(name)
	if value < 0 {
		*o, value = append(*o, '-'), -value
	}
	*o = strconv.AppendInt(*o, value/unit, 10)
	if point := len(*o); value%unit != 0 {
		*o = bytes.TrimRight(strconv.AppendInt(*o, unit+value%unit, 10), "0")
		(*o)[point] = '.'
	}
}

func (c *command) appendJSON(b []byte) []byte {
	o := append(object(b), '{')
	o.text("type", c.Type)
	o.text("region", c.Region)
	o.text("depot", c.Depot)
	o.text("from_depot", c.FromDepot)
	o.text("route", c.Route)
	if c.FromDepot != "" {
		o.number("if_version", c.IfVersion, 1)
	}
	o.text("id", c.ID)
	o.text("traceparent", c.Trace)
	o.text("issued_at", c.IssuedAt)
	o.text("actor", c.Actor)
	o.text("lock", c.Lock)
	if c.Lock != "" {
		o.number("ttl_ms", int64(c.TTLms), 1)
	}
	o.text("vehicle", c.Vehicle)
	o.text("driver", c.Driver)
	o.text("reason", c.Reason)
	o.text("note", c.Note)
	if len(c.Stops) > 0 {
		o.stops(c.Stops)
	}
	o.text("manifest_sha256", c.Manifest)
	o.text("sig", c.Sig)
	o.text("sealed", c.Sealed)
	return append(o, '}')
}

func (o *object) stops(stops []stop) {
	o.key("stops")
	*o = append(*o, '[')
	for i, s := range stops {
		*o = append(*o, '{')
		o.number("seq", int64(i+1), 1)
		o.text("consignment", s.Consignment)
		o.text("site", s.Site)
		o.number("lat", s.MicroLat, 1e6)
		o.number("lon", s.MicroLon, 1e6)
		o.key("eta")
		*o = append(s.ETA.AppendFormat(append(*o, '"'), time.RFC3339), '"')
		o.number("kg", s.Hectograms, 10)
		o.text("service", s.Service)
		*o = append(*o, '}', ',')
	}
	(*o)[len(*o)-1] = ']'
}

// numbered returns a prefix and the last digits of a number.
func numbered[T int | uint64](prefix string, n T, digits int) string {
	text := append(make([]byte, 0, 32), prefix...)[:len(prefix)+digits]
	for i := len(text) - 1; i >= len(prefix); i-- {
		text[i], n = '0'+byte(n%10), n/10
	}
	return string(text)
}
