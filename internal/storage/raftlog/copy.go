package raftlog

import "hash/crc32"

// A small frame waits for one sync instead of two in a row. Its record in the end file carries a copy of it, and both
// files are synced at once. A power cut may leave any of their sectors as they were, so a start finds one of these:
//
//   - The old record. The frame was not confirmed.
//   - The new record, with a whole copy. If the segment lacks the frame, it gets the copy.
//   - The new record, with sound sectors that do not make up the frame. Some are old, so the frame was not confirmed.
//   - The new record, with a bad sector. That is damage, so the frame may have been confirmed, and the segment must have it.
//
// To tell the last two apart, every sector of a slot always has a checksum of its own. journal/storage/one-sync.md has
// the reasons and the measurements.
//
//	sector   the slot's head in the first, its spare extent in the ninth, and else zeros | a piece of the frame | CRC (4)

const (
	sectorBytes = 512
	pieceBytes  = sectorBytes - headBytes - crcBytes
	// maxCopyBytes is a slot's room. So a disk that is short of bandwidth, whose frames grow, is spared the copies.
	maxCopyBytes = slotBytes / sectorBytes * pieceBytes
)

func sectorsFor(frameBytes int) int { return (frameBytes + pieceBytes - 1) / pieceBytes }

// sectorSum covers a sector's place in the file, and all its bytes but for the deadline, which may be written again.
func sectorSum(sector []byte, offset int, owner uint32) uint32 {
	sum := crc32.Update(owner^uint32(offset), castagnoli, sector[:extentBytes])
	return crc32.Update(sum, castagnoli, sector[deadlineEnd:sectorBytes-crcBytes])
}

// putCopy fills the whole sectors of b, which is the beginning of a slot and has its head.
func putCopy(b, frame []byte, slot int, owner uint32) {
	for at := 0; at+sectorBytes <= len(b); at += sectorBytes {
		sector := b[at:][:sectorBytes]
		piece := sector[headBytes:][:pieceBytes]
		n := copy(piece, frame)
		clear(piece[n:])
		frame = frame[n:]
		le.PutUint32(sector[headBytes+pieceBytes:], sectorSum(sector, slot*slotBytes+at, owner))
	}
}

// readCopy reports whether a slot has a copy in sound sectors. Those may be of different writes.
func readCopy(b []byte, slot int, owner uint32) (frame []byte, sound bool) {
	size := le.Uint32(b[deadlineEnd:])
	if size < frameHeaderBytes || size > maxCopyBytes {
		return nil, false
	}
	for at := 0; len(frame) < int(size); at += sectorBytes {
		sector := b[at:][:sectorBytes]
		if le.Uint32(sector[headBytes+pieceBytes:]) != sectorSum(sector, slot*slotBytes+at, owner) {
			return nil, false
		}
		frame = append(frame, sector[headBytes:][:pieceBytes]...)
	}
	return frame[:size], true
}

func isWhole(frame []byte, start position, owner uint32) bool {
	return header{owner: owner, number: start.segment(), salt: [8]byte(frame)}.frameBytes(frame) == len(frame)
}

func (f *endFile) canCopy(frame []byte) bool {
	return len(frame) <= maxCopyBytes && f.blanked[1-f.latest]
}

// writeWithCopy replaces the older slot, and leaves the sync to its caller.
func (f *endFile) writeWithCopy(e extent, frame []byte) error {
	f.latest = 1 - f.latest
	return f.write(e, frame, sectorsFor(len(frame))*sectorBytes)
}

// restoreLastFrame takes a frame that the last segment lacks from its copy. secureTail writes it.
func (r *recovery) restoreLastFrame(copies map[position][]byte) {
	frame := copies[at(r.number, r.end)]
	if r.endsInGap || r.end+len(frame) > len(r.bytes) || r.store.syncer.active.frameBytes(frame) == 0 {
		return
	}
	if r.replayRecords(frame[frameHeaderBytes:], at(r.number, r.end+frameHeaderBytes)) {
		r.lastFrame, r.end = r.end, r.end+copy(r.bytes[r.end:], frame)
	}
}
