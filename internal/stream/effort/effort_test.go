package effort

import (
	"testing"
	"time"

	"tidewater.example/tidewater/internal/stream/compress"
)

const jobBytes = 64 << 10

// site offers a policy dispatch commands, at the costs and shares of package compress's benchmark.
type site struct {
	compress.Policy
	job compress.Job
	// slowness multiplies the time that compression takes. If futile, it saves nothing.
	slowness float64
	futile   bool
}

func newSite() *site {
	return &site{Policy: New(compress.Blocks), job: compress.Job{Bytes: jobBytes, Processors: 1}, slowness: 1}
}

func (s *site) offer(perSecond float64) compress.Level {
	s.job.Now += time.Duration(jobBytes / perSecond * float64(time.Second))
	level := s.Level(s.job)
	left, nanos := []float64{1, 0.43, 0.26, 0.24}[level], []float64{0, 1.4, 3, 4}[level]
	if s.futile {
		left = 1
	}
	if level != compress.None {
		s.Compressed(s.job, level, int(left*jobBytes), time.Duration(nanos*s.slowness*jobBytes))
	}
	return level
}

// run returns the share of the jobs that got each level.
func (s *site) run(length time.Duration, perSecond float64) (shares [compress.Afresh + 1]float64) {
	jobs := int(length.Seconds() * perSecond / jobBytes)
	for range jobs {
		shares[s.offer(perSecond)] += 1 / float64(jobs)
	}
	return shares
}

func TestTheLevelFollowsTheBottleneckUpAndDown(t *testing.T) {
	s := newSite()
	for _, c := range []struct {
		what                      string
		perSecond, line, slowness float64
		want                      compress.Level
	}{
		{"a processor to spare, on any line", 41e6, 5e9, 1, compress.Afresh},
		{"time only for the short runs", 150e6, 5e9, 1, compress.Tight},
		{"a busy processor and a fast line", 200e6, 5e9, 1, compress.Light},
		{"a busy processor and a busier line", 200e6, 60e6, 1, compress.Tight},
		{"far too much for the processor", 800e6, 5e9, 1, compress.None},
		{"the same on a line that cannot carry it plain", 500e6, 400e6, 1, compress.Light},
		{"a slow host", 41e6, 5e9, 20, compress.None},
		{"a host that is well again", 41e6, 5e9, 1, compress.Afresh},
	} {
		s.job.Line, s.slowness = c.line, c.slowness
		s.run(8*time.Second, c.perSecond)
		if shares := s.run(5*time.Second, c.perSecond); shares[c.want] < 0.98 {
			t.Errorf("%s: the levels' shares are %.2f, want level %d", c.what, shares, c.want)
		}
	}
}

func TestNeitherAPauseNorTheBurstAfterItLightensTheLevel(t *testing.T) {
	s := newSite()
	s.run(5*time.Second, 41e6)
	s.slowness = 3000
	s.offer(41e6)
	s.slowness, s.job.Now = 1, s.job.Now+800*time.Millisecond
	if shares := s.run(80*time.Millisecond, 410e6); shares[compress.Afresh] < 0.999 {
		t.Errorf("the levels' shares are %.2f", shares)
	}
}

func TestNothingIsCompressedAfreshAheadOfABacklog(t *testing.T) {
	s := newSite()
	s.run(time.Second, 41e6)
	for _, c := range []struct {
		backlogBytes int
		want         compress.Level
	}{{3 << 20, compress.Tight}, {200 << 10, compress.Afresh}, {0, compress.Afresh}} {
		s.job.BacklogBytes = c.backlogBytes
		if level := s.offer(41e6); level != c.want {
			t.Errorf("%+v: got level %d", c, level)
		}
	}
}

func TestBytesThatDoNotShrinkAreOnlySampled(t *testing.T) {
	s := newSite()
	s.run(time.Second, 41e6)
	s.futile = true
	if shares := s.run(10*time.Second, 41e6); shares[compress.None] < 0.985 {
		t.Errorf("in vain, the levels' shares are %.3f", shares)
	}
	s.futile = false
	if shares := s.run(time.Second, 41e6); shares[compress.Afresh] < 0.8 {
		t.Errorf("in the second after that they are %.3f", shares)
	}
}

func TestRandomBytesDoNotKeepTextFromBeingCompressed(t *testing.T) {
	s := newSite()
	for range 5 {
		s.futile, s.job.Random = true, true
		s.run(time.Second, 400e6)
		s.futile, s.job.Random = false, false
		if level := s.offer(400e6); level != compress.Afresh {
			t.Fatalf("text gets level %d", level)
		}
	}
}
