package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errHalfCharacter = errors.New("the input is UTF-16 with half a character in it, as when text is cut short; mend it, or save it as UTF-8")

// readBytes spares the input most of the calls, since a transformer asks for only 4 KB at a time.
const readBytes = 256 << 10

// asText returns an input in UTF-8. A byte order mark may say that it is in UTF-16.
func asText(input io.Reader) *bufio.Reader {
	return bufio.NewReader(transform.NewReader(bufio.NewReaderSize(input, readBytes), lossless{unicode.BOMOverride(transform.Nop)}))
}

// lossless fails where a decoder has put U+FFFD for something else. The library has no such
// setting, and two keys that differ only in half a surrogate pair would become one.
type lossless struct{ transform.Transformer }

func (l lossless) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	written, read, err = l.Transformer.Transform(dst, src, atEOF)
	if bytes.HasSuffix(src[:read], dst[:written]) {
		return written, read, err // UTF-8 is only copied.
	}
	// U+FDFF is counted too, since it has the same bytes in the other order.
	added := bytes.Count(dst[:written], []byte("\ufffd")) + bytes.Count(dst[:written], []byte("\ufdff"))
	for i := 0; i+1 < read; i += 2 {
		if unit := string(src[i : i+2]); unit == "\xff\xfd" || unit == "\xfd\xff" {
			added--
		}
	}
	if added > 0 {
		return 0, read, errHalfCharacter
	}
	return written, read, err
}
