// Package test holds whole clusters of real processes to the promises, in scenes
// that are staged by hand, and the code and its documents to each other. Each directory
// beneath it does the same for one side of the product.
package test
