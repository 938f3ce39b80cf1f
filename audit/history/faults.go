package history

import (
	"slices"
	"time"
)

// catchUpTime is how long after a fault its nodes are still excused.
const catchUpTime = 5 * time.Second

// checkMinorities looks at commands that were first sent during a fault, and only to
// cores of a minority. Nobody may learn of their commit while it lasts.
func (c *checker) checkMinorities() {
	for _, f := range c.History.Faults {
		c.Report.Faults[f.Kind]++
		if len(f.Minority) == 0 {
			continue
		}
		confined := map[*command]bool{}
		for _, a := range c.Attempts {
			if cmd := c.commands[a.Command]; cmd.first.Call > f.From && a.Call < f.To {
				soFar, seen := confined[cmd]
				confined[cmd] = (soFar || !seen) && (len(f.Minority) == len(c.Cores) || slices.Contains(f.Minority, a.Core) || a.Site != "" && a.Site == f.Stranded)
			}
		}
		for cmd, only := range confined {
			if !only {
				continue
			}
			c.AskedOfMinority++
			if cmd.known < f.To {
				c.breach(NoMinority, "index %d was sent at %s and committed at %s, during %q", cmd.index, clock(cmd.first.Call), clock(cmd.known), f.Kind)
			}
		}
	}
}

// checkDeaf looks at commands that were first sent while some cores were deaf. The
// others may commit them, but a deaf core that says so has decided by itself.
func (c *checker) checkDeaf() {
	for _, f := range c.History.Faults {
		if len(f.Deaf) == 0 {
			continue
		}
		for _, a := range c.Attempts {
			if !slices.Contains(f.Deaf, a.Core) || c.commands[a.Command].first.Call <= f.From || a.Call >= f.To {
				continue
			}
			c.AskedOfDeaf++
			if a.Outcome == Committed && a.Return < f.To {
				c.breach(NoMinority, "%s acknowledged index %d at %s, though it was deaf", a.Core, a.Index, clock(a.Return))
			}
		}
	}
}

func (c *checker) checkReturns() {
	for _, r := range c.History.Returns {
		c.Report.Returns++
		if r.LastIndex < r.Owed {
			c.breach(CatchUp, "%s voted at index %d, though all others had had %d", r.Core, r.LastIndex, r.Owed)
		}
	}
}

// checkTiming measures from a command's acknowledgment or first delivery, whichever
// came first, to its delivery at each receiver that no fault excuses.
func (c *checker) checkTiming(timed bool) {
	for _, took := range c.Surveys {
		if c.SlowestSurvey = max(c.SlowestSurvey, took); timed && took > SurveyLimit {
			c.breach(PromptStatus, "it took %v", took)
		}
	}
	for _, r := range c.Readings {
		if r.Live == "" {
			continue
		}
		excuses := slices.DeleteFunc(slices.Clone(c.History.Faults), func(f Fault) bool {
			return !f.Stalls && !slices.Contains(f.Excused, r.Live)
		})
		for _, d := range r.Deliveries {
			cmd := c.at[d.Index]
			if cmd == nil {
				continue
			}
			wait := d.At - cmd.known
			if slices.ContainsFunc(excuses, func(f Fault) bool {
				return f.From < cmd.known+DeliveryLimit && cmd.known < f.To+catchUpTime
			}) {
				if wait > DeliveryLimit {
					c.ExcusedLate++
					c.SlowestExcused = max(c.SlowestExcused, wait)
				}
				continue
			}
			c.Owed++
			c.Slowest = max(c.Slowest, wait)
			if timed && wait > DeliveryLimit {
				c.breach(Timely, "%s delivered %d after %v, at %s", r.Live, d.Index, wait, clock(d.At))
				c.noteLate(cmd.known, r.Live, wait)
			}
		}
	}
}
