package crashfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The requests of FUSE that a node needs. Their layouts are those of linux/fuse.h, at version 7.31.
const (
	opLookup      = 1
	opForget      = 2
	opGetattr     = 3
	opSetattr     = 4
	opMkdir       = 9
	opUnlink      = 10
	opRmdir       = 11
	opRename      = 12
	opLink        = 13
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opStatfs      = 17
	opRelease     = 18
	opFsync       = 20
	opInit        = 26
	opOpendir     = 27
	opReaddir     = 28
	opReleasedir  = 29
	opFsyncdir    = 30
	opCreate      = 35
	opInterrupt   = 36
	opBatchForget = 42
	opFallocate   = 43

	requestHeaderBytes = 40
	maxWriteBytes      = 128 << 10
	// probeName is an empty file that is always there, and in no listing.
	probeName = ".crashfs"
)

var native = binary.NativeEndian

// A mount is what the kernel knows of a disk. One goroutine serves it.
type mount struct {
	*Disk
	inodes   map[uint64]*inode
	numbers  map[*inode]uint64
	lookups  map[uint64]uint64
	listings map[uint64][][]byte
	last     uint64 // of the numbers that inodes and listings have been given
}

// Mount puts the disk at a directory. It needs /dev/fuse and the right to mount.
func (d *Disk) Mount(dir string) (unmount func() error, err error) {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, os.Geteuid(), os.Getegid())
	if err := unix.Mount("crashfs", dir, "fuse", 0, options); err != nil {
		return nil, errors.Join(fmt.Errorf("mount %s: %w", dir, err), unix.Close(device))
	}
	m := &mount{Disk: d, inodes: map[uint64]*inode{}, numbers: map[*inode]uint64{}, lookups: map[uint64]uint64{}, listings: map[uint64][][]byte{}}
	m.entry(d.root) // The kernel takes the root to be the first.
	ended := make(chan error, 1)
	go func() { ended <- errors.Join(m.run(device), unix.Close(device)) }()
	unmount = func() error {
		if err := unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %s: %w", dir, err)
		}
		return <-ended
	}
	if err := probe(dir); err != nil {
		return nil, errors.Join(fmt.Errorf("use a file in %s: %w", dir, err), unmount())
	}
	return unmount, nil
}

// probe has the kernel learn that polls and flushes are not served. Go would otherwise cause them, in opening a file and in starting
// a process, from where the collector cannot stop it, and the collector may have stopped the goroutine that is to answer.
func probe(dir string) error {
	file, err := unix.Open(filepath.Join(dir, probeName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(file), Events: unix.POLLIN}}, 0)
	}
	return errors.Join(err, unix.Close(file))
}

func (m *mount) run(device int) error {
	request := make([]byte, maxWriteBytes+pageBytes)
	for {
		size, err := unix.Read(device, request)
		switch {
		case errors.Is(err, unix.ENODEV), errors.Is(err, unix.ECONNABORTED):
			return nil
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT):
			continue
		case err != nil:
			return err
		}
		op, unique, number, body := native.Uint32(request[4:]), native.Uint64(request[8:]), native.Uint64(request[16:]), request[requestHeaderBytes:size]
		switch op {
		case opForget:
			m.forget(number, native.Uint64(body))
		case opBatchForget:
			for pair := range slices.Chunk(body[8:], 16) {
				m.forget(native.Uint64(pair), native.Uint64(pair[8:]))
			}
		case opInterrupt: // No request waits for anything.
		default:
			m.mu.Lock()
			reply, errno := m.serve(op, m.inodes[number], body)
			if errno != 0 {
				reply = nil
			}
			reply = pack(uint32(16+len(reply)), -int32(errno), unique, reply)
			m.mu.Unlock()
			_, _ = unix.Write(device, reply) // It fails if the caller or the mount is gone.
		}
	}
}

func (m *mount) serve(op uint32, n *inode, body []byte) (reply []byte, errno syscall.Errno) {
	u32 := func(at int) int { return int(native.Uint32(body[at:])) }
	u64 := func(at int) uint64 { return native.Uint64(body[at:]) }
	text := func(at int) string { return unix.ByteSliceToString(body[at:]) }
	opened := pack(uint64(0), uint32(1), uint32(0)) // The kernel is to cache no data.
	switch op {
	case opInit:
		const bigWrites = 1 << 5
		return pack([]uint32{7, 31, 0, bigWrites}, []uint16{16, 12}, []uint32{maxWriteBytes, 1}, make([]byte, 36)), 0
	case opLookup:
		if text(0) == probeName {
			return m.entry(newFile()), 0
		} else if child := n.names[text(0)]; child != nil {
			return m.entry(child), 0
		}
		return nil, unix.ENOENT
	case opSetattr:
		const setsSize, setsWriteTime = 1 << 3, 1 << 5
		if u32(0)&setsWriteTime != 0 && Times(m.times.Load()) == WriteTimes {
			n.writtenAt = u64(40)
		}
		if u32(0)&setsSize != 0 {
			errno = m.truncate(n, int(u64(16)))
		}
		fallthrough
	case opGetattr:
		return pack(make([]byte, 16), m.attributes(n)), errno
	case opMkdir:
		return m.add("create", n, text(8), newDirectory())
	case opCreate:
		reply, errno = m.add("create", n, text(16), newFile())
		return append(reply, opened...), errno
	case opLink:
		return m.add("link", n, text(8), m.inodes[u64(0)])
	case opUnlink, opRmdir:
		return nil, m.relink("remove", link{n, text(0), nil})
	case opRename:
		old := text(8)
		return nil, m.relink("rename", link{n, old, nil}, link{m.inodes[u64(0)], text(8 + len(old) + 1), n.names[old]})
	case opOpen:
		return opened, 0
	case opRead:
		return n.read(int(u64(8)), u32(16)), 0
	case opWrite:
		return pack(uint32(u32(16)), uint32(0)), m.write(n, int(u64(8)), body[40:][:u32(16)])
	case opFsync:
		return nil, m.sync(n)
	case opFsyncdir:
		return nil, m.syncDirectory(n)
	case opOpendir:
		m.last++
		m.listings[m.last] = list(n)
		return pack(m.last, uint64(0)), 0
	case opReaddir:
		for _, row := range m.listings[u64(0)][u64(8):] {
			if len(reply)+len(row) > u32(16) {
				break
			}
			reply = append(reply, row...)
		}
		return reply, 0
	case opReleasedir:
		delete(m.listings, u64(0))
		return nil, 0
	case opStatfs:
		return pack(slices.Repeat([]uint64{1 << 24}, 5), []uint32{pageBytes, 255, pageBytes}, make([]byte, 28)), 0
	case opRelease, opFallocate: // The disk is never full, so there is no space to set aside.
		return nil, 0
	}
	return nil, unix.ENOSYS
}

func (m *mount) add(call string, dir *inode, name string, n *inode) ([]byte, syscall.Errno) {
	if errno := m.relink(call, link{dir, name, n}); errno != 0 {
		return nil, errno
	}
	if n.writtenAt == 0 && Times(m.times.Load()) == CreationTimes {
		n.writtenAt = uint64(time.Now().Unix())
	}
	return m.entry(n), 0
}

// entry tells the kernel of an inode, which keeps its number until the kernel has forgotten it as often.
func (m *mount) entry(n *inode) []byte {
	if m.numbers[n] == 0 {
		m.last++
		m.numbers[n], m.inodes[m.last] = m.last, n
	}
	m.lookups[m.numbers[n]]++
	const validSeconds = 3600 // Names change only through the kernel.
	return pack([]uint64{m.numbers[n], 0, validSeconds, 0, 0}, m.attributes(n))
}

func (m *mount) forget(number, lookups uint64) {
	if m.lookups[number] -= lookups; m.lookups[number] == 0 {
		delete(m.numbers, m.inodes[number])
		delete(m.inodes, number)
		delete(m.lookups, number)
	}
}

func (m *mount) attributes(n *inode) []byte {
	return pack([]uint64{m.numbers[n], uint64(len(n.data)), 0, 0, n.writtenAt, n.writtenAt},
		[]uint32{0, 0, 0, n.mode(), 1, uint32(os.Geteuid()), uint32(os.Getegid()), 0, pageBytes, 0})
}

func (n *inode) mode() uint32 {
	if n.names != nil {
		return unix.S_IFDIR | 0o700
	}
	return unix.S_IFREG | 0o600
}

func list(dir *inode) (rows [][]byte) {
	for i, name := range slices.Sorted(maps.Keys(dir.names)) {
		next := uint64(i + 1)
		rows = append(rows, pack(next, next, uint32(len(name)), dir.names[name].mode()>>12, []byte(name), make([]byte, -len(name)&7)))
	}
	return rows
}

func pack(fields ...any) []byte {
	var b bytes.Buffer
	for _, field := range fields {
		_ = binary.Write(&b, native, field) // Each has a fixed size.
	}
	return b.Bytes()
}
