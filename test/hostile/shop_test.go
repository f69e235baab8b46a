package hostile

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
	"github.com/ledgerline/ledgerline/record"
)

// shopVariable, in the environment, makes this program the shop. Beside the attackers, the shop
// would wait for their collector and their goroutines, whatever the nodes did.
const shopVariable = "LEDGERLINE_TEST_SHOP"

func TestMain(m *testing.M) {
	if os.Getenv(shopVariable) == "" {
		m.Run()
	} else if err := runShop(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)); err != nil {
		log.Fatal(err)
	}
}

// The shop reads a shopConfig, and then answers each number of lookups with a shopReport, until its input ends.
type shopConfig struct {
	Addresses        []string
	CertsDir, Secret string
	CPUs             []int
}

type shopReport struct {
	Took     []time.Duration
	Failures []string
}

// shop is the test's end of that process.
type shop struct {
	tb      testing.TB
	orders  *json.Encoder
	reports *json.Decoder
}

func openShop(tb testing.TB, config shopConfig) *shop {
	program, err := os.Executable()
	must(tb, err)
	cmd := exec.Command(program)
	cmd.Env, cmd.Stderr = append(os.Environ(), shopVariable+"=1"), os.Stderr
	input, err := cmd.StdinPipe()
	must(tb, err)
	output, err := cmd.StdoutPipe()
	must(tb, err)
	must(tb, cmd.Start())
	tb.Cleanup(func() {
		must(tb, input.Close())
		must(tb, cmd.Wait())
	})
	s := &shop{tb, json.NewEncoder(input), json.NewDecoder(output)}
	must(tb, s.orders.Encode(config))
	s.lookUp(0) // It answers once it has connected.
	return s
}

// lookUp makes a lookup every millisecond, however long the earlier ones take, and returns how long each took.
func (s *shop) lookUp(lookups int) (took []time.Duration, failed int) {
	var report shopReport
	must(s.tb, s.orders.Encode(lookups))
	must(s.tb, s.reports.Decode(&report))
	if len(report.Failures) > 0 {
		s.tb.Logf("a lookup failed: %s", report.Failures[0])
	}
	return report.Took, len(report.Failures)
}

func runShop(input *json.Decoder, output *json.Encoder) error {
	var config shopConfig
	if err := input.Decode(&config); err != nil {
		return err
	}
	if config.CPUs != nil {
		if err := affinity.Keep(config.CPUs); err != nil {
			return err
		}
	}
	anonymous, err := client.LoadTLS(config.CertsDir)
	if err != nil {
		return err
	}
	anonymous.Certificates = nil
	c, err := client.Dial(context.Background(), client.Config{Addresses: config.Addresses, TLS: anonymous, APIKey: config.Secret, Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer c.Close()
	for lookups := 0; input.Decode(&lookups) == nil; {
		if err := output.Encode(timeLookups(c, lookups)); err != nil {
			return err
		}
	}
	return nil
}

func timeLookups(c *client.Client, lookups int) shopReport {
	report := shopReport{Took: make([]time.Duration, lookups)}
	var all sync.WaitGroup
	var mu sync.Mutex
	began := time.Now()
	for n := range lookups {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Millisecond)))
		all.Go(func() {
			sent := time.Now()
			err := loginOrPage(c, n)
			report.Took[n] = time.Since(sent)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				report.Failures = append(report.Failures, err.Error())
			}
		})
	}
	all.Wait()
	return report
}

// loginOrPage is a login or a merchant's page, by turns.
func loginOrPage(c *client.Client, n int) error {
	query, rows := &api.QueryRequest{Table: "orders", Index: "by_merchant", Match: record.Doc{}.With("merchant", record.Int(shopMerchant))}, orders
	if n%2 == 0 {
		query.Index, query.Match, rows = "by_email", record.Doc{}.With("email", record.Text(fmt.Sprint(n/2%orders))), 1
	}
	reply, err := c.Query(context.Background(), query)
	if err == nil && len(reply.Records) != rows {
		err = fmt.Errorf("%s gave %d rows, not %d", query.Index, len(reply.Records), rows)
	}
	return err
}

// seating has two CPUs for each of the three nodes, then the shop's, then the attackers'. If it is nil, all share all.
type seating []int

// takeSeats keeps this process to the attackers' CPUs until the benchmark ends.
func takeSeats(b *testing.B) seating {
	cpus := affinity.Usable()
	if len(cpus) < 10 {
		b.Log("with fewer than ten CPUs, the attackers also take the nodes' and the shop's")
		return nil
	}
	must(b, affinity.Keep(cpus[8:10]))
	b.Cleanup(func() { must(b, affinity.Keep(cpus)) })
	return cpus
}

func (s seating) ofNode(i int) []string {
	if s == nil {
		return nil
	}
	return []string{"--cpus", fmt.Sprintf("%d,%d", s[2*i], s[2*i+1])}
}

func (s seating) ofShop() []int {
	if s == nil {
		return nil
	}
	return s[6:8]
}
