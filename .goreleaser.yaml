# tools/release runs this, and adds the wheel and the container images.
version: 2
project_name: ledgerline

before:
  hooks:
    - rm -rf .data/manual
    - go run ./deploy/manual . .data/manual

builds:
  - main: ./cmd/ledgerline
    env: [CGO_ENABLED=0]
    goos: [linux]
    goarch: [amd64, arm64]
    flags: [-trimpath, -buildvcs=true]
    # The symbols stay, for profiles. The go command itself records the commit.
    ldflags: [-w]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - files: [{src: .data/manual, dst: .}]

nfpms:
  - formats: [deb]
    maintainer: The Ledgerline project
    description: A sharded record store with global secondary indexes
    license: Apache-2.0
    section: database
    dependencies: [passwd]
    contents:
      - {src: deploy/ledgerline.service, dst: /usr/lib/systemd/system/ledgerline.service}
      - {src: deploy/node.yaml, dst: /etc/ledgerline/node.yaml, type: config|noreplace}
      - {src: .data/manual, dst: /usr/share/doc/ledgerline, type: tree}
      - {src: LICENSE, dst: /usr/share/doc/ledgerline/copyright}
    scripts:
      postinstall: deploy/debian/postinst

snapshot:
  version_template: "0.3.0+{{ .CommitTimestamp }}"

checksum:
  disable: true
changelog:
  disable: true
release:
  disable: true
