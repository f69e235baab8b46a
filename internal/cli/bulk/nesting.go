package bulk

// nesting follows the brackets of JSON that may be malformed, to tell where a value ends. Where it cannot tell it goes on,
// since a record that is left out is reported, and a fragment that is put destroys a record.
type nesting struct {
	objects, arrays int // that are open
	// last is the last byte that is no space, or 0 if there is none.
	last byte
	// stray says that there was a comma or a closing bracket outside any value.
	stray bool

	inString, escaped bool
	// quotedArrays counts the arrays that this line would have opened, were its strings no strings.
	quotedArrays int
}

func (n *nesting) scan(text []byte) {
	for _, b := range text {
		switch {
		case b == '\n':
			if n.inString { // A quote is missing somewhere, so what looked like strings may have been the rest.
				n.arrays += n.quotedArrays
			}
			n.inString, n.escaped, n.quotedArrays = false, false, 0
		case n.escaped:
			n.escaped = false
		case b == '"':
			n.inString = !n.inString
		case n.inString:
			n.scanQuoted(b)
		default:
			n.scanPlain(b)
		}
		if b != ' ' && b != '\t' && b != '\r' && b != '\n' {
			n.last = max(b, 1)
		}
	}
}

func (n *nesting) scanQuoted(b byte) {
	switch b {
	case '\\':
		n.escaped = true
	case '[':
		n.quotedArrays++
	case ']':
		n.quotedArrays = max(n.quotedArrays-1, 0)
	}
}

func (n *nesting) scanPlain(b byte) {
	switch {
	case b == '{':
		n.objects++
	case b == '[':
		n.arrays++
	case b == '}' && n.objects > 0:
		n.objects--
	case b == ']' && n.arrays > 0:
		n.arrays--
	case b == '}', b == ']', b == ',' && n.objects+n.arrays == 0:
		n.stray = true
	}
}

// goesOnWith reports whether the next line, which begins with a byte, may belong to the same value.
func (n *nesting) goesOnWith(first byte, indented bool) bool {
	switch {
	case oneOf(first, ",]}"): // One of these follows every nested value, also in a file that has lost its beginning.
		return true
	case n.arrays > 0, oneOf(n.last, ":["):
		return true
	case n.objects > 0:
		// In an object, another can only follow a colon. So this is the record after a line that was cut short.
		return first != '{' || indented
	}
	return n.last == ',' || n.stray && indented
}
