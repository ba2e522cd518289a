# After an upgrade from 0.2.0, a purge deleted the settings

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** `dpkg --purge` removed `/etc/embermesh/node.toml`.

**Cause.** 0.2.0 listed it as a conffile, and dpkg keeps an obsolete one on its list while the file exists.

**Fix.** If dpkg lists it, `preinst` renames it for the length of the unpacking, and `postinst` or `postrm` renames it back.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_purge_leaves_the_settings_that_an_earlier_package_listed_as_its_own`.

**Cost.** If the power fails during that one upgrade, the node starts only once dpkg has finished it.
