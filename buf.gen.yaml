version: v2
plugins: # tools/typed gives ids, terms and LSNs their own types in what a plugin writes.
  - local: [go, -C, tools, run, ./typed, go, tool, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: paths=source_relative
  - local: [go, -C, tools, run, ./typed, go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size+clone+equal]
