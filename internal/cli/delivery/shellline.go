package delivery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// checkLine refuses a line in which the shell could pass over a failure in spite of errexit and pipefail.
// The shell has many such places, so this names the forms that are safe, and refuses all others.
// A failure that the line itself tests, as by || or if, is the line's to deal with.
func checkLine(line string) error {
	file, err := syntax.NewParser().Parse(strings.NewReader(line), "")
	if err != nil {
		return fmt.Errorf("cannot read the command %q: %w", line, err)
	}
	return place{heeded: true}.checkList(file.Stmts)
}

// place says what becomes of a statement's failure.
type place struct {
	// heeded says that its status is tested, or is that of the line, a subshell or a stage of a pipeline.
	heeded bool
	// lenient says that errexit is off, as it is in all that is tested, and in bash's $(…).
	lenient bool
}

var tested = place{heeded: true, lenient: true}

var (
	errBackground = errors.New("the shell would not report the failure of a command in the background; leave out the &, and write &> as > FILE 2>&1")
	errLenient    = errors.New("the shell would go on after a failure inside a condition, inside $(…), or to the left of && or ||; have only one pipeline there, or join several by &&")
	errGoesOn     = errors.New("the shell would go on after a failure to the left of &&; write ; instead, since any failure ends the command")
	errNotLast    = errors.New("the shell could go on after a failure of a command with !, or of the redirection of a group or a loop; put it last, or in ( )")
)

func (p place) checkList(list []*syntax.Stmt) error {
	if p.lenient && len(list) > 1 {
		return errLenient
	}
	for i, stmt := range list {
		if err := (place{p.heeded && i == len(list)-1, p.lenient}).check(stmt); err != nil {
			return err
		}
	}
	return nil
}

func (p place) check(stmt *syntax.Stmt) error {
	if stmt.Background || stmt.Coprocess || stmt.Disown {
		return errBackground
	}
	for _, redirect := range stmt.Redirs {
		if redirect.Op == syntax.RdrAll || redirect.Op == syntax.AppAll { // Only bash does not take this & for the background.
			return errBackground
		}
		if err := checkWords(redirect); err != nil {
			return err
		}
	}
	_, isSimple := stmt.Cmd.(*syntax.CallExpr)
	if !p.heeded && (stmt.Negated || len(stmt.Redirs) > 0 && stmt.Cmd != nil && !isSimple) {
		return errNotLast
	}
	if stmt.Negated {
		p = tested
	}
	return p.checkCommand(stmt.Cmd)
}

func (p place) checkCommand(command syntax.Command) error {
	switch c := command.(type) {
	case nil:
		return nil
	case *syntax.CallExpr:
		return checkCall(c)
	case *syntax.DeclClause, *syntax.TestClause:
		return checkWords(c)
	case *syntax.BinaryCmd:
		return p.checkPair(c)
	case *syntax.Block:
		return p.checkList(c.Stmts)
	case *syntax.Subshell:
		return place{heeded: true, lenient: p.lenient}.checkList(c.Stmts)
	case *syntax.IfClause:
		var err error
		for ; c != nil; c = c.Else {
			err = cmp.Or(err, tested.checkList(c.Cond), p.checkList(c.Then))
		}
		return err
	case *syntax.WhileClause:
		return cmp.Or(tested.checkList(c.Cond), p.checkLoop(c.Do))
	case *syntax.ForClause:
		return cmp.Or(checkWords(c.Loop), p.checkLoop(c.Do))
	}
	return unseen(command)
}

func (p place) checkPair(c *syntax.BinaryCmd) error {
	switch {
	case c.Op == syntax.Pipe || c.Op == syntax.PipeAll:
		stage := place{heeded: true, lenient: p.lenient}
		return cmp.Or(stage.check(c.X), stage.check(c.Y))
	case c.Op == syntax.AndStmt && !p.heeded:
		return errGoesOn
	}
	return cmp.Or(tested.check(c.X), p.check(c.Y))
}

// checkLoop knows that a loop has only the status of its last round.
func (p place) checkLoop(body []*syntax.Stmt) error {
	if p.lenient {
		return errLenient
	}
	return place{}.checkList(body)
}

func checkCall(call *syntax.CallExpr) error {
	if len(call.Args) == 0 && len(call.Assigns) == 1 && call.Assigns[0].Index == nil {
		// Only such an assignment has the status of its substitution.
		if substitution, ok := onlyPart(call.Assigns[0].Value).(*syntax.CmdSubst); ok {
			return tested.checkList(substitution.Stmts)
		}
	}
	if len(call.Args) > 0 {
		turnsOff := func(option *syntax.Word) bool { return strings.HasPrefix(option.Lit(), "+") }
		if name := call.Args[0].Lit(); name == "eval" || name == "set" && slices.ContainsFunc(call.Args, turnsOff) {
			return unseen(call)
		}
	}
	return checkWords(call)
}

// onlyPart returns what a word consists of, with or without double quotes, or nil if that is not one thing.
func onlyPart(word *syntax.Word) syntax.WordPart {
	if word == nil || len(word.Parts) != 1 {
		return nil
	}
	if quoted, ok := word.Parts[0].(*syntax.DblQuoted); ok && len(quoted.Parts) == 1 {
		return quoted.Parts[0]
	}
	return word.Parts[0]
}

// checkWords allows only what runs no command.
func checkWords(within syntax.Node) error {
	for node := range syntax.Preorder(within) {
		switch node.(type) {
		case *syntax.CallExpr, *syntax.DeclClause, *syntax.Assign, *syntax.Redirect, *syntax.WordIter,
			*syntax.Word, *syntax.Lit, *syntax.SglQuoted, *syntax.DblQuoted, *syntax.ParamExp,
			*syntax.ArithmExp, *syntax.BinaryArithm, *syntax.UnaryArithm, *syntax.ParenArithm,
			*syntax.TestClause, *syntax.BinaryTest, *syntax.UnaryTest, *syntax.ParenTest:
		case *syntax.CmdSubst:
			return errors.New("the shell would not report a failure inside this $(…); assign it first, as in x=$(a); b \"$x\"")
		default:
			return unseen(node)
		}
	}
	return nil
}

func unseen(node syntax.Node) error {
	return fmt.Errorf("the shell may not report a failure of what begins at %v in the command; put that into a script whose exit code does", node.Pos())
}
