package forced

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewater.example/tidewater/internal/consensus/agree"
	"tidewater.example/tidewater/internal/consensus/paxos"
	"tidewater.example/tidewater/internal/consensus/record"
	"tidewater.example/tidewater/internal/stream"
)

// The settings of agreement.
var (
	patienceKnob     = knob("patience_seconds", 0, 10)
	beatKnob         = knob("beat_seconds", 0, 2)
	batchEveryKnob   = knob("batch_every_seconds", 0, 1)
	proposeEveryKnob = knob("propose_every_seconds", 0, 1)
	sealEveryKnob    = knob("seal_every_seconds", 0, 2)
	pullWaitKnob     = knob("batch_pull_wait_seconds", 0, 2)
	openBytesKnob    = knob("open_bytes", 0, 1<<30)
	flightBytesKnob  = knob("flight_bytes", 0, 1<<30)
	sealBytesKnob    = knob("seal_bytes", 0, 16<<20)
	partBytesKnob    = knob("part_bytes", 0, 256<<10)
	// whimsKnob is how often a second a core nominates anyone, for no reason.
	whimsKnob = knob("whims_per_second", 0, 20)
	// lotteryKnob is the share of other choices, such as routes, left to chance.
	lotteryKnob = knob("lottery_share", 0, 1)
)

// AgreementPolicy is a paxos.Policy whose Set method forces settings at run time.
type AgreementPolicy struct {
	*Panel
	*agree.Tuner
	plannedAt time.Duration
}

// Agreement returns a policy that tunes itself wherever settings leave it free.
func Agreement(settings Settings, random *rand.Rand) *AgreementPolicy {
	return &AgreementPolicy{Panel: NewPanel(settings, random), Tuner: agree.New()}
}

// Plan implements paxos.Policy.
func (p *AgreementPolicy) Plan(v *paxos.View) paxos.Plan {
	forced, isForced := p.Suspicion(v.Now, patienceKnob)
	plan := p.PlanWith(v, func(tuned time.Duration) time.Duration {
		if isForced {
			return forced
		}
		return tuned
	})
	p.forceTime(v.Now, beatKnob, &plan.Beat)
	p.forceTime(v.Now, batchEveryKnob, &plan.BatchEvery)
	p.forceTime(v.Now, proposeEveryKnob, &plan.ProposeEvery)
	p.forceTime(v.Now, sealEveryKnob, &plan.SealEvery)
	p.forceBytes(v.Now, openBytesKnob, &plan.OpenBytes)
	p.forceBytes(v.Now, flightBytesKnob, &plan.FlightBytes)
	p.forceBytes(v.Now, sealBytesKnob, &plan.SealBytes)
	if bytes, ok := p.Value(v.Now, partBytesKnob); ok {
		plan.Grain = stream.GrainFor(int(bytes))
	}
	if p.byLot(v.Now) {
		plan.Opinion.Deaf, plan.Opinion.Gone = p.anyCores(v), p.anyCores(v)
		plan.Tree[v.Self], plan.Tree[p.anyCore(v.All)] = p.anyCores(v), p.anyCores(v)
		half := p.anyCores(v)
		plan.Benched, plan.Covered = half&p.anyCores(v), p.anyCores(v)
		plan.Opinion.Seldom = p.anyCores(v)
		plan.Opinion.SeldomEvery = time.Duration(p.random.Int64N(int64(time.Second)))
		plan.Opinion.Late, plan.Opinion.Parent = p.random.IntN(2) == 0, paxos.Only(p.anyCore(v.All))
		plan.Pass, plan.Opinion.Ahead = p.random.IntN(2) == 0, p.random.IntN(2) == 0
		plan.FeedRate = 1 << p.random.IntN(40) >> 1
		plan.WindowBytes, plan.Opinion.Price[p.anyCore(v.All)] = 1<<p.random.IntN(30), time.Duration(p.random.Int64N(int64(time.Second)))
		plan.Opinion.Successor, plan.Opinion.Fit, plan.Opinion.Complains = p.anyCore(v.All), p.random.IntN(2) == 0, p.random.IntN(2) == 0
	}
	if whims, _ := p.Value(v.Now, whimsKnob); p.random.Float64() < whims*(v.Now-p.plannedAt).Seconds() {
		plan.Nominate, plan.Opinion.Successor = true, p.anyCore(v.All)
	}
	p.plannedAt = v.Now
	return plan
}

// Pull implements paxos.Policy.
func (p *AgreementPolicy) Pull(v *paxos.View, lack paxos.Lack) (record.Core, time.Duration) {
	from, wait := p.Tuner.Pull(v, lack)
	p.forceTime(v.Now, pullWaitKnob, &wait)
	if p.byLot(v.Now) {
		from = p.anyCore(v.All)
	}
	return from, wait
}

func (p *AgreementPolicy) forceTime(now time.Duration, k Knob, setting *time.Duration) {
	if forced, ok := p.Duration(now, k); ok {
		*setting = forced
	}
}

func (p *AgreementPolicy) forceBytes(now time.Duration, k Knob, setting *int) {
	if forced, ok := p.Value(now, k); ok {
		*setting = int(forced)
	}
}

func (p *AgreementPolicy) byLot(now time.Duration) bool {
	share, ok := p.Value(now, lotteryKnob)
	return ok && p.random.Float64() < share
}

func (p *AgreementPolicy) anyCore(all paxos.Set) record.Core {
	return slices.Collect(all.All())[p.random.IntN(all.Len())]
}

func (p *AgreementPolicy) anyCores(v *paxos.View) paxos.Set {
	return paxos.Set(p.random.Uint32()) & v.All
}
