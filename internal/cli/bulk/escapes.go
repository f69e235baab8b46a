package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
)

// PostgreSQL's COPY and MySQL's INTO OUTFILE put a backslash before what would end a cell. Package csv has no such setting.

const escapesAdvice = `if a backslash begins an escape, as in a dump of PostgreSQL or MySQL, add --escapes`

// endOfCopy is the line with which pg_dump ends a table.
const endOfCopy = `\.`

// unescape returns what a backslash before a byte stands for, and false if no dump has that.
func unescape(c, separator byte) (byte, bool) {
	const written, meant = "0Zbfnrtv\\\"'\n\r", "\x00\x1a\b\f\n\r\t\v\\\"'\n\r"
	if i := strings.IndexByte(written, c); i >= 0 {
		return meant[i], true
	}
	return c, c == separator
}

func (r *csvRows) readEscaped() (row, error) {
	next := row{line: r.counted + 1}
	var text strings.Builder
	for goesOn := true; goesOn; {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) && text.Len() > 0 {
			return row{}, fmt.Errorf("the input ends within the row of line %d", next.line)
		} else if err != nil {
			return row{}, err
		}
		text.WriteString(line)
		line = strings.TrimSuffix(line, "\n")
		goesOn = (len(line)-len(strings.TrimRight(line, `\`)))%2 == 1
	}
	next.text = text.String()
	if r.lineEnd == "" && strings.HasSuffix(next.text, "\r\n") { // MySQL leaves a CR in a cell as it is, so only the first row tells.
		r.lineEnd = "\r\n"
	}
	r.lineEnd = cmp.Or(r.lineEnd, "\n")
	rest, ended := strings.CutSuffix(next.text, r.lineEnd)
	if bare, fed := strings.CutSuffix(rest, "\n"); !ended && fed {
		if rest = bare; rest != "" && rest != endOfCopy {
			const text = "line %d ends in LF and the first row in CR LF, so a CR may be part of a value or not; write those that are as \\r"
			return row{}, fmt.Errorf(text, next.line)
		}
	}
	for more := rest != endOfCopy; more; {
		cell, size, err := r.escapedCell(rest)
		if err != nil {
			return row{}, fmt.Errorf("line %d: %w", next.line, err)
		}
		next.cells, next.written = append(next.cells, cell), append(next.written, rest[:size])
		if rest, more = strings.CutPrefix(rest[size:], string(r.parser.Comma)); !more && rest != "" {
			return row{}, fmt.Errorf("line %d has a quote within a cell; %s", next.line, ordinaryQuotesAdvice)
		}
	}
	return next, nil
}

// escapedCell returns the first cell of some text, and how many bytes of the text that takes.
func (r *csvRows) escapedCell(text string) (string, int, error) {
	separator, enclosed := byte(r.parser.Comma), r.quoted && strings.HasPrefix(text, `"`)
	if rest, null := strings.CutPrefix(text, escapedNull); null && (rest == "" || rest[0] == separator) {
		return escapedNull, len(escapedNull), nil
	}
	var cell strings.Builder
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case enclosed && i == 0:
		case enclosed && c == '"' && strings.HasPrefix(text[i+1:], `"`):
			cell.WriteByte(c)
			i++
		case enclosed && c == '"':
			return cell.String(), i + 1, nil
		case !enclosed && (c == separator || c == '"' && r.quoted):
			return cell.String(), i, nil
		case c == '\\' && i+1 < len(text):
			i++
			meant, known := unescape(text[i], separator)
			if !known {
				return "", 0, fmt.Errorf("no escape begins with %.1q; if a backslash is an ordinary character there, add --escapes=false", text[i:])
			}
			cell.WriteByte(meant)
		default:
			cell.WriteByte(c)
		}
	}
	if enclosed {
		return "", 0, errors.New("a cell lacks its closing quote; " + ordinaryQuotesAdvice)
	}
	return cell.String(), len(text), nil
}
