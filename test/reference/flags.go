package reference

import (
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Flags describes every command of a program, with its arguments and flags.
func Flags(title, introduction string, app *kong.Application) string {
	page := flagsPage{firstUse: map[string]string{}}
	page.Paragraph("# %s", title)
	page.Paragraph("%s", introduction)
	page.Paragraph("A flag can also be set as a variable, as `TARN_LOG_LEVEL` for `--log-level`, unless it is marked \"flag only\".")
	page.command(app.Node)
	return page.String()
}

type flagsPage struct {
	Page
	// firstUse has, by a flag's row, the command under which it is listed. Many commands
	// share the flags that find a cluster or log in, and the later ones only point there.
	firstUse map[string]string
}

func (p *flagsPage) command(node *kong.Node) {
	// A command that hands over to another program has its flags on that one's page.
	if node.Hidden || node.Passthrough {
		return
	}
	name := node.FullPath()
	p.Paragraph("## %s", name)
	if node.Help != "" {
		p.Paragraph("%s", prose(node.Help))
	}

	var rows [][]string
	for _, argument := range node.Positional {
		rows = append(rows, []string{code(argument.Summary()), code(argument.Default), prose(argument.Help)})
	}
	var sources []string
	shared := map[string][]string{}
	for _, flag := range node.Flags {
		if flag.Hidden || flag.Name == "help" {
			continue
		}
		row := flagRow(flag)
		key := strings.Join(row, "\n")
		source, listed := p.firstUse[key]
		if !listed {
			p.firstUse[key] = name
			rows = append(rows, row)
			continue
		}
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
		shared[source] = append(shared[source], code("--"+flag.Name))
	}

	if len(rows) > 0 {
		p.Table("Argument or flag", "Default", "Meaning")
	}
	for _, row := range rows {
		p.Row(row...)
	}
	for _, source := range sources {
		p.Paragraph("As for [%s](#%s): %s.", source, strings.ReplaceAll(source, " ", "-"), strings.Join(shared[source], ", "))
	}
	for _, child := range node.Children {
		p.command(child)
	}
}

func flagRow(flag *kong.Flag) []string {
	usage := "--" + flag.Name
	if flag.Tag.Negatable != "" {
		usage = "--[no-]" + flag.Name
	}
	if flag.PlaceHolder != "" {
		usage += " " + flag.PlaceHolder
	}
	if flag.Short != 0 {
		usage = "-" + string(flag.Short) + ", " + usage
	}
	meaning := prose(flag.Help)
	if flag.Required {
		meaning += " Required."
	}
	if len(flag.Envs) == 0 || flag.Envs[0] == "-" {
		meaning += " Flag only."
	}
	return []string{code(usage), code(flag.Default), meaning}
}
