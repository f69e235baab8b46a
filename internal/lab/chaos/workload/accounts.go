package workload

import (
	"fmt"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Every recorder fights over the same few accounts and values.
const (
	hotAccounts = 24
	hotEmails   = 32
	hotHandles  = 32
	hotCodes    = 4
)

func hotEmail(n int) string { return fmt.Sprintf("hot%d@example.com", n) }

func (k *worker) email() string {
	email := hotEmail(k.rng.IntN(hotEmails))
	if k.chance(20) {
		return strings.ToUpper(email)
	}
	return email
}

func (k *worker) handle() string { return fmt.Sprint("handle", k.rng.IntN(hotHandles)) }

func newAccount(id int64) record {
	return record{"id": id, "email": fmt.Sprintf("user%d@example.com", id), "code": id}
}

func (k *worker) lookUp(index string, match record) *history.Op {
	return k.Query(&api.QueryRequest{Table: k.Accounts, Index: index, Match: match.Encode()})
}

func (k *worker) signUp() {
	k.account = newAccount(k.id())
	if k.chance(30) {
		k.account["email"] = k.email()
	}
	req := k.put(k.Accounts, k.account)
	req.IfAbsent = true
	k.write(req)
	if k.chance(50) {
		k.lookUp(ByEmail, k.account.Pick("email"))
	}
}

func (k *worker) login() {
	wanted := record{"email": k.email(), "handle": k.handle(), "code": -1 - k.rng.Int64N(hotCodes)}
	if k.chance(30) {
		// Any account that this recorder may have made, however long ago.
		wanted = with(wanted, newAccount(int64(k.Part+1)*1e9+k.rng.Int64N(k.serial.Load()+1)))
	} else if k.account != nil && k.chance(20) {
		wanted = with(wanted, k.account)
	}
	if x := k.building.Load(); x != nil && x.Unique && k.chance(40) {
		k.lookUp(x.Name, wanted.Pick(x.Partition...))
	} else if k.chance(20) {
		k.lookUp(ByHandle, wanted.Pick("handle"))
	} else if found := k.lookUp(ByEmail, wanted.Pick("email")); len(found.Rows) > 0 && k.chance(25) {
		k.evict(found.Rows[0].Record)
	}
}

// evict frees an account's email, and has another account take it at once.
func (k *worker) evict(owner record) {
	id, _ := owner["id"].(int64)
	if k.chance(50) {
		k.write(k.delete(k.Accounts, id))
	} else {
		k.write(k.update(k.Accounts, id, record{"email": newAccount(k.id())["email"]}))
	}
	k.write(k.update(k.Accounts, k.rng.Int64N(hotAccounts), owner.Pick("email")))
}

func (k *worker) fightOverAccount() { k.writeHotAccount(k.rng.Int64N(hotAccounts)) }

func (k *worker) writeHotAccount(id int64) {
	account := with(newAccount(id), record{"email": k.email()})
	if k.chance(50) {
		account["handle"] = k.handle()
	}
	if k.chance(8) {
		account["code"] = -1 - k.rng.Int64N(hotCodes)
	}
	var req *api.WriteRequest
	switch k.rng.IntN(8) {
	case 0, 1, 2:
		req = k.put(k.Accounts, account)
	case 3:
		req = k.delete(k.Accounts, id)
	case 4:
		req = k.update(k.Accounts, id, account.Pick("code"))
		req.Remove = []string{"handle"}
	default:
		req = k.update(k.Accounts, id, account.Pick("email", "handle"))
	}
	k.write(k.conditional(req, id))
}

// crossEmails has two accounts trade emails, by way of a third that is free.
func (k *worker) crossEmails() {
	a := k.Get(k.Accounts, record{"id": k.rng.Int64N(hotAccounts)})
	b := k.Get(k.Accounts, record{"id": k.rng.Int64N(hotAccounts)})
	if a.Failure != "" || b.Failure != "" {
		return
	}
	first, second := a.Rows[0].Record, b.Rows[0].Record
	k.write(k.update(k.Accounts, first["id"], newAccount(k.id()).Pick("email")))
	k.write(k.update(k.Accounts, second["id"], first.Pick("email")))
	k.write(k.update(k.Accounts, first["id"], second.Pick("email")))
}
