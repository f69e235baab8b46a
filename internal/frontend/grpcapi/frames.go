package grpcapi

import (
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

// This is as much of HTTP/2 (RFC 9113) as a meter needs. The rest is left to gRPC.

const (
	prefaceBytes     = len(http2.ClientPreface)
	frameHeaderBytes = 9
	// gRPC announces these two, which are the protocol's defaults.
	maxFrameBytes, headerTableBytes = 16 << 10, 4 << 10
	// The protocol has fewer than 16 settings. With them a frame takes no more than controlScraps in gRPC's queue.
	maxSettingsBytes, controlScraps = 16 * settingBytes, 4
	priorityBytes, settingBytes     = 5, 6
	// gRPC gives a smaller frame a buffer of its own size.
	minPooledBytes = 1 << 10
)

var (
	errProtocol = errors.New("the caller has broken the rules of HTTP/2")
	errNoRoom   = errors.New("the caller's unread answers and unfinished calls have taken its share of the node's memory")
)

func parseFrameHeader(b []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(b) >> 8, Type: http2.FrameType(b[3]), Flags: http2.Flags(b[4]),
		StreamID: binary.BigEndian.Uint32(b[5:]) &^ (1 << 31),
	}
}

// Read never goes beyond the end of a frame.
func (m *meter) Read(into []byte) (int, error) {
	if m.left == 0 {
		start, err := m.in.Peek(frameHeaderBytes)
		if err != nil {
			return 0, err
		}
		h := parseFrameHeader(start)
		if err := m.admit(h); err != nil {
			return 0, err
		}
		m.left = frameHeaderBytes + int(h.Length)
	}
	n, err := m.in.Read(into[:min(len(into), m.left)])
	m.left -= n
	return n, err
}

// admit returns once gRPC may have the next frame. An error ends the connection.
func (m *meter) admit(h http2.FrameHeader) (err error) {
	defer contain.Panic(contain.As(&err))
	m.mu.Lock()
	s := m.streams[h.StreamID]
	m.mu.Unlock()
	switch {
	case h.Length > maxFrameBytes, h.Type == http2.FrameSettings && h.Length > maxSettingsBytes:
		return errProtocol
	case h.Type == http2.FrameHeaders, h.Type == http2.FrameContinuation:
		return m.admitHeaders(h)
	case h.Type == http2.FrameData && s == nil:
		return nil
	case h.Type == http2.FrameData:
		return s.receive(func() {
			if s.received += int(h.Length); h.Length < minPooledBytes {
				s.scraps++
			}
		})
	case h.Type == http2.FrameSettings:
		if err := m.noteSettings(h); err != nil {
			return err
		}
	case h.Type == http2.FrameRSTStream && s != nil && !s.reset:
		s.reset = true
		s.linger()
	}
	return m.admitControl()
}

// noteSettings keeps the caller's limit on trailers. gRPC breaks off a call whose status passes it, and tells no handler of it.
func (m *meter) noteSettings(h http2.FrameHeader) error {
	frame, err := m.in.Peek(frameHeaderBytes + int(h.Length))
	if err != nil {
		return err
	}
	for rest := frame[frameHeaderBytes:]; len(rest) >= settingBytes; rest = rest[settingBytes:] {
		if http2.SettingID(binary.BigEndian.Uint16(rest)) == http2.SettingMaxHeaderListSize {
			m.maxTrailers.Store(binary.BigEndian.Uint32(rest[2:]))
		}
	}
	return nil
}

// admitControl counts the other frames, which gRPC queues for its writer, as the scraps of a stream that lingers.
func (m *meter) admitControl() error {
	if err := m.spend(controlScraps * scrapBytes); err != nil {
		return err
	}
	s := m.control
	return s.receive(func() {
		if s.closed {
			s.closed, s.scraps = false, 0
			s.linger()
		}
		s.scraps += controlScraps
	})
}

// spend charges a stranger, who never gets anything back.
func (m *meter) spend(bytes int) error {
	if m.ingress.Stranger() {
		m.ingress.Spend(bytes)
	}
	if m.ingress.Life.Err() != nil {
		return net.ErrClosed
	}
	return nil
}

// admitHeaders decodes the headers, as gRPC will again, since one byte can stand for thousands.
func (m *meter) admitHeaders(h http2.FrameHeader) error {
	frame, err := m.in.Peek(frameHeaderBytes + int(h.Length))
	if err != nil {
		return err
	}
	fragment, spent := frame[frameHeaderBytes:], 0
	if h.Type == http2.FrameHeaders {
		// For each stream that is out of order, gRPC would queue a farewell and read on.
		if fragment = unpad(h, fragment); fragment == nil || h.StreamID%2 == 0 || h.StreamID <= m.newest.id {
			return errProtocol
		}
		m.open(h.StreamID)
		spent = streamBytes
	} else if h.StreamID != m.newest.id || !m.continued {
		return errProtocol
	}
	if _, err := m.decoder.Write(fragment); err != nil {
		return errProtocol
	}
	s, size := m.newest, min(m.decoded, MaxHeaderBytes)
	if m.continued = !h.Flags.Has(http2.FlagHeadersEndHeaders); m.continued {
		size = MaxHeaderBytes // Both decoders may be holding a part of a field.
	} else if m.decoder.Close() != nil {
		return errProtocol
	}
	size = max(size, s.headers)
	if err := m.spend(spent + headerCopies*(size-s.headers)); err != nil {
		return err
	}
	return s.receive(func() { s.headers, s.closed = size, false })
}

// open begins a stream, which counts from the change that brings its headers.
func (m *meter) open(id uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.await(admissionWait, func() bool { return len(m.streams) < promptCalls || !m.ingress.Stranger() })
	m.newest, m.decoded = &stream{meter: m, id: id, closed: true}, 0
	m.streams[id] = m.newest
}

// unpad returns the part of a frame that is headers, or nil if the frame is malformed.
func unpad(h http2.FrameHeader, payload []byte) []byte {
	start, end := 0, len(payload)
	if h.Flags.Has(http2.FlagHeadersPadded) {
		if start++; end > 0 {
			end -= int(payload[0])
		}
	}
	if h.Flags.Has(http2.FlagHeadersPriority) {
		start += priorityBytes
	}
	if start > end {
		return nil
	}
	return payload[start:end]
}

// Write closes the streams whose last frames are now with the kernel.
func (m *meter) Write(out []byte) (int, error) {
	_ = m.SetWriteDeadline(time.Now().Add(writeTimeout)) // An error shows in the write.
	m.writing.Store(true)
	n, err := m.Conn.Write(out)
	m.writing.Store(false)
	if err != nil {
		_ = m.ingress.Close() // gRPC would go on reading.
	}
	rest := out[:n]
	for len(rest) > m.unwritten {
		rest = rest[m.unwritten:]
		taken := min(frameHeaderBytes-len(m.partial), len(rest))
		m.partial, m.unwritten, rest = append(m.partial, rest[:taken]...), 0, rest[taken:]
		if len(m.partial) == frameHeaderBytes {
			h := parseFrameHeader(m.partial)
			m.partial, m.unwritten = m.partial[:0], int(h.Length)
			m.noteWritten(h)
		}
	}
	m.unwritten -= len(rest)
	return n, err
}

func (m *meter) noteWritten(h http2.FrameHeader) {
	if h.Type == http2.FrameRSTStream || h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream) {
		m.mu.Lock()
		s := m.streams[h.StreamID]
		m.mu.Unlock()
		if s != nil {
			s.close()
		}
	}
}
