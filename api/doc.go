// Package api holds the Go types of the HTTP interface that openapi.yaml describes.
//
// Text from outside is decoded once, by [Decode], into types that cannot be malformed.
package api
