package main

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
)

func openShop(t *testing.T) *client.Client {
	db, err := client.Dial(t.Context(), client.Config{Addresses: localtest.Start(t, local.Config{Nodes: 1}).Addresses()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	for range 2 {
		if err := createSchema(t.Context(), db); err != nil {
			t.Fatal(err)
		}
	}
	return db
}

func TestShop(t *testing.T) {
	server := httptest.NewServer(shop{openShop(t)}.handler())
	defer server.Close()
	visitor := server.Client()
	visitor.Jar, _ = cookiejar.New(nil)

	visit := func(method, path string, wantStatus int, want string) string {
		t.Helper()
		req, _ := http.NewRequestWithContext(t.Context(), method, server.URL+path, nil)
		reply, err := visitor.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body)
		if reply.StatusCode != wantStatus || !strings.Contains(string(body), want) {
			t.Fatalf("%s %s: got %d %s, want %d with %s", method, path, reply.StatusCode, body, wantStatus, want)
		}
		return string(body)
	}
	ada := strings.Split(visit("POST", "/signup?email=ada@example.com&name=Ada", http.StatusOK, "Ada"), `"`)[3]
	visit("POST", "/signup?email=ADA@example.com", http.StatusConflict, "taken")
	visit("POST", "/login?email=Ada@example.com", http.StatusOK, `"name":"Ada"`)
	visit("POST", "/login?email=grace@example.com", http.StatusNotFound, "")
	id := strings.Split(visit("POST", "/merchants/4/orders?total=1990", http.StatusOK, "open"), `"`)[3]
	visit("GET", "/merchants/4/orders", http.StatusOK, id)
	visit("GET", "/merchants/4/totals", http.StatusOK, `{"open_orders":1,"worth":1990}`)
	visit("POST", "/orders/"+id+"/close", http.StatusOK, "closed")
	visit("GET", "/merchants/4/totals", http.StatusOK, `{"open_orders":0,"worth":0}`)
	visit("GET", "/merchants/4/orders", http.StatusOK, `"orders":[]`)

	visit("POST", "/merchants/4/items?sku=pen&price=250&left=1", http.StatusOK, "pen")
	visit("POST", "/checkout?sku=pen&account=nobody", http.StatusNotFound, "")
	visit("POST", "/checkout?sku=pen&account="+ada, http.StatusOK, "open")
	visit("POST", "/checkout?sku=pen&account="+ada, http.StatusConflict, "sold out")
	visit("GET", "/merchants/4/orders", http.StatusOK, `"total":250}]`)
	visit("POST", "/login?email=ada@example.com", http.StatusOK, `"owes":250`)
}
