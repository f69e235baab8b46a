// Package quillmart is the shop that the demo and the benchmarks pretend to
// be: its schema, its data and a loader.
//
// Every record is a function of a seed and an id. So several machines can each
// load a part, and whoever reads a record can tell whether it is right.
package quillmart

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// The values of an order's status.
const (
	Open   = "open"
	Closed = "closed"
)

// Account is a record of the table accounts.
type Account struct {
	ID      int64
	Email   string
	Profile string
}

// Order is a record of the table orders.
type Order struct {
	ID        int64
	Merchant  int64
	Buyer     int64
	Open      bool
	UUID      bool  // its key is one
	CreatedAt int64 // microseconds since 1970
	Total     int64 // cents
	Note      string
}

// Status returns Open or Closed.
func (o Order) Status() string {
	if o.Open {
		return Open
	}
	return Closed
}

// Size says how much data there is. Ids start at 1, and merchant 1 is the busiest.
type Size struct {
	Accounts  int64 `json:"accounts"`
	Orders    int64 `json:"orders"`
	Merchants int64 `json:"merchants"`
	// The exponents of the Zipf laws that merchants and active accounts follow. 0 is uniform.
	MerchantSkew float64 `json:"merchant_skew"`
	AccountSkew  float64 `json:"account_skew"`
	// RecordBytes is the length of an account's profile, and of an order's note.
	RecordBytes int `json:"record_bytes"`
	// UUIDs gives the orders random keys in Ledgerline (uuid.go).
	UUIDs bool `json:"uuids,omitempty"`
}

// OneMachine is the size for benchmarks on one machine.
var OneMachine = Size{Accounts: 300_000, Orders: 1_000_000, Merchants: 10_000, MerchantSkew: 0.99, AccountSkew: 0.8, RecordBytes: 200}

// Check refuses a size that makes no shop.
func (s Size) Check() error {
	if s.Accounts < 1 || s.Merchants < 1 || s.Orders < 0 || s.MerchantSkew < 0 || s.AccountSkew < 0 || s.RecordBytes < 0 {
		return errors.New("a shop needs an account and a merchant, and no size or skew can be negative")
	}
	return nil
}

// A filler begins at one of so many random letters.
const letterBytes = 1 << 20

// The shop opened at this time, and took a loaded order every millisecond from then on.
var opening = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()

// Data makes the records of one seed. It is safe for concurrent use.
type Data struct {
	Size
	Seed      uint64
	merchants Zipf
	letters   string
}

// NewData returns the data of a seed.
func NewData(size Size, seed uint64) *Data {
	rng := rand.New(rand.NewPCG(seed, 0))
	letters := make([]byte, letterBytes+size.RecordBytes)
	for i := range letters {
		letters[i] = 'a' + byte(rng.IntN(26))
	}
	return &Data{size, seed, NewZipf(size.Merchants, size.MerchantSkew), string(letters)}
}

// Email returns the nth address. A loaded account has the one that its id numbers.
func Email(n int64) string {
	var buf [48]byte
	email := strconv.AppendInt(append(buf[:0], "customer"...), n, 10)
	return string(append(email, "@example.com"...))
}

// Account returns the account with this id, as it is first written.
func (d *Data) Account(id int64) Account {
	return Account{ID: id, Email: Email(id), Profile: d.Filler(d.hash(id, 0))}
}

// Order returns the loaded order with this id. Half of them are open.
func (d *Data) Order(id int64) Order {
	h := d.hash(id, 1)
	order := d.NewOrder(id, d.Merchant(float64(h>>11)/(1<<53)))
	order.Open = h&1 == 0
	return order
}

// NewOrder returns an open order for a merchant. Orders that are not loaded
// take the time, in microseconds, as their id. So ids rise with CreatedAt.
func (d *Data) NewOrder(id, merchant int64) Order {
	h := d.hash(id, 2)
	order := Order{
		ID: id, Merchant: merchant, Open: true, UUID: d.UUIDs, CreatedAt: id,
		Buyer: 1 + int64((h>>16)%uint64(d.Accounts)),
		Total: 100 + int64(h&0xffff),
		Note:  d.Filler(h >> 32),
	}
	if id < opening {
		order.CreatedAt = opening + id*1000
	}
	return order
}

// LastOrderBy returns the highest id that an order created by some time can have. Loaded orders have their times
// in the shop's first year, which has room for thirty billion.
func LastOrderBy(createdAt int64) int64 {
	if since := createdAt - opening; since < (365 * 24 * time.Hour).Microseconds() {
		return since / 1000
	}
	return createdAt
}

// Merchant turns a uniform number in [0, 1) into a merchant.
func (d *Data) Merchant(u float64) int64 { return d.merchants.Rank(u) }

// Filler turns a random number into the text that brings a record to its size.
func (d *Data) Filler(random uint64) string {
	return d.letters[random%letterBytes:][:d.RecordBytes]
}

func (d *Data) hash(id int64, purpose uint64) uint64 {
	return scramble(d.Seed + (uint64(id)*4+purpose)*0x9e3779b97f4a7c15)
}

// scramble is the finalizer of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Part is one of several machines' share of the ids: those that leave Index
// when divided by Count. As text it counts from one, like "2/5".
type Part struct{ Index, Count int64 }

// Whole is the only part of one.
var Whole = Part{0, 1}

// Owns reports whether an id is this part's.
func (p Part) Owns(id int64) bool { return p.Count == 1 || id%p.Count == p.Index }

// After returns the part's first id above the given one.
func (p Part) After(id int64) int64 { return id + p.Count - (id+p.Count-p.Index)%p.Count }

// Share returns how many of the ids from 1 to n are this part's.
func (p Part) Share(n int64) int64 { return (p.After(n) - p.After(0)) / p.Count }

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index+1, p.Count) }

// Set and Type make a Part a flag.
func (p *Part) Set(text string) error {
	var i, n int64
	if _, err := fmt.Sscanf(text, "%d/%d", &i, &n); err != nil || i < 1 || i > n {
		return errors.New("a part is written i/n, with i from 1 to n")
	}
	*p = Part{i - 1, n}
	return nil
}

// Type names the flag's argument.
func (*Part) Type() string { return "i/n" }
