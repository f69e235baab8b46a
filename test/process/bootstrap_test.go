package process

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/node/bootstrap"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// grown starts a cluster that had its first node for its only founder, and fills it.
func grown(t *testing.T, nodes int) (*local.Cluster, *client.Client) {
	cluster := localtest.Start(t, local.Config{Nodes: nodes, Founders: 1, Args: localtest.BriefStops})
	c := connect(t, cluster)
	fill(t, c, "records", 20)
	awaitHealth(t, c, nodes)
	return cluster, c
}

func getThrough(n local.Node, table string) int {
	code, _ := request(http.DefaultClient, http.MethodPost, "http://"+n.HTTP+"/v1/tables/"+table+"/get", `{"key": {"id": 1}, "timeout_ms": 500}`)
	return code
}

// initAgain permits a new cluster in the place of the one that an emptied directory has belonged to.
func initAgain(t *testing.T, dir string) {
	t.Helper()
	run(t, localtest.Binary(t), "init", dir, "--replace", api.ClusterName(datadir.FormerCluster(dir))).succeeds(t)
}

// awaitRejoin polls a node until it serves the records. It must never deny them meanwhile.
func awaitRejoin(t *testing.T, n local.Node) {
	t.Helper()
	eventually(t, "the founder to rejoin", func() bool {
		code := getThrough(n, "records")
		if code == http.StatusNotFound {
			t.Fatal("the founder denies a record")
		}
		return code == http.StatusOK
	})
}

// Drained, it shares no shard with anybody, so nothing but its being a founder makes the others dial it.
func TestASoleFounderThatLosesItsDiskRejoins(t *testing.T) {
	t.Parallel()
	cluster, c := grown(t, 4)
	founder := cluster.Nodes()[0]
	_, err := c.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: founder.Name}})
	must(t, err)
	eventually(t, "the drain", func() bool { return status(t, c).Nodes[0].Replicas == 0 })
	wipe(t, cluster, 0)
	initAgain(t, founder.Dir) // By mistake.
	restart(t, cluster, 0)
	awaitRejoin(t, founder)
}

func TestAFounderThatNobodyCallsBeginsNoOtherCluster(t *testing.T) {
	t.Parallel()
	cluster, c := grown(t, 3)
	founder := cluster.Nodes()[0]
	cluster.Kill(1)
	cluster.Kill(2)
	cluster.PowerOff(0)
	wipe(t, cluster, 0)
	restart(t, cluster, 0)
	eventually(t, "the founder to say that it waits", func() bool { return strings.Contains(logOf(founder), "no cluster can be seen") })
	time.Sleep(bootstrap.ListenTime)
	if code, _ := request(http.DefaultClient, http.MethodPut, "http://"+founder.HTTP+"/v1/tables/records", `{"key": ["id"]}`); code != http.StatusServiceUnavailable {
		t.Errorf("creating a table gives %d", code)
	}
	restart(t, cluster, 1, 2)
	awaitRejoin(t, founder)
	check(t, c, "records", 20)
}

func TestAFounderThatWasWipedOnPurposeSaysHowToStartAfresh(t *testing.T) {
	t.Parallel()
	cluster, _ := grown(t, 2)
	founder := cluster.Nodes()[0]
	reply, err := http.Get("http://" + founder.HTTP + "/healthz")
	must(t, err)
	must(t, reply.Body.Close())
	former := reply.Header.Get("Ledgerline-Cluster")
	cluster.Kill(1)
	wipe(t, cluster, 0)
	restart(t, cluster, 0)
	eventually(t, "the advice", func() bool {
		return strings.Contains(logOf(founder), "`ledgerline init "+founder.Dir+" --replace "+former+"`")
	})
	run(t, localtest.Binary(t), "init", founder.Dir, "--replace", former).succeeds(t)
	eventually(t, "a new cluster", func() bool { return answers(founder, "/readyz") == http.StatusOK })

	// Whoever knew the former cluster is kept out of it, and nobody else.
	table := "http://" + founder.HTTP + "/v1/tables/records"
	if code, _ := request(http.DefaultClient, http.MethodPut, table, `{"key": ["id"]}`, "Ledgerline-Cluster", former); code != http.StatusServiceUnavailable {
		t.Errorf("creating a table in cluster %q gives %d", former, code)
	}
	if code, text := request(http.DefaultClient, http.MethodPut, table, `{"key": ["id"]}`); code != http.StatusOK {
		t.Errorf("creating a table gives %d: %s", code, text)
	}
}

func TestTheDiskOfAnAbandonedClusterStopsNobody(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{})
	nodes := cluster.Nodes()
	cluster.Kill(2)
	abandoned := copyOf(t, nodes[2].Dir)
	for i := range nodes {
		wipe(t, cluster, i)
	}
	initAgain(t, nodes[1].Dir)
	restart(t, cluster, 0, 1, 2)
	for _, n := range nodes {
		eventually(t, "a new cluster", func() bool { return answers(n, "/readyz") == http.StatusOK })
	}
	c := connect(t, cluster)
	fill(t, c, "records", 20)
	awaitHealth(t, c, 3)

	wipe(t, cluster, 2)
	must(t, os.Rename(abandoned, nodes[2].Dir))
	restart(t, cluster, 2)
	eventually(t, "the two clusters to meet", func() bool { return strings.Contains(logOf(nodes[2]), "belongs to another cluster") })
	check(t, c, "records", 20)
	if code := getThrough(nodes[2], "records"); code != http.StatusServiceUnavailable {
		t.Errorf("a get through the abandoned cluster's node gives %d", code)
	}
	if !cluster.Running(0) || !cluster.Running(1) {
		t.Error("a good node has stopped")
	}
}

func TestAClusterBeginsOncePerInit(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 1})
	n, binary := cluster.Nodes()[0], localtest.Binary(t)
	run(t, binary, "init", n.Dir).refuses(t, "already belongs to a cluster")
	wipe(t, cluster, 0)
	restart(t, cluster, 0)
	eventually(t, "the node to say that it waits", func() bool { return strings.Contains(logOf(n), "no cluster can be seen") })
	if code := getThrough(n, "records"); code != http.StatusServiceUnavailable {
		t.Errorf("a get gives %d", code)
	}
	run(t, binary, "init", n.Dir).refuses(t, "is mounted")
	run(t, binary, "init", n.Dir, "--replace", "1").refuses(t, "is mounted")
	run(t, binary, "init", n.Dir, "--replace", "all").refuses(t, "hexadecimal")
	initAgain(t, n.Dir)
	eventually(t, "a new cluster", func() bool { return getThrough(n, "records") == http.StatusNotFound })
}

// None of the catalog's replicas is on a founder, so none is at an address that another has been told.
func TestEveryNodeComesBackAtANewAddress(t *testing.T) {
	t.Parallel()
	cluster, c := grown(t, 4)
	_, err := c.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: "n1"}})
	must(t, err)
	eventually(t, "the drain", func() bool { return status(t, c).Nodes[0].Replicas == 0 })
	nodes := cluster.Nodes()
	addresses, release, err := local.FreeAddresses(len(nodes))
	must(t, err)
	t.Cleanup(release)
	for i := range nodes {
		cluster.Kill(i)
	}
	for i, n := range slices.Backward(nodes) { // The one that all know comes last.
		argv := with(n, "--listen", addresses[i])
		argv[slices.Index(argv, "--peers")+1] = addresses[0]
		run(t, argv...)
	}
	c = dial(t, client.Config{Addresses: addresses})
	awaitHealth(t, c, len(nodes))
	check(t, c, "records", 20)
}
