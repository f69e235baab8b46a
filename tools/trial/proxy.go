// THROWAWAY. An HTTP CONNECT proxy on loopback that holds each way for 0.4 ms.
package main

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"
)

type piece struct {
	b  []byte
	at time.Time
}

func pipe(to net.Conn, from io.Reader) {
	c := make(chan piece, 4096)
	go func() {
		defer to.Close()
		for p := range c {
			if d := time.Until(p.at); d > 0 {
				t := syscall.NsecToTimespec(int64(d))
				syscall.Nanosleep(&t, nil)
			}
			to.Write(p.b)
		}
	}()
	defer close(c)
	for b := make([]byte, 1<<18); ; {
		n, err := from.Read(b)
		if err != nil {
			return
		}
		c <- piece{append([]byte(nil), b[:n]...), time.Now().Add(400 * time.Microsecond)}
	}
}

func main() {
	l, _ := net.Listen("tcp", "127.0.0.1:6999")
	for {
		c, _ := l.Accept()
		go func() {
			r := bufio.NewReader(c)
			req, err := http.ReadRequest(r)
			if err != nil || !strings.HasPrefix(req.Host, "127.") {
				c.Close()
				return
			}
			d, err := net.Dial("tcp", req.Host)
			if err != nil {
				c.Close()
				return
			}
			c.Write([]byte("HTTP/1.1 200 OK\r\n\r\n"))
			go pipe(d, r)
			pipe(c, d)
		}()
	}
}
