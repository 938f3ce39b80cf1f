package subscribe

// maxSenders bounds what a Senders remembers.
const maxSenders = 4096

// Senders makes strings of senders' names, each only once. The zero Senders is ready for use, by one goroutine.
type Senders struct {
	last  string
	known map[string]string
}

// Name returns name as a string.
func (s *Senders) Name(name []byte) string {
	if string(name) == s.last {
		return s.last
	}
	text, known := s.known[string(name)]
	if !known {
		if s.known == nil || len(s.known) == maxSenders {
			s.known = map[string]string{}
		}
		text = string(name)
		s.known[text] = text
	}
	s.last = text
	return text
}
