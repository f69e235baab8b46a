// Package cassandra is Quillmart on Cassandra: three replicas, quorum reads and
// writes, a materialized view for the pages, and lightweight transactions for the emails.
package cassandra

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/ledgerline/ledgerline/bench/peers/process"
)

const version = "5.0.9"

const pom = `<project><modelVersion>4.0.0</modelVersion>
<groupId>peers</groupId><artifactId>cassandra</artifactId><version>1</version>
<dependencies><dependency>
<groupId>org.apache.cassandra</groupId><artifactId>cassandra-all</artifactId><version>` + version + `</version>
</dependency></dependencies></project>`

const logback = `<configuration>
<appender name="out" class="ch.qos.logback.core.ConsoleAppender"><encoder><pattern>%d %p %m%n</pattern></encoder></appender>
<root level="INFO"><appender-ref ref="out"/></root>
</configuration>`

//go:embed cassandra.yaml
var settings string

// The insides of the JDK that Cassandra reaches into.
var opened = map[string]string{
	"java.base": "java.io java.lang java.lang.module java.lang.ref java.lang.reflect java.math java.net java.nio java.util " +
		"java.util.concurrent java.util.concurrent.atomic jdk.internal.loader jdk.internal.math jdk.internal.misc " +
		"jdk.internal.module jdk.internal.ref jdk.internal.reflect jdk.internal.util.jar sun.nio.ch",
	"java.management.rmi": "com.sun.jmx.remote.internal.rmi",
	"java.rmi":            "sun.rmi.registry sun.rmi.server",
	"java.sql":            "java.sql",
	"jdk.management":      "com.sun.management.internal",
}

// Config says how many nodes to run, and with what heap.
type Config struct {
	Nodes int
	Heap  string
}

// Start installs and starts the nodes, and makes the tables. It needs Java 17 and Maven.
func Start(ctx context.Context, g *process.Group, cfg Config, timeout time.Duration) (*Store, error) {
	jars, err := install(ctx, g)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for i := range cfg.Nodes {
		addresses = append(addresses, fmt.Sprint("127.0.0.", i+1))
	}
	for i := range addresses {
		if err := startNode(g, cfg, jars, addresses, i); err != nil {
			return nil, err
		}
	}
	for _, address := range addresses {
		if err := g.Await(ctx, address, "Startup complete"); err != nil {
			return nil, err
		}
		for _, other := range addresses {
			if other == address {
				continue
			}
			if err := g.Await(ctx, address, other+":7000 is now UP"); err != nil {
				return nil, err
			}
		}
	}
	return connect(ctx, addresses, timeout)
}

func install(ctx context.Context, g *process.Group) (jars string, err error) {
	cache, err := os.UserCacheDir()
	jars = filepath.Join(cache, "ledgerline-peers", "cassandra-"+version)
	err = errors.Join(err, g.Install(ctx, "libjemalloc2"),
		os.WriteFile(filepath.Join(g.Dir, "pom.xml"), []byte(pom), 0o644),
		os.WriteFile(filepath.Join(g.Dir, "logback.xml"), []byte(logback), 0o644))
	if _, missing := os.Stat(jars); err != nil || missing == nil {
		return jars, err
	}
	err = g.Run(ctx, "mvn", "--batch-mode", "dependency:copy-dependencies", "-DincludeScope=runtime", "-DoutputDirectory="+jars+".part")
	if err != nil {
		return "", err
	}
	return jars, os.Rename(jars+".part", jars)
}

func startNode(g *process.Group, cfg Config, jars string, addresses []string, i int) error {
	dir := filepath.Join(g.Dir, addresses[i])
	var yaml bytes.Buffer
	err := errors.Join(
		template.Must(template.New("").Parse(settings)).Execute(&yaml, map[string]any{
			"Seeds": strings.Join(addresses, ","), "Address": addresses[i],
			"Token": int64(2*i+1-cfg.Nodes) * (math.MaxInt64 / int64(cfg.Nodes)),
		}),
		os.MkdirAll(filepath.Join(dir, "triggers"), 0o755),
		os.WriteFile(dir+".yaml", yaml.Bytes(), 0o644))
	agent, _ := filepath.Glob(filepath.Join(jars, "jamm-*.jar"))
	if err != nil || len(agent) == 0 {
		return fmt.Errorf("setting up a node with the jars in %s: %v", jars, err)
	}
	var opens []string
	for module, packages := range opened {
		for name := range strings.FieldsSeq(packages) {
			opens = append(opens, fmt.Sprintf("--add-opens=%s/%s=ALL-UNNAMED", module, name))
		}
	}
	return g.Start(addresses[i], slices.Concat([]string{"env", "LD_PRELOAD=libjemalloc.so.2", "java"}, opens, []string{
		// Shenandoah's pauses are short enough for a p99 of 10 ms.
		"-XX:+UseShenandoahGC", "-Xms" + cfg.Heap, "-Xmx" + cfg.Heap, "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages",
		fmt.Sprint("-XX:ActiveProcessorCount=", max(2, runtime.NumCPU()/cfg.Nodes)), "-XX:+PerfDisableSharedMem",
		"-javaagent:" + agent[0], "-Djdk.attach.allowAttachSelf=true", "-Djava.net.preferIPv4Stack=true",
		"-Dlogback.configurationFile=logback.xml", "-Dcassandra-foreground=yes",
		"-Dcassandra.config=file://" + dir + ".yaml", "-Dcassandra.storagedir=" + dir, "-Dcassandra.triggers_dir=" + dir + "/triggers",
		fmt.Sprint("-Dcassandra.jmx.local.port=", 17200+i),
		"-Dcassandra.skip_wait_for_gossip_to_settle=0", "-Dcassandra.ring_delay_ms=3000",
		"-cp", jars + "/*", "org.apache.cassandra.service.CassandraDaemon",
	})...)
}
