// Command typed runs a protobuf plugin that writes Go, and gives each field that is
// marked with the option of api/ids.proto its named type in what the plugin wrote:
//
//	uint32 leader = 4 [(is) = "NodeID"];   becomes   Leader api.NodeID
//
// The protobuf runtime looks only at a field's kind, so it takes such a field as it
// is. If a plugin's output changes shape, the result fails to compile.
package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"log"
	"os"
	"os/exec"
	"path"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/pluginpb"
)

const (
	option  = 51001 // Its number in api/ids.proto.
	apiPath = `"github.com/ledgerline/ledgerline/api"`
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(command []string) error {
	input, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	plugin := exec.Command(command[0], command[1:]...)
	plugin.Stdin, plugin.Stderr = bytes.NewReader(input), os.Stderr
	output, err := plugin.Output()
	if err != nil {
		return err
	}
	var request pluginpb.CodeGeneratorRequest
	if err := proto.Unmarshal(input, &request); err != nil {
		return err
	}
	var response pluginpb.CodeGeneratorResponse
	if err := proto.Unmarshal(output, &response); err != nil {
		return err
	}
	described, err := protogen.Options{}.New(&request)
	if err != nil {
		return err
	}
	marked := map[string]marks{}
	for _, f := range described.Files {
		dir := path.Dir(f.Desc.Path())
		if marked[dir] == nil {
			marked[dir] = marks{}
		}
		marked[dir].add(f.Messages)
	}
	for _, f := range response.File {
		*f.Content, err = marked[path.Dir(f.GetName())].rewrite(f.GetContent())
		if err != nil {
			return fmt.Errorf("%s: %w", f.GetName(), err)
		}
	}
	output, err = proto.Marshal(&response)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(output)
	return err
}

// marks holds the types of a package's marked fields, under each way in which generated code refers to one.
type marks map[reference]string

// A reference is a struct's name, with a field's name, its getter's name or its number.
type reference struct{ owner, field string }

func (m marks) add(messages []*protogen.Message) {
	for _, message := range messages {
		m.add(message.Messages)
		for _, f := range message.Fields {
			name := typeOf(f)
			for _, field := range []string{f.GoName, "Get" + f.GoName, fmt.Sprint(f.Desc.Number())} {
				m[reference{message.GoIdent.GoName, field}] = name
			}
			m[reference{f.GoIdent.GoName, f.GoName}] = name // A field of a oneof has a struct of its own.
		}
	}
}

// typeOf returns the type that a field is marked with, or "".
// This program cannot import the code that it generates, so to it the option is an unknown field.
func typeOf(f *protogen.Field) string {
	options := f.Desc.Options().ProtoReflect().GetUnknown()
	for len(options) > 0 {
		number, _, size := protowire.ConsumeField(options)
		if number == option {
			name, _ := protowire.ConsumeString(options[protowire.SizeTag(number):])
			return name
		}
		options = options[size:]
	}
	return ""
}

// rewrite replaces the integer types in each piece of code that is about one marked field.
func (m marks) rewrite(source string) (string, error) {
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "", source, parser.ParseComments)
	if err != nil {
		return "", err
	}
	prefix, changed := "api.", false
	if file.Name.Name == "api" {
		prefix = ""
	}
	retype := func(piece ast.Node, owner, field string) {
		name := m[reference{owner, field}]
		if name == "" {
			return
		}
		ast.Inspect(piece, func(n ast.Node) bool {
			if id, ok := n.(*ast.Ident); ok && (id.Name == "uint32" || id.Name == "uint64") {
				id.Name, changed = prefix+name, true
			}
			return true
		})
	}
	for _, declaration := range file.Decls {
		visitPieces(declaration, retype)
	}
	var text strings.Builder
	if err := format.Node(&text, positions, file); err != nil {
		return "", err
	}
	source = text.String()
	if changed && prefix != "" && !strings.Contains(source, "api "+apiPath) {
		source = strings.Replace(source, "_ "+apiPath+"\n", "", 1)
		source = strings.Replace(source, "import (\n", "import (\napi "+apiPath+"\n", 1)
	}
	formatted, err := format.Source([]byte(source))
	return string(formatted), err
}

// visitPieces finds the code that names a field's type: its declaration, its getter,
// its case in the decoder, and its copy in CloneVT. The encoders convert whatever they get.
func visitPieces(declaration ast.Decl, visit func(piece ast.Node, owner, field string)) {
	var owner, method string
	ast.Inspect(declaration, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.TypeSpec:
			owner = n.Name.Name
		case *ast.StructType:
			for _, f := range n.Fields.List {
				for _, name := range f.Names {
					visit(f.Type, owner, name.Name)
				}
			}
		case *ast.FuncDecl:
			if n.Recv != nil {
				owner, method = strings.TrimPrefix(types.ExprString(n.Recv.List[0].Type), "*"), n.Name.Name
				visit(n.Type, owner, method)
			}
		case *ast.CaseClause:
			if strings.HasPrefix(method, "UnmarshalVT") && len(n.List) == 1 {
				visit(n, owner, types.ExprString(n.List[0]))
			}
		case *ast.IfStmt:
			if copied, ok := n.Init.(*ast.AssignStmt); ok && method == "CloneVT" {
				visit(n, owner, strings.TrimPrefix(types.ExprString(copied.Rhs[0]), "m."))
			}
		}
		return true
	})
}
