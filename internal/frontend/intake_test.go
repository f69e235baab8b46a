package frontend

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// inUse is the process's live memory. These tests go by it, since the point is what nobody has counted.
func inUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// attack runs some callers side by side, and fails if the process then holds more than an account's shares.
func attack(t *testing.T, callers int, each func()) {
	const most = 2 * testMemory
	before := inUse()
	var wg sync.WaitGroup
	for range callers {
		wg.Go(each)
	}
	wg.Wait()
	time.Sleep(100 * time.Millisecond) // for the server to read what the kernel has
	if grown := inUse() - before; grown > most {
		t.Errorf("the callers hold %d MiB", grown>>20)
	} else {
		t.Logf("the callers hold %d MiB", grown>>20)
	}
}

// impatient gives up a write that makes no progress.
type impatient struct{ net.Conn }

func (c impatient) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	return c.Conn.Write(b)
}

func dialRaw(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Error(err)
		runtime.Goexit()
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	return conn
}

// rawCaller speaks HTTP/2 by hand. It sends nothing after an error.
type rawCaller struct {
	conn   net.Conn
	frames *http2.Framer
	block  bytes.Buffer
	fields *hpack.Encoder
	stream uint32
	err    error
}

func dialGRPC(t *testing.T, address string, settings ...http2.Setting) *rawCaller {
	c := &rawCaller{conn: dialRaw(t, address)}
	c.frames, c.fields = http2.NewFramer(impatient{c.conn}, c.conn), hpack.NewEncoder(&c.block)
	_, _ = io.WriteString(c.conn, http2.ClientPreface)
	c.err = c.frames.WriteSettings(append(settings, http2.Setting{ID: http2.SettingHeaderTableSize})...) // Answers are not to be compressed.
	return c
}

func (c *rawCaller) begin(path, contentType string, more ...string) {
	if c.err != nil {
		return
	}
	c.block.Reset()
	all := append([]string{":method", "POST", ":scheme", "http", ":authority", "x", ":path", path, "content-type", contentType}, more...)
	for ; len(all) > 0; all = all[2:] {
		_ = c.fields.WriteField(hpack.HeaderField{Name: all[0], Value: all[1]})
	}
	c.stream = (c.stream + 1) | 1
	c.err = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: c.block.Bytes(), EndHeaders: true})
}

// send announces a message of some size, and sends a part of it in frames of some size.
func (c *rawCaller) send(size int, part []byte, frameBytes int) {
	data := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), part...)
	for len(data) > 0 && c.err == nil {
		n := min(len(data), frameBytes)
		c.err, data = c.frames.WriteData(c.stream, false, data[:n]), data[n:]
	}
}

// await reads up to a frame of the last stream.
func (c *rawCaller) await(kind http2.FrameType) {
	for c.err == nil {
		var frame http2.Frame
		if frame, c.err = c.frames.ReadFrame(); c.err == nil && frame.Header().Type == kind && frame.Header().StreamID == c.stream {
			return
		}
	}
}

// authenticate has the connection admitted, as any call does that reaches an interceptor.
func (c *rawCaller) authenticate() {
	c.begin("/grpc.health.v1.Health/Check", grpcType)
	c.send(0, nil, 5)
	c.await(http2.FrameHeaders)
}

const grpcType = "application/grpc"

func TestAnswersThatGRPCMakesByItselfAreCounted(t *testing.T) {
	padding := []string{"a-bin", strings.Repeat("A", 3200)}
	for name, call := range map[string]func(*rawCaller){
		"an unknown method": func(c *rawCaller) {
			c.begin("/"+strings.Repeat("%", 600)+"/x", grpcType, append(append(append(padding, padding...), padding...), padding...)...)
		},
		"a wrong content type": func(c *rawCaller) { c.begin("/a/b", strings.Repeat("\xff", 3800)) },
		"calls that are reset": func(c *rawCaller) {
			if c.begin("/a/b", strings.Repeat("\xff", 3800)); c.err == nil {
				c.err = c.frames.WriteRSTStream(c.stream, http2.ErrCodeCancel)
			}
		},
	} {
		for who, known := range map[string]bool{"a stranger": false, "an account": true} {
			t.Run(name+" from "+who, func(t *testing.T) {
				s, addresses := listenAndServe(t)
				s.Attach(Backend{Host: &heldHost{}})
				attack(t, 4, func() {
					c := dialGRPC(t, addresses[0])
					if known {
						c.authenticate()
					}
					for range 4000 {
						call(c)
					}
					time.Sleep(500 * time.Millisecond)
				})
			})
		}
	}
}

func TestRefusedWritesThatStallAreCounted(t *testing.T) {
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, 1<<20)
	attack(t, 1, func() {
		c := dialGRPC(t, addresses[0])
		go func() { _, _ = io.Copy(io.Discard, c.conn) }()
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && c.stream < 4000; {
			c.begin(api.Records_Write_FullMethodName, grpcType)
			c.send(60_001, make([]byte, 60_000), 16<<10)
		}
	})
}

func TestARefusedWriteThatStallsIsToldThatItsOutcomeIsUnknown(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, 1<<10)
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, api.Records_Write_FullMethodName)
	must(t, err)
	defer time.AfterFunc(time.Minute, func() { _ = stream.CloseSend(); t.Error("the node waits for ever") }).Stop()
	wantCode(t, stream.RecvMsg(&api.WriteReply{}), api.Error_OUTCOME_UNKNOWN)
}

func TestEchoesThatOutliveTheirStreamAreCounted(t *testing.T) {
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	request, err := proto.Marshal(&grpc_reflection_v1.ServerReflectionRequest{
		Host: strings.Repeat("x", 2<<20), MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{},
	})
	must(t, err)
	attack(t, 1, func() {
		c := dialGRPC(t, addresses[0], http2.Setting{ID: http2.SettingInitialWindowSize})
		for range 30 {
			c.begin(grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName, grpcType)
			c.send(len(request), nil, 5)
			_ = c.conn.SetReadDeadline(time.Now().Add(time.Second))
			c.await(http2.FrameWindowUpdate)
			for rest := request; len(rest) > 0 && c.err == nil; rest = rest[min(len(rest), 16<<10):] {
				c.err = c.frames.WriteData(c.stream, len(rest) <= 16<<10, rest[:min(len(rest), 16<<10)])
			}
			c.await(http2.FrameHeaders)
		}
	})
}

// Most of these are refused, and none may be lost or hold the others up.
func TestABurstOnOneConnectionIsAnsweredInFull(t *testing.T) {
	s, conn := startServer(t)
	s.Attach(Backend{Host: &heldHost{}})
	leaveRoom(s, 8<<20)
	var wg sync.WaitGroup
	for i := range 2000 {
		wg.Go(func() {
			err := conn.Invoke(t.Context(), api.Records_Write_FullMethodName, zeros(1+i%3*20_000), &api.WriteReply{})
			if grpcutil.FromStatus(err) == nil {
				t.Errorf("got %v", err)
			}
		})
	}
	wg.Wait()
	eventually(t, "all intake to be given back", func() bool { return s.intake.Used() == 0 })
}
