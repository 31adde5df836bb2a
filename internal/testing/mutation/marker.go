package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

const markerPrefix = "//guard:"

var invariantPattern = regexp.MustCompile(`^[IKRS][1-9][0-9]*$`)

// guardKind says how to disable one kind of guard.
type guardKind struct {
	// operator separates the operands of the condition. It is token.ILLEGAL for a whole statement.
	operator token.Token
	// prefix and suffix surround the code, with # for the site's index. A disabled operand is still
	// evaluated, so that it keeps its side effects.
	prefix, suffix string
}

var guardKinds = map[string]guardKind{
	"reject":  {token.LOR, "((", ") && !isGuardDisabled(#))"},
	"require": {token.LAND, "((", ") || isGuardDisabled(#))"},
	"effect":  {token.ILLEGAL, "if !isGuardDisabled(#) { ", " }"},
}

// marker is a parsed marker comment.
type marker struct {
	kind      guardKind
	invariant string
	tests     []string
	// operandText is text that an operand must contain to be mutated.
	operandText string
	// group names the guards that are disabled together, or is empty.
	group string
	// expectedOutput matches the output of the failing test.
	expectedOutput *regexp.Regexp
}

func parseMarker(comment string) (parsed marker, err error) {
	words, outputPattern, _ := strings.Cut(strings.TrimPrefix(comment, markerPrefix), " expect=")
	fields := strings.Fields(words)
	if len(fields) < 2 || guardKinds[fields[0]] == (guardKind{}) || !invariantPattern.MatchString(fields[1]) {
		return parsed, fmt.Errorf("%q does not start with reject, require or effect and an invariant such as I3", comment)
	}
	parsed.kind, parsed.invariant = guardKinds[fields[0]], fields[1]
	for _, field := range fields[2:] {
		switch option, value, _ := strings.Cut(field, "="); option {
		case "only":
			parsed.operandText = value
		case "group":
			parsed.group = value
		default:
			parsed.tests = append(parsed.tests, field)
		}
	}
	if len(parsed.tests) == 0 {
		return parsed, fmt.Errorf("%q names no test", comment)
	}
	parsed.expectedOutput, err = regexp.Compile(outputPattern)
	return parsed, err
}

// findTargets returns the parts of statement that are each disabled in one mutant.
func (m marker) findTargets(statement ast.Stmt) (targets []ast.Node, err error) {
	if statement == nil {
		return nil, errors.New("no statement starts on the line after the marker's comment")
	}
	if m.kind.operator == token.ILLEGAL {
		return []ast.Node{statement}, nil
	}
	for _, condition := range getConditions(statement) {
		targets = append(targets, splitOperands(condition, m.kind.operator)...)
	}
	targets = slices.DeleteFunc(targets, func(operand ast.Node) bool {
		text := types.ExprString(operand.(ast.Expr))
		return text == "err != nil" || text == "err == nil" || !strings.Contains(text, m.operandText)
	})
	if len(targets) == 0 {
		return nil, errors.New("the marker selects no operand of a condition")
	}
	return targets, nil
}

func getConditions(statement ast.Stmt) []ast.Expr {
	switch statement := statement.(type) {
	case *ast.IfStmt:
		return []ast.Expr{statement.Cond}
	case *ast.ForStmt:
		if statement.Cond != nil {
			return []ast.Expr{statement.Cond}
		}
	case *ast.CaseClause:
		return statement.List
	case *ast.ReturnStmt:
		return statement.Results[max(0, len(statement.Results)-1):]
	case *ast.AssignStmt:
		return statement.Rhs[len(statement.Rhs)-1:]
	}
	return nil
}

func splitOperands(condition ast.Expr, operator token.Token) []ast.Node {
	if binary, isBinary := ast.Unparen(condition).(*ast.BinaryExpr); isBinary && binary.Op == operator {
		return append(splitOperands(binary.X, operator), splitOperands(binary.Y, operator)...)
	}
	return []ast.Node{condition}
}
