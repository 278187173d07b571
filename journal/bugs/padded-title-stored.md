# A padded title was stored as a record

**Found by** an independent test of the operator's tools.

**How it showed.** `Catalog,,` became a key, above a repeated header or with `--no-header`, with exit 0.

**Cause.** With its padding it has as many cells as a row.

**Fix.** Above a repeated header, a row that fills only its first cell is bad. With `--no-header`, such a first row is refused as an unpadded one is.

**Cost.** A sound row of that shape is left out with exit 4, or needs `--delimiter`.

**Test.** `a_padded_title_is_no_record`.
