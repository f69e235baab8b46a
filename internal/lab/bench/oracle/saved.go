package oracle

import (
	"encoding/gob"
	"errors"
	"io"

	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// To learn what earlier runs have left, each part would read every open order and account of all parts. A part that
// saves what it knows at the end of a run reads nothing, and also holds the store to the writes of that run.

// savedHead is followed by one savedBook for each merchant.
type savedHead struct {
	Size         quillmart.Size
	Seed         uint64
	Part         quillmart.Part
	SettledAfter int64
	Signups      int64
	// Accounts has those that have had any change of email, by their places.
	Accounts map[int]savedAccount
}

type savedAccount struct {
	Email, Former string
	Changes       uint32
}

type savedBook struct {
	Open, Unsure, FirstSettled []int64
	Settled, SettledBefore     int64
}

// Save writes what the oracle knows of the store. Call it while nothing runs.
func (o *Oracle) Save(w io.Writer) error {
	head := savedHead{o.data.Size, o.data.Seed, o.part, o.settledAfter, o.signups.Load(), map[int]savedAccount{}}
	for i := range o.accounts {
		if a := &o.accounts[i]; a.email != "" || a.changes > 0 {
			head.Accounts[i] = savedAccount{a.email, a.former, a.changes}
		}
	}
	out := gob.NewEncoder(w)
	err := out.Encode(head)
	for merchant := int64(1); merchant <= o.data.Merchants && err == nil; merchant++ {
		b := &o.books[merchant]
		err = out.Encode(savedBook{o.OpenOrders(merchant), o.UnsureOrders(merchant), b.firstSettled, b.settled, b.settledBefore})
	}
	return err
}

// Recall gives a new oracle what another has saved, in place of Settle, HasOrder and HasAccount.
func (o *Oracle) Recall(r io.Reader) error {
	in := gob.NewDecoder(r)
	var head savedHead
	if err := in.Decode(&head); err != nil {
		return err
	} else if head.Size != o.data.Size || head.Seed != o.data.Seed || head.Part != o.part {
		return errors.New("it is of another seed, size or part")
	}
	o.settledAfter = head.SettledAfter
	o.signups.Store(head.Signups)
	for i, saved := range head.Accounts {
		a := &o.accounts[i]
		a.email, a.former, a.changes = saved.Email, saved.Former, saved.Changes
	}
	for merchant := int64(1); merchant <= o.data.Merchants; merchant++ {
		var saved savedBook
		if err := in.Decode(&saved); err != nil {
			return err
		}
		b := &o.books[merchant]
		b.settled, b.settledBefore, b.entries = saved.Settled, saved.SettledBefore, make([]entry, len(saved.Open))
		b.firstSettled = saved.FirstSettled
		for i, id := range saved.Open {
			b.entries[i] = entry{id: id, opened: longAgo, closing: never, closed: never}
		}
		for _, id := range saved.Unsure {
			b.noteUnsure(id)
		}
	}
	return nil
}
