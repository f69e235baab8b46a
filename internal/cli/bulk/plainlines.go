package bulk

import (
	"bufio"
	"bytes"
	"io"
	"slices"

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
	// ready has lines that are sound, as is the one after them. held is what has been read beyond them.
	ready [][]byte
	held  []byte
	// ended says that the parser goes on after the ready ones.
	ended      bool
	blockBytes int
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
		p.readBlock()
	}
	if len(p.ready) == 0 {
		return p.jsonLines.next()
	}
	line := p.ready[0]
	p.ready = p.ready[1:]
	p.given.lines++
	return item{lines: 1, bytes: int64(len(line)), parse: func() (record.Doc, error) { return p.decode(bytes.TrimRight(line, jsonSpace)) }}, nil
}

func (p *plainLines) readBlock() {
	block := make([]byte, p.blockBytes)
	held, err := copy(block, p.held), error(nil)
	for held < len(block) && err == nil {
		var n int
		n, err = p.input.Read(block[held:])
		held += n
	}
	block = block[:held]
	lines := slices.Collect(bytes.Lines(block[:bytes.LastIndexByte(block, '\n')+1]))
	sound := make([]bool, len(lines), len(lines)+1)
	parallel.For(len(lines), func(i int) {
		sound[i] = lines[i][0] == '{' && jsontext.Value(lines[i]).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	})
	count := slices.Index(append(sound, false), false)
	p.ready, p.held = lines[:max(count-1, 0)], block
	for _, line := range p.ready {
		p.held = p.held[len(line):]
	}
	if p.ended = err != nil || count < len(lines) || count < 2; !p.ended {
		return
	}
	rest := p.input
	if err != nil {
		rest = failed{err}
	}
	p.lines.input = bufio.NewReader(io.MultiReader(bytes.NewReader(p.held), rest))
}

// failed is an input that has nothing but an error left.
type failed struct{ err error }

func (f failed) Read([]byte) (int, error) { return 0, f.err }
