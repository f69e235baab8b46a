package schema

import (
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
)

const maxBackupNameBytes = 1 << 10

// CheckProgress checks the name in a note of progress. That is a consumer's, or without a table the place of a backup.
func CheckProgress(p *api.Progress) error {
	switch name := p.GetName(); {
	case p.GetTable() != "":
		return CheckConsumer(name)
	case name == "" || len(name) > maxBackupNameBytes || !utf8.ValidString(name):
		return invalid("a backup's name must be from 1 to %d bytes of UTF-8", maxBackupNameBytes)
	}
	return nil
}
