# Three nodes on one machine, to develop against. They have no certificates, so their ports are only published on loopback.
#   CGO_ENABLED=0 GOOS=linux go build -o bin/ ./cmd/ledgerline
#   docker compose -f deploy/compose.yaml run --rm init      # only the first time
#   docker compose -f deploy/compose.yaml up
# HTTP and DynamoDB's protocol are then at 127.0.0.1:7101, 7103 and 7105. A Go client dials the nodes by their
# names, so run it in this project's network, with the address db1:7100.
name: ledgerline

x-node: &node
  build: {context: ../bin, dockerfile: ../deploy/Dockerfile}
  entrypoint:
    - ledgerline
    - node
    - --dir=/var/lib/ledgerline/node
    - --listen=:7100
    - --http=:7101
    - --peers=db1:7100,db2:7100,db3:7100
    - --memory=1GiB
    - --insecure
  healthcheck:
    test: [CMD, ledgerline, status, --check]
    interval: 10s
  restart: unless-stopped
  stop_grace_period: 1m

services:
  # The profile keeps this out of `up`, so that nodes whose volumes are missing wait, and begin no empty cluster.
  init:
    profiles: [init]
    build: {context: ../bin, dockerfile: ../deploy/Dockerfile}
    command: [init, /var/lib/ledgerline/node]
    volumes: [db1:/var/lib/ledgerline, notes:/var/lib/ledgerline-notes]
  db1:
    <<: *node
    command: [--name=db1, --advertise=db1:7100]
    ports: ["127.0.0.1:7101:7101"]
    volumes: [db1:/var/lib/ledgerline, notes:/var/lib/ledgerline-notes]
  db2:
    <<: *node
    command: [--name=db2, --advertise=db2:7100]
    ports: ["127.0.0.1:7103:7101"]
    volumes: [db2:/var/lib/ledgerline, notes:/var/lib/ledgerline-notes]
  db3:
    <<: *node
    command: [--name=db3, --advertise=db3:7100]
    ports: ["127.0.0.1:7105:7101"]
    volumes: [db3:/var/lib/ledgerline, notes:/var/lib/ledgerline-notes]

volumes:
  db1:
  db2:
  db3:
  # This remembers the cluster, so that `init` begins no other if the rest are missing. `down --volumes` deletes them all.
  notes:
