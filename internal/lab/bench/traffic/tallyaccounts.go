package traffic

import (
	"context"
	"hash/fnv"

	"github.com/ledgerline/ledgerline/internal/lab/bench/oracle"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
)

// emailValue is an account's value in a ledger.
func emailValue(a quillmart.Account) int64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(a.Email))
	return int64(hash.Sum64())
}

// tallyAccounts reads this part's share of the table. It also logs in to those accounts whose emails a run has given them.
func (t *tallier) tallyAccounts(ctx context.Context) error {
	var changed []quillmart.Account
	err := t.store.EachAccountOf(ctx, t.Part, func(a quillmart.Account) {
		value, loaded := emailValue(a), a.ID <= t.Data.Accounts
		if !loaded || a.Email != quillmart.Email(a.ID) {
			changed = append(changed, a)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.total.ByEmail.Add(a.ID, value); loaded {
			t.total.Accounts.Add(a.ID, value)
		} else {
			t.total.NewAccounts++
		}
	})
	if err != nil {
		return err
	}
	return t.logInTo(ctx, changed)
}

func (t *tallier) tallyEmails(ctx context.Context) error {
	return t.store.EachEmailOf(ctx, t.Part, func(entry, before quillmart.Account) {
		if entry.Email == before.Email {
			t.Oracle.Wrong(oracle.TwoOwners, "accounts %d and %d have %s", before.ID, entry.ID, entry.Email)
		}
		t.subtract(&t.total.ByEmail, entry.ID, emailValue(entry))
	})
}

// tallyWrittenEmails takes the table's word for an email that a write of unknown outcome may have changed.
func (t *tallier) tallyWrittenEmails(ctx context.Context) error {
	for a, sure := range t.Oracle.AllAccounts {
		if !sure {
			found, err := t.store.Account(ctx, a.ID)
			if err != nil {
				return err
			}
			a.Email = found.Email
		}
		t.subtract(&t.total.Accounts, a.ID, emailValue(a))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.total.NewAccounts -= t.Oracle.SignUps()
	return nil
}
