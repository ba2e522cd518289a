# A gateway that waited with a large file did not present its record

- **Found by** the gateway's fixer, a model, in the log of [that run](killed-gateway-leaves-a-gap-in-its-record.md).
- **How it showed.** The node lost its disk between two calls. An alert from that time stayed in doubt for as long as the file waited for its peer.
- **Cause.** While a file waits for room, the gateway makes only empty reads, and those went past the recorder.
- **Fix.** Every read goes through it. It then forgets the file's page, so a file that has waited is acknowledged by its id.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `a_gateway_that_waits_with_a_file…`.
- **Cost.** A second after each such file.
