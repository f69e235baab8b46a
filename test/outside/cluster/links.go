package cluster

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// proxy is the CONNECT proxy by which a node reaches the others. It serves until its listener is closed.
func (n *Node) proxy(listener net.Listener) {
	var tunnels sync.WaitGroup
	defer tunnels.Wait()
	for {
		from, err := listener.Accept()
		if err != nil {
			return
		}
		tunnels.Go(func() { n.tunnel(from) })
	}
}

func (n *Node) tunnel(from net.Conn) {
	defer from.Close()
	buffered := bufio.NewReader(from)
	request, err := http.ReadRequest(buffered)
	if err != nil {
		return
	}
	i := slices.IndexFunc(n.cluster.Nodes, func(peer *Node) bool { return peer.addr == request.Host })
	if i < 0 {
		return
	}
	peer := n.cluster.Nodes[i]
	to, err := net.Dial("tcp", peer.addr)
	if err != nil {
		return
	}
	// An error only ends the tunnel, as the death of either node does.
	var copying sync.WaitGroup
	defer copying.Wait()
	defer to.Close()
	copying.Go(func() {
		defer from.Close()
		_, _ = io.WriteString(link{from, n, peer}, "HTTP/1.1 200 OK\r\n\r\n")
		_, _ = io.Copy(link{from, n, peer}, to)
	})
	_, _ = io.Copy(link{to, n, peer}, buffered)
}

// link holds bytes back while a cut parts its two nodes, and delivers them late, as TCP does.
type link struct {
	out  io.Writer
	a, b *Node
}

func (l link) Write(data []byte) (int, error) {
	for l.a.isCutOff.Load() != l.b.isCutOff.Load() {
		time.Sleep(20 * time.Millisecond)
	}
	return l.out.Write(data)
}

// cut parts the nodes from the others. Clients still reach both sides.
func cut(nodes []*Node, away time.Duration) {
	each(nodes, func(n *Node) { n.isCutOff.Store(true) })
	time.Sleep(away)
	each(nodes, func(n *Node) { n.isCutOff.Store(false) })
}
