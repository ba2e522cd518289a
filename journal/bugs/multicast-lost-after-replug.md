# Multicast was lost when an interface was removed and came back

- **Found by** the tester of the links, a model.
- **How it showed.** Two nodes with a wildcard `bind` and no `interface` never met again, and showed no fault.
- **Cause.** The group was joined once, and the kernel drops a membership with its interface.
- **Fix.** Each second, such a radio asks the kernel which interface leads to the group, and opens its sockets again when that changes.
- **Test.** `a_multicast_group_is_joined_again…` in crates/cli/tests/node/radios.rs.
- **Cost.** A socket and a list of interfaces each second, for those radios only.
