package fingerprint

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

func identify(path string) (identity, error) {
	var id identity
	var volume unix.Statfs_t
	var file unix.Stat_t
	var extended unix.Statx_t
	err := errors.Join(unix.Statfs(path, &volume), unix.Stat(path, &file),
		unlessUnsupported(unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended)))
	if err != nil {
		return id, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if extended.Mask&unix.STATX_BTIME != 0 {
		id.Born = uint64(extended.Btime.Sec)*1e9 + uint64(extended.Btime.Nsec)
	}
	// Only ext4 and btrfs derive this from the volume's UUID. Others use the device's number, which a reboot may change.
	serial := uint64(uint32(volume.Fsid.Val[0]))<<32 | uint64(uint32(volume.Fsid.Val[1]))
	// File systems that are not listed here, such as FAT and most of FUSE, may number their inodes anew at each mount.
	switch uint32(volume.Type) {
	case unix.BTRFS_SUPER_MAGIC:
		// Its inode numbers rise, so we need not trust the birth time to outlast a replay of its log.
		id.Born = 0
		fallthrough
	case unix.EXT4_SUPER_MAGIC:
		id.Volume = serial
		fallthrough
	case unix.XFS_SUPER_MAGIC, zfsMagic, unix.F2FS_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		// The number of a deleted inode is soon used again. A handle also has its generation, which is not.
		handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
		if err == nil {
			id.Handle = xxhash.Sum64(handle.Bytes())
		} else if unlessUnsupported(err) != nil {
			return id, &fs.PathError{Op: "get the handle of", Path: path, Err: err}
		}
		id.Inode = file.Ino
	}
	return id, nil
}

// Times returns when a file was made, last written and last changed. The first is zero if the file system does not tell.
func Times(path string) (born, modified, changed time.Time, err error) {
	var file unix.Stat_t
	var extended unix.Statx_t
	if err := errors.Join(unix.Stat(path, &file), unlessUnsupported(unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended))); err != nil {
		return born, modified, changed, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if extended.Mask&unix.STATX_BTIME != 0 {
		born = time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec))
	}
	return born, time.Unix(file.Mtim.Unix()), time.Unix(file.Ctim.Unix()), nil
}

// DatesChanges reports whether a directory's file system is known to take change times from this machine's clock.
func DatesChanges(dir string) bool {
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil {
		return false
	}
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic, unix.F2FS_SUPER_MAGIC,
		unix.BCACHEFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		return true
	}
	return false
}

// unlessUnsupported drops the error of a call that the kernel or the file system lacks, or that a container forbids.
func unlessUnsupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EOVERFLOW) {
		return nil
	}
	return err
}
