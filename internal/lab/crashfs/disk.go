// Package crashfs is a file system in memory that promises no more than POSIX does, so that real processes can lose power.
//
// A crash keeps what was synced, and any part of the rest: sector by sector in a file, and name by name in a directory.
// A sync that fails leaves its pages in the cache and never writes them, as Linux does.
package crashfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	pageBytes   = 4096
	sectorBytes = 512
)

// A Fault sees each call that would change a disk, such as "sync log/1.log", and returns the error that it gets, or 0.
// The calls are create, write, truncate, sync, syncdir, link, rename and remove. A rename gives the new name.
type Fault func(call string) syscall.Errno

// A Disk outlasts its mounts.
type Disk struct {
	fault Fault
	dark  atomic.Bool
	times atomic.Uint32

	mu   sync.Mutex
	root *inode
	// unsynced holds the changes of names that no sync of a directory has covered, oldest first.
	unsynced []change
}

// An inode is a directory if it has names.
type inode struct {
	path          string
	names, stored map[string]*inode

	writtenAt  uint64 // in seconds
	data       []byte
	storedSize int
	// dirty and dropped hold, by page, what the disk has instead of data. No sync writes a dropped page.
	dirty, dropped map[int][]byte
}

// A change of names is atomic. That of a rename has two links.
type change []link

// A link without an inode removes the name.
type link struct {
	dir  *inode
	name string
	to   *inode
}

// New returns an empty disk.
func New(fault Fault) *Disk { return &Disk{fault: fault, root: newDirectory()} }

func newDirectory() *inode { return &inode{names: map[string]*inode{}, stored: map[string]*inode{}} }

func newFile() *inode { return &inode{dirty: map[int][]byte{}, dropped: map[int][]byte{}} }

// Times says what a disk gives as a file's time of writing and of change. It has no birth times.
type Times uint32

const (
	// CreationTimes, the default, gives when the file was made, which no program can set.
	CreationTimes Times = iota
	// WriteTimes gives the time of writing that a program has set.
	WriteTimes
	// NoTimes gives 0.
	NoTimes
)

// Keep sets the times that new files get.
func (d *Disk) Keep(times Times) { d.times.Store(uint32(times)) }

// PowerOff has every change fail from now on. A Fault may call it, and then its own call is the first to fail.
func (d *Disk) PowerOff() { d.dark.Store(true) }

// PowerOn loses each sector and each name that was not synced, unless a draw with the given chance keeps it. The disk must not be mounted.
func (d *Disk) PowerOn(random *rand.Rand, keep float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.unsynced {
		if random.Float64() < keep {
			c.store()
		}
	}
	d.unsynced = nil
	d.root.crash(random, keep)
	d.dark.Store(false)
}

func (n *inode) crash(random *rand.Rand, keep float64) {
	if n.names != nil {
		n.names = maps.Clone(n.stored)
		for _, name := range slices.Sorted(maps.Keys(n.names)) {
			n.names[name].path = path.Join(n.path, name)
			n.names[name].crash(random, keep)
		}
		return
	}
	size := len(n.data)
	if random.Float64() >= keep {
		size = n.storedSize
	} else if keep < 1 && random.IntN(2) == 0 {
		size = min(size, n.storedSize) + random.IntN(max(size-n.storedSize, n.storedSize-size)+1)
	}
	data := make([]byte, size)
	copy(data, n.data)
	lose := func(pages map[int][]byte, keep float64) {
		for _, page := range slices.Sorted(maps.Keys(pages)) {
			for at := 0; at < pageBytes && page*pageBytes+at < size; at += sectorBytes {
				if random.Float64() >= keep {
					copy(data[page*pageBytes+at:], pages[page][at:at+sectorBytes])
				}
			}
		}
		clear(pages)
	}
	lose(n.dirty, keep)
	lose(n.dropped, 0)
	n.data, n.storedSize = data, size
}

// allow returns the error of a call that is about to change the disk.
func (d *Disk) allow(call, path string) syscall.Errno {
	if d.dark.Load() {
		return syscall.EIO
	}
	errno := d.fault(call + " " + path)
	if d.dark.Load() {
		return syscall.EIO
	}
	return errno
}

// touch notes what the disk has in the pages that are about to change.
func (n *inode) touch(from, to int) {
	for page := from / pageBytes; page*pageBytes < to; page++ {
		if n.dirty[page] != nil {
			continue
		}
		old := n.dropped[page]
		if old == nil {
			old = make([]byte, pageBytes)
			copy(old, n.read(page*pageBytes, pageBytes))
		}
		n.dirty[page] = old
		delete(n.dropped, page)
	}
}

func (n *inode) read(at, size int) []byte {
	return n.data[min(at, len(n.data)):min(at+size, len(n.data))]
}

func (n *inode) resize(size int) {
	n.touch(min(size, len(n.data)), max(size, len(n.data)))
	n.data = append(n.data[:min(size, len(n.data))], bytes.Repeat([]byte{0}, max(0, size-len(n.data)))...)
}

func (d *Disk) truncate(n *inode, size int) syscall.Errno {
	errno := d.allow("truncate", n.path)
	if errno == 0 {
		n.resize(size)
	}
	return errno
}

func (d *Disk) write(n *inode, at int, data []byte) syscall.Errno {
	if errno := d.allow("write", n.path); errno != 0 {
		return errno
	}
	if end := at + len(data); end > len(n.data) {
		n.resize(end)
	}
	n.touch(at, at+len(data))
	copy(n.data[at:], data)
	return 0
}

func (d *Disk) sync(n *inode) syscall.Errno {
	errno := d.allow("sync", n.path)
	switch {
	case d.dark.Load():
		return syscall.EIO
	case errno != 0:
		maps.Copy(n.dropped, n.dirty)
	default:
		n.storedSize = len(n.data)
	}
	clear(n.dirty)
	return errno
}

func (d *Disk) syncDirectory(dir *inode) syscall.Errno {
	if errno := d.allow("syncdir", dir.path); errno != 0 {
		return errno
	}
	// A rename between two directories is stored by a sync of either. What came before it under its two names must not undo it later.
	type entry struct {
		dir  *inode
		name string
	}
	covered, due := map[entry]bool{}, make([]bool, len(d.unsynced))
	for i, c := range slices.Backward(d.unsynced) {
		if due[i] = slices.ContainsFunc(c, func(l link) bool { return l.dir == dir || covered[entry{l.dir, l.name}] }); due[i] {
			for _, l := range c {
				covered[entry{l.dir, l.name}] = true
			}
		}
	}
	var left []change
	for i, c := range d.unsynced {
		if due[i] {
			c.store()
		} else {
			left = append(left, c)
		}
	}
	d.unsynced = left
	return 0
}

// relink makes a change of names. A fault is told the last of them.
func (d *Disk) relink(call string, c ...link) syscall.Errno {
	last := c[len(c)-1]
	if old := last.dir.names[last.name]; old != nil && len(old.names) > 0 {
		return syscall.ENOTEMPTY
	}
	if errno := d.allow(call, path.Join(last.dir.path, last.name)); errno != 0 {
		return errno
	}
	for _, l := range c {
		l.set(l.dir.names)
	}
	if last.to != nil {
		last.to.move(path.Join(last.dir.path, last.name))
	}
	d.unsynced = append(d.unsynced, c)
	return 0
}

func (n *inode) move(to string) {
	n.path = to
	for name, child := range n.names {
		child.move(path.Join(to, name))
	}
}

func (c change) store() {
	for _, l := range c {
		l.set(l.dir.stored)
	}
}

func (l link) set(names map[string]*inode) {
	if names[l.name] = l.to; l.to == nil {
		delete(names, l.name)
	}
}
