package cli

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"
)

// nameList is a flag that takes names with commas between them. In "a, b" the second would be " b", which no record has.
type nameList struct{ pflag.Value }

func (l nameList) Set(text string) error {
	if strings.Contains(text, ", ") && !strings.Contains(text, `"`) {
		return errors.New("leave out the space after the comma, or put a name that begins with one in double quotes")
	}
	return l.Value.Set(text)
}

func refuseSpacesInList(flag *pflag.Flag) {
	if flag.Value.Type() != "stringSlice" {
		return
	}
	if flag.Value = (nameList{flag.Value}); flag.DefValue == "[]" {
		flag.DefValue = "" // The help would show it.
	}
}
