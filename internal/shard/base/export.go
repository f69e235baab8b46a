package base

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/base/trail"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write adds up to two rows ahead of the scan: its record and its result. A scan that went no faster would never end
// on a busy parent, so it owes so many rows for each commit.
const rowsPerCommit = 3

// export is the answer to one pull. It is read off the lane, from one state that is no older than lsn.
type export struct {
	table       *api.Table
	first, last uint64 // the child's hashes
	rows, bytes int
	// divides says that the pull may end inside a commit.
	divides bool
	// tables says that the child takes a table.
	tables bool
	lsn    api.LSN
	// trailBytes is how much of the trail goes along, and sealed says that writes are waiting.
	trailBytes int
	sealed     bool
	pulled     *wire.Pulled
}

// read goes through the dirty log first, and leaves the rows from the cursor on to the scan, which will find them no older.
func (e *export) read(space kv.Reader) {
	to := e.pulled.To
	commits := e.readChanged(space)
	behind := e.pulled.More
	if !to.Scanned {
		var rows int
		to.Cursor, rows = e.readScanned(space, to.Cursor)
		to.Scanned, to.Owed = to.Cursor == nil, uint64(max(int(to.Owed)+rowsPerCommit*commits-rows, 0))
		e.pulled.More, behind = behind || !to.Scanned, behind || !to.Scanned && to.Owed > 0
	}
	if to.Behind++; !behind {
		to.Behind = 0
	}
	isChilds := func(key []byte) bool { return e.wants(append([]byte{recordPrefix}, key...)) }
	trail.Rows(trailPrefix).Bequeath(space, e.pulled, e.trailBytes, e.sealed, isChilds)
}

func (e *export) wants(key []byte) bool {
	hash := hashOfRow(e.table, key)
	return e.first <= hash && hash <= e.last
}

// addScanned gives the child what it is to store of a row that the scan has met, and returns how many bytes that takes.
func (e *export) addScanned(key, value []byte) (size int) {
	var row *wire.Row
	switch p := e.pulled; {
	case key[0] == packPrefix:
		row = packForChild(value, e.first, e.last, p.To)
	case !e.wants(key):
	case e.tables && bytes.IndexByte(tabledPrefixes, key[0]) >= 0:
		if p.Table == nil {
			p.Table = make([]byte, 0, min(e.bytes, e.rows*(len(key)+len(value)))*9/8)
		}
		before := len(p.Table)
		p.Table = kv.Table(p.Table).With(key, valueForChild(key, value, p.To))
		return len(p.Table) - before
	default:
		row = rowForChild(key, bytes.Clone(value), p.To)
	}
	if row != nil {
		e.pulled.Scanned = append(e.pulled.Scanned, row)
	}
	return row.SizeVT()
}

// readChanged stops after the row that fills the pull. One transaction may have touched a hundred records, and each may
// have grown to a megabyte since. A child shows nothing before it has all rows, so it may hold a part of a commit.
func (e *export) readChanged(space kv.Reader) (commits int) {
	to, size := e.pulled.To, 0
	sent := map[string]bool{}
	for batch := readDirtyLog(space, to.Followed); len(batch) > 0; batch = readDirtyLog(space, to.Followed) {
		for _, commit := range batch {
			if commits >= e.rows || size > e.bytes {
				e.pulled.More = true
				return commits
			}
			for i, keys := uint32(0), commit.keys; len(keys) > 0; i++ {
				key, n := protowire.ConsumeBytes(keys)
				if keys = keys[n:]; i < to.FollowedKeys {
					continue
				}
				if e.divides && size > e.bytes {
					to.FollowedKeys, e.pulled.More = i, true
					return commits
				}
				if (to.Scanned || bytes.Compare(key, to.Cursor) < 0) && !sent[string(key)] && e.wants(key) {
					sent[string(key)] = true
					row := rowForChild(key, space.Get(key), to)
					e.pulled.Changed, size = append(e.pulled.Changed, row), size+row.SizeVT()
				}
			}
			to.Followed, to.FollowedKeys = commit.lsn, 0
			commits++
		}
	}
	to.Followed = max(to.Followed, e.lsn)
	return commits
}

// readScanned returns the key of the first row that it has not looked at, or nil, and how many it has.
func (e *export) readScanned(space kv.Reader, cursor []byte) (next []byte, rows int) {
	size := 0
	for _, prefix := range copiedPrefixes {
		from := []byte{prefix}
		if len(cursor) > 0 && cursor[0] > prefix {
			continue
		} else if len(cursor) > 0 && cursor[0] == prefix {
			from = cursor
		}
		space.Scan(from, []byte{prefix + 1}, false, func(key, value []byte) bool {
			if rows == e.rows || size > e.bytes {
				next = bytes.Clone(key)
				return false
			}
			rows++
			size += e.addScanned(key, value)
			return true
		})
		if next != nil {
			break
		}
	}
	return next, rows
}
