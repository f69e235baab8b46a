package delivery

import (
	"errors"
	"fmt"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// checkLine refuses a line in which the shell would pass over a failure in spite of errexit.
// It does so for a command in the background, and for one to the left of && unless that list gives the line's own status.
func checkLine(line string) error {
	file, err := syntax.NewParser().Parse(strings.NewReader(line), "")
	if err != nil {
		return fmt.Errorf("cannot read the command %q: %w", line, err)
	}
	if len(file.Stmts) == 0 {
		return nil
	}
	// heeded has the statements whose status the line tests, or ends with.
	heeded := map[*syntax.Stmt]bool{file.Stmts[len(file.Stmts)-1]: true}
	heedLast := func(list []*syntax.Stmt) {
		if len(list) > 0 {
			heeded[list[len(list)-1]] = true
		}
	}
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.IfClause:
			heedLast(node.Cond)
		case *syntax.WhileClause:
			heedLast(node.Cond)
		case *syntax.Subshell:
			heedLast(node.Stmts)
		case *syntax.CmdSubst:
			heedLast(node.Stmts)
		case *syntax.Stmt:
			if node.Background {
				return errors.New("the shell would not report the failure of a command in the background; leave out the &")
			}
			switch command := node.Cmd.(type) {
			case *syntax.Block:
				if heeded[node] {
					heedLast(command.Stmts)
				}
			case *syntax.BinaryCmd:
				if command.Op == syntax.AndStmt && !heeded[node] {
					return errors.New("the shell would go on after a failure to the left of &&; write ; instead, since any failure ends the command")
				}
				heeded[command.X], heeded[command.Y] = true, heeded[node]
			}
		}
	}
	return nil
}
