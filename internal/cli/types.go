package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/describe"
)

const typeHelp = " must hold, as FIELD=KIND or FIELD=KIND:MAX_BYTES, with text, number or bytes (may be repeated)"

// parseTypes reads the values of --type.
func parseTypes(texts []string) ([]*api.FieldType, error) {
	var types []describe.Type
	for _, text := range texts {
		field, kind, _ := strings.Cut(text, "=")
		kind, limit, limited := strings.Cut(kind, ":")
		maxBytes, err := strconv.ParseUint(limit, 10, 32)
		if limited && err != nil {
			return nil, fmt.Errorf("%q is not a type such as email=text:254", text)
		}
		types = append(types, describe.Type{Field: field, Kind: kind, MaxBytes: uint32(maxBytes)})
	}
	return describe.FieldTypes(types)
}
