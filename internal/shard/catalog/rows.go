package catalog

import "github.com/ledgerline/ledgerline/internal/meta/version"

// A key in the space is one of these, then an id, a name or a slot of a ring. Each must be in rowKinds.
const (
	outcomeKey = 'a'
	droppedKey = 'd'
	// These three hold the times in request ids: see outcomes.go.
	forgottenKey = 'f'
	revokedKey   = 'g'
	keyBornKey   = 'h'
	// lastForgottenKey holds a version for each scope.
	lastForgottenKey = 'i'
	apiKeyKey        = 'k'
	nodeKey          = 'n'
	progressKey      = 'p'
	standbyKey       = 'q'
	retiredKey       = 'r'
	shardKey         = 's'
	tableKey         = 't'
)

// rowKinds says of each kind of row whether it is an object of the view. A whole catalog, as each era logs one, replaces
// those. The others are in no node's view, so nothing would bring them back.
var rowKinds = []struct {
	key    byte
	object bool
}{
	{outcomeKey, false}, {droppedKey, false}, {forgottenKey, false}, {revokedKey, false}, {keyBornKey, false}, {lastForgottenKey, false},
	{apiKeyKey, true}, {nodeKey, true}, {progressKey, false}, {standbyKey, false}, {retiredKey, false}, {shardKey, true}, {tableKey, true},
}

// deleteObjects makes room for a whole catalog of some format.
func (m *machine) deleteObjects(format uint32) {
	if version.Lacks(format, version.RowsAcrossEras) { // Another replica may run a release that deletes all rows in between too.
		m.space.DeleteRange([]byte{apiKeyKey}, []byte{tableKey + 1})
		return
	}
	for _, kind := range rowKinds {
		if kind.object {
			m.space.DeleteRange([]byte{kind.key}, []byte{kind.key + 1})
		}
	}
}
