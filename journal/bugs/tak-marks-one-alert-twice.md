# TAK showed two markers for one alert

**Found by** the tester of the clients and connectors, a model. Two posts fed one address, and an alert for all posts was marked twice. One post did it too, when its own copy replaced an alert that another post had told of.

**Cause.** The uid had the message's id, and each post's copy has another.

**Fix.** The uid has the print by which posts know the copies for one alert. A rule's alert keeps its reading's id, since its print changes when it is raised anew.

**Test.** The script of this name.

**Cost.** An alert from before the upgrade has two markers until the old one is stale. `tak-starts-over-after-each-cut.py` read ids from uids, and now matches each uid's source and text.
