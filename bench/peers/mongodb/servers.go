// Package mongodb is Quillmart on sharded MongoDB. Each shard is a replica set of three,
// and a write waits until two of those have synced it, like Ledgerline's.
package mongodb

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/ledgerline/ledgerline/bench/peers/process"
)

const (
	// conda-forge's builds of release 8 are debug builds.
	version   = "7.0"
	firstPort = 18400
)

// Config has the settings that are worth trying other values of.
type Config struct {
	Shards, Routers, CacheGB, Connections int
}

// cluster starts servers on consecutive ports.
type cluster struct {
	*process.Group
	Config
	bin     string
	started int
}

// Start installs and starts the servers, and makes the collections. It needs micromamba.
func Start(ctx context.Context, g *process.Group, cfg Config, timeout time.Duration) (*Store, error) {
	home := filepath.Join(g.Dir, "mongodb")
	err := g.Run(ctx, "micromamba", "create", "--yes", "--prefix", home,
		"--override-channels", "--channel", "conda-forge", "mongodb="+version)
	if err != nil {
		return nil, err
	}
	c := &cluster{Group: g, Config: cfg, bin: filepath.Join(home, "bin")}
	configSet, err := c.startSet(ctx, "config", 1, "--configsvr")
	if err != nil {
		return nil, err
	}
	shards, routers := make([]string, cfg.Shards), make([]string, cfg.Routers)
	for i := range shards {
		if shards[i], err = c.startSet(ctx, fmt.Sprint("shard", i), 3, "--shardsvr"); err != nil {
			return nil, err
		}
	}
	// The routers open their connections to the shards ahead of the load, as the driver does to them.
	warm := fmt.Sprint("ShardingTaskExecutorPoolMinSize=", cfg.Connections/cfg.Shards)
	for i := range routers {
		if routers[i], err = c.startServer(ctx, "mongos", "--configdb", configSet, "--setParameter", warm); err != nil {
			return nil, err
		}
	}
	for _, shard := range shards {
		if err := administer(ctx, routers[0], bson.D{{Key: "addShard", Value: shard}}); err != nil {
			return nil, err
		}
	}
	return connect(ctx, routers, cfg, timeout)
}

func (c *cluster) startServer(ctx context.Context, program string, args ...string) (address string, _ error) {
	port := strconv.Itoa(firstPort + c.started)
	c.started++
	argv := []string{filepath.Join(c.bin, program), "--bind_ip", "127.0.0.1", "--port", port, "--nounixsocket"}
	// Logging slow operations would add to an overload, and compression between servers only costs CPU on loopback.
	argv = append(argv, "--slowms", "10000", "--networkMessageCompressors", "disabled")
	if err := c.Start(program+port, append(argv, args...)...); err != nil {
		return "", err
	}
	return "127.0.0.1:" + port, c.Await(ctx, program+port, "Waiting for connections")
}

// startSet starts a replica set, and returns its name with its members' addresses.
func (c *cluster) startSet(ctx context.Context, name string, size int, role string) (string, error) {
	var addresses []string
	var members bson.A
	for i := range size {
		dir := filepath.Join(c.Dir, fmt.Sprint(name, "-", i))
		if err := os.Mkdir(dir, 0o700); err != nil {
			return "", err
		}
		address, err := c.startServer(ctx, "mongod", role, "--replSet", name, "--dbpath", dir, "--wiredTigerCacheSizeGB", strconv.Itoa(c.CacheGB))
		if err != nil {
			return "", err
		}
		addresses, members = append(addresses, address), append(members, bson.M{"_id": i, "host": address})
	}
	initiate := bson.D{{Key: "replSetInitiate", Value: bson.M{"_id": name, "members": members}}}
	if err := administer(ctx, addresses[0], initiate); err != nil {
		return "", err
	}
	client, err := mongo.Connect(options.Client().SetHosts(addresses).SetReplicaSet(name))
	if err != nil {
		return "", err
	}
	// The ping waits until a primary is elected.
	return name + "/" + strings.Join(addresses, ","), errors.Join(client.Ping(ctx, nil), client.Disconnect(ctx))
}

func administer(ctx context.Context, address string, command bson.D) error {
	client, err := mongo.Connect(options.Client().SetHosts([]string{address}).SetDirect(true))
	if err != nil {
		return err
	}
	return errors.Join(client.Database("admin").RunCommand(ctx, command).Err(), client.Disconnect(ctx))
}
