# Reading what people and other tools write

**Tables.** One reader serves workloads, run records and enrolment lists. It does not guess the separator from
statistics: it tries comma, semicolon and tab, and keeps the one that yields the required header. That also finds the
header under title rows and a `sep=` line. It read 563,000 contact rows in 0.49 s.

About 60 variants of each table, as spreadsheets and people save them, found two silent misreads in the first version.
Both came from being generous:

| input | first version | now |
| --- | --- | --- |
| a row that starts with `#N/A` | dropped as a `#` comment | an error; a comment's `#` is followed by a space or a digit |
| `172.800` in a file with decimal commas | read as 172.8 | an error |

They also found one needless refusal: `1,738` was called ambiguous in a file whose other cells (`0,02`) settle it. One
rule mended both number faults: the file's decimal mark is that of its first number that can be read only one way, and
three digits after any other mark are refused. That was too strict once the mark is known, and `1,234.5` was refused outright. Each
number is now read under both marks, and the file's required columns, if they agree, choose between two readings. `1E+00` stays refused as a node number, on purpose, since a spreadsheet
that writes `4.29E+09` has lost the digits that name the node.

**Scenarios.** Values check themselves while being parsed, so the TOML parser's own position gives the line. Because a
few lines can ask for any amount (`on_s = 1e-300`), every list that the compiler grows draws on an allowance.

Pure noise rarely gets past a parser's syntax. The property tests instead swap the numbers of a good file for awkward
ones, and demand an error or a workload that survives being saved and loaded. A cargo-fuzz target
(`fuzz/workload.rs`) offers each input to all ten parsers; ten minutes and 271,000 inputs found nothing.

**GPX.** The first reader had met only our own samples. Of 148 public recordings with times (from GPSBabel, gpxpy and
georust), it refused 7 for some points without a time, and read one whose times were all a placeholder of 1901 as a run
of 1 ms. Such points are now left out, with a note. A gap of over a day gets a note too, since it is often a receiver's week
counter wrapping.

**Traces.** Each format says something that a workload cannot, and each loss is printed as a note.

| trap | options | choice |
| --- | --- | --- |
| ION rates differ by direction (216 of the Mars plan's 339 links, by 128 to 1) | faster, slower, mean | slower: it never claims capacity that the plan lacks |
| ION light times reach 324 s (288 links are over 1 s) | keep, cut | cut to 1 s, the most that nodes are built for; an option keeps them |
| the Mars plan's ranges lapse after 10 of its 48 hours | no delay, refuse, nearest range | the nearest in time |
| ONE contacts of no length are sightings by a periodic scan | drop, lengthen | 10 s each; dropping them can remove over half of a trace |
