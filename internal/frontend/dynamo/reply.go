package dynamo

import (
	"encoding/base64"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/record"
)

// maxTokenBytes leaves room for the cursor of a table with the most shards.
const maxTokenBytes = 1 << 20

// answerObjects adds a list of objects, whose members a function adds. It stops if the caller runs out of room.
func (c *call) answerObjects(name string, count int, fill func(i int)) {
	c.member(name)
	c.reply = append(c.reply, '[')
	for i := 0; i < count && !c.overdrawn; i++ {
		c.reply = append(attribute.Separate(c.reply), '{')
		fill(i)
		c.reply = append(c.reply, '}')
	}
	c.reply = append(c.reply, ']')
}

// answerRead is answerItem for one of many items of a read, and so fails the call if the caller runs out of room.
func (c *call) answerRead(name string, item record.Doc) {
	c.member(name)
	c.turns.Do(len(item), func() { c.overdrawn = !c.appendItem(item) || c.overdrawn })
}

func (c *call) answerText(name, value string) {
	c.member(name)
	c.reply = attribute.AppendString(c.reply, value)
}

// answerToken adds an opaque text that says where a reader is. It gives no rights, so it need not be sealed.
func (c *call) answerToken(name string, place any) error {
	b, err := json.Marshal(place)
	c.answerText(name, base64.RawURLEncoding.EncodeToString(b))
	return err
}

func decodeToken(token string, place any) (ok bool) {
	if len(token) > maxTokenBytes {
		return false
	}
	b, err := base64.RawURLEncoding.DecodeString(token)
	return err == nil && json.Unmarshal(b, place) == nil
}
