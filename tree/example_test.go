package tree_test

import (
	"fmt"
	"log"

	"github.com/fourwinds-freight/rootdiff/tree"
)

func Example() {
	delivered, loaded := tree.HashValue([]byte("delivered")), tree.HashValue([]byte("loaded"))
	parcels := tree.New()
	err := parcels.Apply([]tree.Edit{
		{Key: []byte("parcels/1"), Value: tree.Value{Hash: delivered}},
		{Key: []byte("parcels/2"), Value: tree.Value{Hash: loaded}},
	})
	if err != nil {
		log.Fatal(err)
	}

	// A consumer verifies its whole copy by recomputing the root.
	var builder tree.Builder
	if err := builder.Add([]byte("parcels/1"), delivered); err != nil {
		log.Fatal(err)
	}
	if err := builder.Add([]byte("parcels/2"), loaded); err != nil {
		log.Fatal(err)
	}
	fmt.Println("copy matches:", builder.Finish() == parcels.Root())

	// A proof verifies one key against the root alone.
	for _, key := range []string{"parcels/1", "parcels/3"} {
		proof, err := parcels.Prove([]byte(key))
		if err != nil {
			log.Fatal(err)
		}
		valueHash, found, err := tree.VerifyProof(parcels.Root(), []byte(key), proof)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: found %t, delivered %t\n", key, found, valueHash == delivered)
	}
	// Output:
	// copy matches: true
	// parcels/1: found true, delivered true
	// parcels/3: found false, delivered false
}
