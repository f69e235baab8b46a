package archive

import "fmt"

// NoteEras must come before the copy is extended to a cut. It takes the digests of the shards' eras from before the cut
// was chosen, and from after it was read. An era that began in between may have lost writes on either side of the cut,
// so it puts both sides in doubt.
func (c *Copy) NoteEras(before, after uint64, cutUs int64) {
	if c.Eras != 0 && c.Eras != after {
		c.Doubts = append(c.Doubts, Span{AfterUs: c.ThroughUs, BeforeUs: cutUs})
	}
	c.Eras = before
}

// CheckDoubts refuses a moment at which the table may have had writes that the cluster lost before the backup read them.
func (c *Copy) CheckDoubts(atUs int64) error {
	for _, span := range c.Doubts {
		if span.AfterUs < atUs && atUs < span.BeforeUs {
			return fmt.Errorf("between %s and %s, shards of table %q restarted after a power cut, a restore of directories "+
				"or a give-up, so the backup lacks any writes that they lost then; choose one of those moments, or add --accept-lost-writes",
				Moment(span.AfterUs), Moment(span.BeforeUs), c.Table)
		}
	}
	return nil
}
