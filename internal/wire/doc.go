// Package wire holds the messages that nodes send to each other and store on
// disk. Clients never see them; their contract is package api.
package wire
