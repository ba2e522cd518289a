# A ferry brought only 60 expiry reports

**Found by** the tester of the record, a model. It is [the same fault](carrier-brings-sixty-reports-a-trip.md), with the same fix and test.
