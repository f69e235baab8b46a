package bulk

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/record"
)

// CSV has only text, and a record has kinds: the number 7 and the text "7" are different keys. A cell cannot show its
// kind alone, or the postcode 10115 would be a number and 01067 text. So a whole column has one kind.

// cellKinds convert a cell that is not empty. They return nil if it is not of their kind.
var cellKinds = map[string]func(cell string) record.Value{
	"text":          record.Text,
	"number":        func(cell string) record.Value { return number(cell, ",", ".") },
	"decimal-comma": func(cell string) record.Value { return number(cell, ".", ",") },
	"bool":          boolean,
	"bytes": func(cell string) record.Value {
		if value := bytea(cell); value != nil {
			return value
		}
		if data, err := base64.StdEncoding.DecodeString(cell); err == nil {
			return record.Bytes(data)
		}
		return nil
	},
	"json": func(cell string) record.Value {
		if value, err := record.ValueFromJSON([]byte(cell)); err == nil {
			return value
		}
		return nil
	},
}

// boolean also reads those of PostgreSQL and MySQL.
func boolean(cell string) record.Value {
	switch strings.ToLower(strings.TrimSpace(cell)) {
	case "true", "t", "1":
		return record.Bool(true)
	case "false", "f", "0":
		return record.Bool(false)
	}
	return nil
}

// bytea reads bytes as PostgreSQL writes them.
func bytea(cell string) record.Value {
	if digits, marked := strings.CutPrefix(cell, `\x`); marked {
		if data, err := hex.DecodeString(digits); err == nil {
			return record.Bytes(data)
		}
	}
	return nil
}

var (
	// In anyNumber an underscore stands between groups of digits. Its parts are the sign, the whole part and the rest.
	anyNumber = regexp.MustCompile(`^(?:\+|(-))?0*(\d+|[1-9]\d{0,2}(?:_\d{3})+)((?:\.\d+)?(?:[eE][-+]?\d+)?)$`)
	// numberLike also matches what is a number only in some country, or may be a product's code, such as 12E3.
	numberLike = regexp.MustCompile(`^[-−]?(\d{1,3}([,.' \x{a0}\x{202f}]\d{3})+([.,]\d+)?|\d*[.,]?\d+)([eE][-+]?\d+)?$`)
)

// number reads a cell by its sign for groups of thousands and its decimal point.
func number(cell, group, point string) record.Value {
	if cell = strings.TrimSpace(cell); point == "." && shapeOf(cell).isNumber() {
		return record.Number(cell)
	}
	usual := strings.NewReplacer(group, "_", " ", "_", "'", "_", "\u00a0", "_", "\u202f", "_", point, ".", "−", "-")
	if parts := anyNumber.FindStringSubmatch(usual.Replace(cell)); parts != nil {
		return record.Number(parts[1] + strings.ReplaceAll(parts[2], "_", "") + parts[3])
	}
	return nil
}

// shape is what a cell looks like.
type shape int

const (
	plainNumber   shape = iota // -12.5
	threeDecimals              // 1.234, which is over a thousand where the decimal point is a comma
	leadingZero                // 01067
	localNumber                // 1,5 or 1 000 or 1.2E+15
	truthValue
	truthLetter // t
	hexBytes    // \x00ff
	words
	shapes
)

func (s shape) isNumber() bool { return s == plainNumber || s == threeDecimals }

func shapeOf(cell string) shape {
	digits := func(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
	whole, decimals, pointed := strings.Cut(strings.TrimPrefix(cell, "-"), ".")
	switch plain := digits(whole) && (!pointed || digits(decimals)); {
	case plain && len(whole) > 1 && whole[0] == '0':
		return leadingZero
	case plain && len(decimals) == 3 && len(whole) <= 3 && whole != "0":
		return threeDecimals
	case plain:
		return plainNumber
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		return truthValue
	case cell == "t", cell == "f":
		return truthLetter
	case bytea(cell) != nil:
		return hexBytes
	case numberLike.MatchString(cell):
		return localNumber
	}
	return words
}

// column is one field of a CSV file.
type column struct {
	name string
	// kind is a key of cellKinds, or empty until settle.
	kind string
	// blank says that it has only white space, and that nothing else tells its kind.
	blank bool
	// declaredNumber says that the table or an index takes only numbers, and held what the table's records have.
	declaredNumber bool
	held           []record.Kind
	seen           [shapes]sightings
	// guessed says that a unique index has the field, and that neither the user nor a definition names its kind.
	guessed bool
	// given counts the values of such a column that have been read for writing.
	given uint
	// commas has the cells that are another number, or only then a number, if a comma is the decimal point.
	commas sightings
	// spellings is nil unless the column is a field of the key.
	spellings *spellings
}

// spellings finds out whether two different cells may be the same number, as the sections 1.1 and 1.10 are.
// That takes a number whose decimals end in a zero, and numbers with different counts of decimals.
type spellings struct {
	padded   sightings
	decimals map[int]bool
}

func (s *spellings) see(number string, line int64) {
	_, decimals, _ := strings.Cut(number, ".")
	if len(s.decimals) < 2 {
		s.decimals[len(decimals)] = true
	}
	if strings.HasSuffix(decimals, "0") {
		s.padded.add(number, line)
	}
}

func (s *spellings) mayCollide() bool { return s != nil && s.padded.count > 0 && len(s.decimals) > 1 }

// sightings counts a column's cells of one shape, and keeps the first for a message.
type sightings struct {
	count, line int64
	first       string
}

func (s *sightings) add(cell string, line int64) {
	if s.count++; s.count == 1 {
		s.first, s.line = cell, line
	}
}

func (c *column) see(cell string, line int64) {
	if cell = strings.TrimSpace(cell); c.kind != "" || cell == "" {
		return
	}
	looks := shapeOf(cell)
	if looks == localNumber || looks == words && c.declaredNumber {
		if other := number(cell, ".", ","); other != nil && !record.Equal(other, number(cell, ",", ".")) {
			c.commas.add(cell, line)
		}
	}
	if c.seen[looks].add(cell, line); c.spellings != nil && looks.isNumber() {
		c.spellings.see(cell, line)
	}
}

// holds reports whether a cell is a value. White space is one among text, and elsewhere only pads an empty cell.
func (c *column) holds(cell string) bool {
	return filled(cell) || cell != "" && c.name != "" && c.kind == "text" && !c.blank
}

// settle gives the column a kind by all that it has seen, or says why the user must.
func (c *column) settle(separator rune) error {
	var all int64
	for _, s := range c.seen {
		all += s.count
	}
	switch {
	case c.kind != "":
		return nil
	case c.declaredNumber:
		return c.settleNotation(separator)
	case slices.Equal(c.held, []record.Kind{record.KindText}):
		c.kind = "text"
		return nil
	case all == 0:
		c.kind, c.blank = "text", true
		return nil
	case c.seen[truthLetter].count == all:
		return c.settleDumped(c.seen[truthLetter], "bool", record.KindBool)
	case c.seen[hexBytes].count == all:
		return c.settleDumped(c.seen[hexBytes], "bytes", record.KindBytes)
	}
	if err := c.infer(all, separator); err != nil {
		return err
	}
	return c.checkHeld()
}

// settleDumped is for a column that may be text, or of a kind that PostgreSQL writes in that way.
func (c *column) settleDumped(s sightings, name string, kind record.Kind) error {
	if c.kind = name; slices.Equal(c.held, []record.Kind{kind}) {
		return nil
	}
	const text = "column %q can be read in two ways: line %d has %.40q; add --type %q if it is from PostgreSQL, or %q"
	return fmt.Errorf(text, c.name, s.line, s.first, c.name+"="+name, c.name+"=text")
}

func (c *column) settleNotation(separator rune) error {
	c.kind = "number"
	s := c.commas
	if s.count == 0 && separator != ',' {
		s = c.seen[threeDecimals]
	}
	if s.count == 0 {
		return nil
	}
	const text = "the numbers of column %q can be read in two ways: line %d has %.40q; add --type %q for 1,234.5, or %q for 1.234,5"
	return fmt.Errorf(text, c.name, s.line, s.first, c.name+"=number", c.name+"=decimal-comma")
}

// checkHeld refuses to give a field another kind than the table's records have. A unique index would take both 7 and "7".
func (c *column) checkHeld() error {
	kind := map[string]record.Kind{"text": record.KindText, "number": record.KindNumber, "bool": record.KindBool}[c.kind]
	other := slices.IndexFunc(c.held, func(k record.Kind) bool { return k != kind })
	if other < 0 || !c.guessed && slices.Contains(c.held, kind) {
		return nil
	}
	var s sightings
	for _, telling := range []shape{plainNumber, threeDecimals, truthValue, localNumber, truthLetter, hexBytes, words, leadingZero} {
		if c.seen[telling].count > 0 {
			s = c.seen[telling]
		}
	}
	const text = "column %q looks like %v, since line %d has %.40q, but a record of the table has %v there; add --type %q to name its kind"
	return fmt.Errorf(text, c.name, kind, s.line, s.first, c.held[other], c.name+"=KIND")
}

// infer goes by the column's cells alone.
func (c *column) infer(all int64, separator rune) error {
	numbers := c.seen[plainNumber].count + c.seen[threeDecimals].count + c.seen[localNumber].count
	// A spreadsheet separates by something else than commas where those are decimal points. A column of
	// which no more than half looks like numbers is one of names or codes, some of which happen to be digits.
	doubtful := []shape{words, truthValue, truthLetter, hexBytes, localNumber}
	if separator != ',' {
		doubtful = append(doubtful, threeDecimals)
	}
	switch {
	case c.seen[truthValue].count == all:
		c.kind = "bool"
	case c.seen[leadingZero].count > 0 || 2*numbers <= all:
		c.kind = "text"
	default:
		c.kind = "number"
		for _, odd := range doubtful {
			if s := c.seen[odd]; s.count > 0 {
				return c.ambiguity(s)
			}
		}
		if c.spellings.mayCollide() {
			return c.ambiguity(c.spellings.padded)
		}
	}
	return nil
}

func (c *column) ambiguity(s sightings) error {
	const text = "column %q may hold numbers or text: line %d has %.40q; " +
		"add --type %q, or with number for 1,234.5 or decimal-comma for 1.234,5"
	return fmt.Errorf(text, c.name, s.line, s.first, c.name+"=text")
}
