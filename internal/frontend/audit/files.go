package audit

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A topic has TOPIC.log, and before that TOPIC.log.1 and so on.
const (
	filesPerTopic = 4
	maxFileBytes  = 8 << 20
	// maxOwedBytes bounds what waits in memory for a full disk.
	maxOwedBytes = 256 << 10
)

// The number of entries in one reply.
const (
	defaultLimit = 100
	maxLimit     = 1000
)

func (l *Log) path(topic Topic, age int) string {
	path := filepath.Join(l.dir, string(topic)+".log")
	if age == 0 {
		return path
	}
	return fmt.Sprintf("%s.%d", path, age)
}

func (l *Log) write(topic Topic, entries ...*api.AuditEntry) {
	var lines []byte
	for _, entry := range entries {
		lines = appendLine(lines, entry)
	}
	l.files.Lock()
	defer l.files.Unlock()
	if err := l.store(topic, lines); err != nil {
		if len(l.owed[topic])+len(lines) <= maxOwedBytes {
			l.owed[topic] = append(l.owed[topic], lines...)
		}
		l.unwritten.Add(uint64(len(entries)))
		l.process.Error("the audit log cannot be written", "error", err, "entries", string(lines))
	}
}

// store appends what a topic is owed, and then some more lines.
func (l *Log) store(topic Topic, lines []byte) error {
	lines = slices.Concat(l.owed[topic], lines)
	full, err := l.makeRoom(topic, len(lines)), appendLines(l.path(topic, 0), lines)
	if err != nil {
		return errors.Join(full, err)
	}
	if delete(l.owed, topic); full != nil {
		l.process.Error("the audit log cannot begin a new file", "error", full)
	}
	return nil
}

// prepare makes the files for changes, so that they have their spare room before the first.
func (l *Log) prepare() {
	l.files.Lock()
	defer l.files.Unlock()
	for _, topic := range []Topic{Cluster, Schemas} {
		_ = l.store(topic, nil) // A failure is logged when it costs an entry.
	}
}

// catchUp tries again with what the disk has refused.
func (l *Log) catchUp() {
	l.files.Lock()
	defer l.files.Unlock()
	for topic := range l.owed {
		_ = l.store(topic, nil) // The first failure has been logged.
	}
}

func (l *Log) makeRoom(topic Topic, size int) error {
	info, err := os.Stat(l.path(topic, 0))
	if err != nil {
		return os.MkdirAll(l.dir, 0o700)
	}
	if info.Size()+int64(size) < maxFileBytes {
		return nil
	}
	if topic == Schemas || topic == Exports {
		if err := l.keep(topic); err != nil { // The disk may be full, and then the oldest file has to go.
			l.process.Warn("the oldest entries are dropped from the audit log whole", "topic", topic, "error", err)
		}
	}
	for age := filesPerTopic - 1; age > 0; age-- {
		if err := os.Rename(l.path(topic, age-1), l.path(topic, age)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// keep merges the oldest file, which is about to go, into the next. The callers who have most there make room.
// Otherwise the admin of one table could push out the record of what was done to every other.
func (l *Log) keep(topic Topic) error {
	oldest, kept := l.path(topic, filesPerTopic-1), l.path(topic, filesPerTopic-2)
	lines, sizes, total := map[string][][]byte{}, map[string]int{}, 0
	for _, path := range []string{oldest, kept} {
		err := scan(path, func(entry *api.AuditEntry) {
			line := appendLine(nil, entry)
			lines[entry.Caller] = append(lines[entry.Caller], line)
			sizes[entry.Caller] += len(line)
			total += len(line)
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if total == 0 {
		return nil
	}
	// The smallest callers go first, and each gets at most an equal share of the room that is left.
	callers := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	var text []byte
	for i, caller := range callers {
		size, share := sizes[caller], (maxFileBytes-len(text))/(len(callers)-i)
		for _, line := range lines[caller] {
			if size <= share {
				text = append(text, line...)
			} else {
				size -= len(line)
			}
		}
	}
	draft := kept + ".new"
	_ = os.Remove(draft) // A crash may have left one.
	if err := appendLines(draft, text); err != nil {
		_ = os.Remove(draft)
		return err
	}
	return os.Rename(draft, kept)
}

func appendLine(lines []byte, entry *api.AuditEntry) []byte {
	line, _ := json.Marshal(entry) // Strings and numbers cannot fail.
	return append(append(lines, line...), '\n')
}

// appendLines opens the file each time, so a tool that ships logs may move it away.
func appendLines(path string, lines []byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// A crash or a full disk may have left half a line, which must not spoil the next.
	last := []byte{'\n'}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		_, _ = file.ReadAt(last, info.Size()-1)
	}
	if last[0] != '\n' {
		lines = append([]byte{'\n'}, lines...)
	}
	_, err = file.Write(lines)
	if err = errors.Join(err, file.Sync()); err != nil && info != nil {
		_ = file.Truncate(info.Size()) // The lines come again, and would be there twice.
	}
	reserve(file)
	return errors.Join(err, file.Close())
}

// Read returns the newest entries that a request asks for, oldest first, and each change once.
func (l *Log) Read(req *api.AuditRequest) ([]*api.AuditEntry, error) {
	topics := []Topic{Cluster, Schemas}
	switch {
	case req.Refusals:
		l.flush(false)
		topics = []Topic{refusals}
	case req.Exports:
		l.flush(false)
		topics = []Topic{Exports}
	}
	return l.read(topics, req)
}

// Recent returns as many of a topic's newest entries as one reply may have.
func (l *Log) Recent(topic Topic) ([]*api.AuditEntry, error) {
	return l.read([]Topic{topic}, &api.AuditRequest{Limit: maxLimit})
}

func (l *Log) read(topics []Topic, req *api.AuditRequest) (entries []*api.AuditEntry, _ error) {
	for _, topic := range topics {
		for age := filesPerTopic - 1; age >= 0; age-- {
			err := scan(l.path(topic, age), func(entry *api.AuditEntry) {
				if req.Before == "" || entry.Time < req.Before {
					entries = append(entries, entry)
				}
				if len(entries) > 4*maxLimit {
					entries = Newest(entries, req)
				}
			})
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return Newest(entries, req), nil
}

func scan(path string, each func(*api.AuditEntry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxFileBytes)
	for lines.Scan() {
		if entry := new(api.AuditEntry); json.Unmarshal(lines.Bytes(), entry) == nil {
			each(entry)
		}
	}
	return lines.Err()
}

// Newest sorts entries by time, drops their copies, lets each outcome stand for its request, and keeps as many as were asked for.
func Newest(entries []*api.AuditEntry, req *api.AuditRequest) []*api.AuditEntry {
	ended := map[string]bool{}
	for _, entry := range entries {
		if entry.Outcome != Requested {
			ended[entry.Id] = true
		}
	}
	entries = slices.DeleteFunc(entries, func(e *api.AuditEntry) bool { return e.Outcome == Requested && ended[e.Id] })
	slices.SortStableFunc(entries, func(a, b *api.AuditEntry) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Detail, b.Detail))
	})
	entries = slices.CompactFunc(entries, (*api.AuditEntry).EqualVT)
	limit := int(min(cmp.Or(req.Limit, defaultLimit), maxLimit))
	return entries[max(0, len(entries)-limit):]
}
