package quota

import "slices"

// A few accounts that keep what they have leave no room for another's large request, and no rule for taking can mend that.
// So once an account has been refused less than an equal share, the pool is crowded, and shared by max-min fairness: nobody
// may grow beyond a level that leaves as much for a newcomer. Half of the spare makes up for those who are a little above it.
// Whoever stays higher still is keeping what others need.

const (
	// A refusal crowds the pool only if the account wanted no more than the capacity, divided by this. Two busy accounts do not.
	wantDivisor = 8
	// The pool is then crowded until nobody has been refused anything for so many ticks. Those whom the level holds back would take it all again.
	crowdedTicks = 240
	// An account hoards if it has held more than is tolerated for so many, in which others were still refused.
	hoardTicks = 8
	// The level rises by this part in a tick, or the first to come back would take it all again.
	riseDivisor = 16
)

type crowding struct {
	// level is 0 unless the pool is crowded.
	level int
	// leastRefused is the least that an account was not allowed to hold since the last tick, or 0.
	leastRefused int
	// calm counts the ticks since somebody was refused less than an equal share.
	calm int
	// quiet counts those since anybody was refused.
	quiet int
	// above has the accounts that hold so much, and for how many ticks they have.
	above map[Account]int
}

// Tick returns the accounts that hoard, whose owner must take back what they hold.
// It must be called a few times a second, or never: then the pool is never crowded.
func (p *Pool) Tick() (hoarders []Account) {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.loans.lately)
	for _, q := range p.queues {
		hoarders = append(hoarders, p.tickQueue(q)...)
	}
	return append(hoarders, p.tickCrowd()...)
}

func (p *Pool) tickCrowd() (hoarders []Account) {
	defer clear(p.wanting)
	refused := p.leastRefused
	if p.leastRefused = 0; refused == 0 && p.level == 0 {
		return nil
	}
	if p.quiet++; refused > 0 {
		p.quiet = 0
	}
	fair := p.fairShare(nil)
	if p.calm++; refused > 0 && refused <= min(fair, p.capacity/wantDivisor) {
		p.calm = 0
	} else if p.level == 0 || p.quiet > crowdedTicks {
		p.crowding = crowding{}
		return nil
	}
	if p.level == 0 {
		p.level = fair
	}
	// It is never so low as to refuse what it was made to allow, if that is fair. Those who were refused will grow to it.
	// If it did not reckon with that, the first of them would take all that a hoarder gave back, and be the next.
	p.level = min(p.fairShare(p.wanting), max(p.level+p.level/riseDivisor+1, min(refused, p.capacity/wantDivisor)))
	above := map[Account]int{}
	for a, held := range p.held {
		if held > p.tolerated(fair) {
			if above[a] = p.above[a] + 1; above[a] > hoardTicks && p.calm < hoardTicks {
				hoarders, above[a] = append(hoarders, a), 0
			}
		}
	}
	p.above = above
	return hoarders
}

// tolerated returns the most that an account may keep: a fair share, and its part of the spare that a crowded pool lends.
// So accounts that do not hoard always leave a newcomer a fair share. With any more, they could keep it out for good.
func (p *Pool) tolerated(fair int) int { return fair + fair*p.lent()/p.capacity }

// lent returns how far a crowded pool goes beyond its capacity. The rest of the spare stays for accounts that hold little.
func (p *Pool) lent() int { return p.spare / 2 }

// fairShare returns the level to which the accounts would have to be held, for as much again to be free.
// It takes the wanting ones to ask for everything, and the others for what they hold.
func (p *Pool) fairShare(wanting map[Account]bool) int {
	demands := make([]int, 0, len(p.held))
	for a, held := range p.held {
		if !wanting[a] {
			demands = append(demands, held)
		}
	}
	slices.Sort(demands)
	left, sharers := p.capacity, len(p.held)+1
	for _, held := range demands {
		if held*sharers > left {
			break
		}
		left, sharers = left-held, sharers-1
	}
	return max(left/sharers, 1)
}
