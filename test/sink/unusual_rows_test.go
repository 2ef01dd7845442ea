//go:build postgres && linux

package sink

import "testing"

func TestUnicodeEscapeIsRejectedInAnASCIIDatabase(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE DATABASE plain ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0`)
	f.dsn += " dbname=plain"
	f.execute(`CREATE TABLE parcels (key text PRIMARY KEY, value jsonb)`)
	records, rejected := generateRecords("a", 200), map[string]string{"city": `"Malm\u00f6"`}
	f.putRecords(records)
	f.putRecords(rejected)
	f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels_rootdiff_rejections", rejected)
	f.waitUntilEqual("parcels", records)
}

func TestForceDeletesRowsWithAnEmptyOrNullKey(t *testing.T) {
	f := newFixture(t, oneNode)
	f.execute(`CREATE TABLE parcels (key text UNIQUE, value text); INSERT INTO parcels VALUES ('', 'empty'), (NULL, 'null')`)
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.startSink("--table", "parcels", "--force")
	f.waitUntilEqual("parcels", records)
}
