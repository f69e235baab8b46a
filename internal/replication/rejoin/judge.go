package rejoin

// meeting is what matters about two replicas when one hears from the other. "Other" is the sender.
// lineage.go says what makes a disk stale, and meet.go works these facts out.
type meeting struct {
	// misinformed says that this replica is empty, and has its vector from a disk that the other shows to be stale.
	// otherMisinformed says the same of the other.
	misinformed, otherMisinformed bool
	// bringsUnsavedGiveUp says that the other's vector has a give-up which is later than this node's saved view.
	bringsUnsavedGiveUp bool
	// accused says that a current disk has found this replica stale, and that this message does not take that back.
	accused bool
	// parted says that both disks are current, and yet this one has committed past a restart of the other's.
	parted bool
	// stale says that the other's history has gone on without this disk, and otherStale the reverse.
	stale, otherStale bool
	// otherGivenUp says that the other knows that it is given up, or will know as soon as it has this node's view.
	otherGivenUp bool
	// viewMayLackGiveUp says that the other may have been given up, and this replica cannot tell or act on that yet.
	viewMayLackGiveUp bool
	// otherAbandoned says that the catalog has given the other up and dropped it, and this replica's vector lacks that.
	otherAbandoned bool
	// empty says that this replica holds nothing, and adopted that it has taken another's history to judge by.
	empty, adopted bool
	// otherTrusted says that the other's disk is current or empty, and so is no old copy.
	otherTrusted bool
}

// verdict is what a replica does about another's question, answer or vector.
type verdict int

const (
	// The first three are reached without comparing the two histories.
	forgetVector verdict = iota
	correctOther
	postpone

	// These leave the message unheeded too.
	ignoreParted
	standOff
	ignore
	tellOther
	awaitView
	giveOtherUp
	giveWay

	// After these two the message counts.
	adoptHistory
	heed
)

func (v verdict) byHistory() bool { return v > postpone }

func (v verdict) heeds() bool { return v >= adoptHistory }

// rules holds every verdict. The first rule that applies decides.
var rules = []struct {
	applies func(meeting) bool
	verdict verdict
}{
	// An empty replica took its vector from a disk that has turned out to be stale. That vector could supersede an
	// intact replica by its own abandoned past, so it is forgotten, and nobody else takes it.
	{func(m meeting) bool { return m.misinformed }, forgetVector},
	{func(m meeting) bool { return m.otherMisinformed }, correctOther},

	// A disk that has acted on a give-up must also have a view that shows it, in case a restore undoes the give-up.
	// The sender will repeat its message.
	{func(m meeting) bool { return m.bringsUnsavedGiveUp }, postpone},
	{func(m meeting) bool { return m.accused }, postpone},

	// Two current disks part only if the catalog has dropped one of them, whose view will soon show that.
	{func(m meeting) bool { return m.parted }, ignoreParted},

	// Each is stale to the other. Both wait, for a third disk that is current or for an operator.
	{func(m meeting) bool { return m.stale && m.otherStale }, standOff},

	// A stale replica is told so, and gives way. But none is to give up its state for a replica that has no state.
	{func(m meeting) bool { return m.otherStale && m.empty }, ignore},
	{func(m meeting) bool { return m.otherStale }, tellOther},

	// This replica is stale only if the shard goes on from the other. It will not if that one was given up, and this
	// may then be the best copy that is left. So it gives way only by a view that would show such a give-up.
	{func(m meeting) bool { return m.stale && m.otherGivenUp }, ignore},
	{func(m meeting) bool { return m.stale && m.viewMayLackGiveUp }, awaitView},
	{func(m meeting) bool { return m.stale && m.otherAbandoned }, giveOtherUp},
	{func(m meeting) bool { return m.stale }, giveWay},

	// An empty replica has no history to judge by. It adopts this current disk's, so that it refuses a stale disk's
	// vector instead of spreading it.
	{func(m meeting) bool { return m.empty && !m.adopted && m.otherTrusted }, adoptHistory},
}

func judge(m meeting) verdict {
	for _, rule := range rules {
		if rule.applies(m) {
			return rule.verdict
		}
	}
	return heed
}
