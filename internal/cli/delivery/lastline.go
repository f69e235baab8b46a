package delivery

// Memo keeps one line from one run of a command to the next.
type Memo interface {
	// Load returns nothing if no line is kept.
	Load() ([]byte, error)
	// Save returns once the line is durable. An empty one leaves nothing kept.
	Save(line []byte) error
}

// lastLine is the last that a pipe's reader has taken. Nothing shows that it has been dealt with until there is another.
// So before a cursor passes it, it is kept for the next run to deliver again.
type lastLine struct {
	memo Memo
	text []byte
	// inherited says that the text is an earlier run's, and has yet to be delivered.
	inherited bool
	// saved is the line that the memo has.
	saved string
}

func (l *lastLine) load() (err error) {
	l.text, err = l.memo.Load()
	l.saved, l.inherited = string(l.text), len(l.text) > 0
	return err
}

func (l *lastLine) keep() error   { return l.save(l.text) }
func (l *lastLine) forget() error { return l.save(nil) }

func (l *lastLine) save(line []byte) error {
	if l.saved == string(line) {
		return nil
	}
	l.saved = string(line)
	return l.memo.Save(line)
}
