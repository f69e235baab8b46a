package bulk

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/internal/sys/parallel"
	"github.com/ledgerline/ledgerline/record"
)

// plainBlockBytes is how much plainLines reads at a time. It is no more than a line may have.
const plainBlockBytes = maxLineBytes / 2

// plainLines gives the items of a jsonLines for as long as each line is one whole object, as in nearly all large files.
// Those can be checked side by side, where one parser would be the limit of an import. It leaves the rest to the parser.
type plainLines struct {
	*jsonLines
	input io.Reader
	// ready has lines that are sound, as is the one after them. block has been read beyond them, up to readErr unless that is nil.
	ready   []plainLine
	block   []byte
	readErr error
	// ended says that the parser goes on after the ready ones.
	ended bool
	// onlyChecked says that nobody will ask for the records.
	onlyChecked bool
	blockBytes  int
}

// plainLine has no record if that has yet to be worked out, or is refused.
type plainLine struct {
	text  []byte
	doc   record.Doc
	sound bool
}

// ReadAhead lets a source that has just been opened wait for much more input than its next item needs.
func ReadAhead(items Source) Source {
	if j, ok := items.(*jsonLines); ok {
		return &plainLines{jsonLines: j, input: j.lines.input, blockBytes: plainBlockBytes}
	}
	return items
}

func (p *plainLines) next() (item, error) {
	if len(p.ready) == 0 && !p.ended {
		p.checkBlock()
	}
	if len(p.ready) == 0 {
		return p.jsonLines.next()
	}
	line := &p.ready[0]
	p.ready = p.ready[1:]
	p.given.lines++
	it := item{lines: 1, bytes: int64(len(line.text)), doc: line.doc}
	if it.doc == nil && !p.onlyChecked {
		it.parse = func() (record.Doc, error) { return p.decode(bytes.TrimRight(line.text, jsonSpace)) }
	}
	return it, nil
}

// readAfter makes the next block, which begins with some of the last.
func (p *plainLines) readAfter(held []byte) {
	block := append(make([]byte, 0, max(p.blockBytes, len(held))), held...)
	for len(block) < cap(block) && p.readErr == nil {
		var n int
		n, p.readErr = p.input.Read(block[len(block):cap(block)])
		block = block[:len(block)+n]
	}
	p.block = block
}

// checkBlock reads the next block meanwhile. The last whole line is left to that, since what follows it decides on it too.
func (p *plainLines) checkBlock() {
	if p.block == nil {
		p.readAfter(nil)
	}
	block, atEnd := p.block, p.readErr != nil
	lines, lastAt := make([]plainLine, 0, bytes.Count(block, []byte("\n"))+1), 0
	for text := range bytes.Lines(block[:bytes.LastIndexByte(block, '\n')+1]) {
		if len(lines) > 0 {
			lastAt += len(lines[len(lines)-1].text)
		}
		lines = append(lines, plainLine{text: text})
	}
	var reader sync.WaitGroup
	reader.Go(func() { p.readAfter(block[lastAt:]) })
	parallel.For(len(lines), func(i int) { p.check(&lines[i]) })
	reader.Wait()

	count := slices.IndexFunc(append(lines, plainLine{}), func(l plainLine) bool { return !l.sound })
	p.ready = lines[:max(count-1, 0)]
	if p.ended = atEnd || count < len(lines) || count < 2; !p.ended {
		return
	}
	given, rest := 0, p.input
	for _, line := range p.ready {
		given += len(line.text)
	}
	if p.readErr != nil {
		rest = failed{p.readErr}
	}
	p.lines.input = bufio.NewReader(io.MultiReader(bytes.NewReader(block[given:lastAt]), bytes.NewReader(p.block), rest))
}

// check parses a line only once as a rule, since no decoder takes anything but one whole value.
func (p *plainLines) check(l *plainLine) {
	if l.text[0] != '{' {
		return
	}
	if !p.onlyChecked {
		if doc, err := p.decode(bytes.TrimRight(l.text, jsonSpace)); err == nil {
			l.doc, l.sound = doc, true
			return
		}
	}
	l.sound = jsontext.Value(l.text).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// failed is an input that has nothing but an error left.
type failed struct{ err error }

func (f failed) Read([]byte) (int, error) { return 0, f.err }
