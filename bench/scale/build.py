#!/usr/bin/env python3
"""Builds a ledgerline whose clocks can be slowed, and which counts its messages: build.py OUTPUT.

All changes go into an overlay for `go build`, so neither the repository nor Go's own files are touched.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
MODULE = "github.com/ledgerline/ledgerline/internal/"
IMPORTS = {
    "probe.": MODULE + "sys/probe",
    "blocking.": MODULE + "sys/blocking",
    "runtime.": "runtime",
    "os.": "os",
}

# Each edit is a file, some text in it, and what takes its place. There, @ stands for that text.
RUNTIME_EDITS = [
    ("time_nofake.go", "return nanotime1()", "return slowNanotime(nanotime1())"),
    ("time.go", "return time_now()", "return slowNow(time_now())"),
    ("netpoll_epoll.go", "var waitms int32", "delay = RealWait(delay); @"),
    ("os_linux.go", "ts.setNsec(ns)", "ts.setNsec(RealWait(ns))"),
    ("proc.go", "usleep(delay)", "usleep(uint32(RealWait(int64(delay))))"),
]
EDITS = [
    # The kernel dates files by the real clock, so after a power cut every log would seem to have been rewritten later.
    (
        "storage/fingerprint/identify_linux.go",
        "func DatesChanges(dir string) bool {",
        '@ if os.Getenv("PROBE_POWER_CUT") != "" { return false };',
    ),
    (
        "storage/marker/open_linux.go",
        "func Uptime() time.Duration {",
        "@ if probe.BootedAt != 0 { return time.Duration(time.Now().UnixNano() - probe.BootedAt) };",
    ),
    (
        "storage/raftlog/store.go",
        "for _, tell := range s.syncer.onSync {",
        "probe.Syncs.Add(1); if probe.SyncTime > 0 { blocking.Sleep(probe.SyncTime) }; @",
    ),
    (
        "network/framed/socket.go",
        "func (s *socket) Write(data []byte) (int, error) {",
        "@ probe.Packets.Add(1); probe.Bytes.Add(int64(len(data)));",
    ),
    (
        "network/transport/sockets.go",
        "r.waiting, r.flushedAt = false, now",
        "@; probe.Lanes[s.lane].Flushed(uint32(r.peer.id))",
    ),
    (
        "network/transport/sockets.go",
        "func (s *Sockets) Flush() time.Duration {",
        '@ probe.Lanes[s.lane].Add("loop", "cycles", 1);'
        'probe.Lanes[s.lane].Add("loop", "reads", int(s.Reads.Swap(0)));',
    ),
    (
        "network/transport/sockets.go",
        "first, second := due[:clients], due[clients:]",
        'probe.Lanes[s.lane].Add("packets", "client", clients); @',
    ),
    ("network/poller/linux.go", "type Poller struct {", "@ Reads probe.Counter;"),
    ("network/poller/linux.go", "err := c.read()", "p.Reads.Add(1); @"),
    (
        "replication/host/endpoint.go",
        "d.patience = min(d.patience, patience)",
        "@; p.counts().Sent(uint32(node), p.kindOf(e), patience)",
    ),
    (
        "replication/host/endpoint.go",
        "func (p *endpoint) receive(from api.NodeID, e *wire.Envelope) {",
        '@ p.counts().Add("in", p.kindOf(e), 1);',
    ),
    ("replication/replica/jobs.go", "return e.r.set.Lane.Load()", "return max(e.r.set.Lane.Load(), probe.LaneLoad)"),
    ("replication/host/receive.go", "w := h.workerOf(id)", "@; w.countSubmission(req)"),
]
# This is how the product asks the kernel itself to wait.
KERNEL_WAIT = re.compile(r"NsecToTimespec\(((?:[^()]|\((?:[^()]|\([^()]*\))*\))*)\)")


def edit(files: dict[Path, str], path: Path, old: str, new: str) -> None:
    text = files.get(path) or path.read_text()
    if old not in text:
        sys.exit(f"{path} no longer has `{old}`; update {Path(__file__).name}")
    files[path] = text.replace(old, new.replace("@", old), 1)


def with_imports(text: str, original: str) -> str:
    for use, package in IMPORTS.items():
        if text.count(use) > original.count(use) and f'"{package}"' not in text:
            text = re.sub(r"(?m)^package \w+", rf'\g<0>; import "{package}"', text, count=1)
    return text


def overlay() -> dict[Path, str]:
    goroot = subprocess.check_output(["go", "env", "GOROOT"], text=True, cwd=ROOT).strip()
    runtime, internal = Path(goroot, "src/runtime"), ROOT / "internal"
    files: dict[Path, str] = {}
    for path in internal.rglob("*.go"):
        if not path.name.endswith("_test.go") and KERNEL_WAIT.search(path.read_text()):
            files[path] = KERNEL_WAIT.sub(r"NsecToTimespec(runtime.RealWait(\1))", path.read_text())
    for name, old, new in EDITS:
        edit(files, internal / name, old, new)
    files = {path: with_imports(text, path.read_text()) for path, text in files.items()}
    for name, old, new in RUNTIME_EDITS:
        edit(files, runtime / name, old, new)
    files[runtime / "slowclock.go"] = (HERE / "testdata/runtime.go").read_text()
    files[internal / "sys/probe/probe.go"] = (HERE / "testdata/probe.go").read_text()
    files[internal / "replication/host/probe.go"] = (HERE / "testdata/host.go").read_text()
    return files


def main(output: Path) -> int:
    with tempfile.TemporaryDirectory() as scratch:
        replaced = {}
        for number, (path, text) in enumerate(overlay().items()):
            replaced[str(path)] = f"{scratch}/{number}.go"
            Path(replaced[str(path)]).write_text(text)
        Path(scratch, "overlay.json").write_text(json.dumps({"Replace": replaced}))
        build = ["go", "build", "-overlay", f"{scratch}/overlay.json", "-o", str(output), "./cmd/ledgerline"]
        return subprocess.call(build, cwd=ROOT)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    sys.exit(main(Path(sys.argv[1]).resolve()))
