# A late alert took a position that its sensor gave afterwards

- **Found by** a tester of the console, a model.
- **How it showed.** A sensor was moved 12 km while its alert was on the way, and the alert was marked at the new place.
- **Cause.** Only carriers had a trail. A sensor's alert took its latest place, so the mark depended on the order of arrival.
- **Fix.** The post saves the first fix from each of a sensor's last eight places. An alert takes the last one before it, or else the
  place of enrolment. It still takes a later fix if nothing is known from before, since that is most likely where the sensor stood.
- **Test.** `crates/post/src/picture/nodes/stays.rs` shuffles fixes, an alert and restarts.
- **Cost.** A sensor that sends fixes has about 130 more bytes in its row for each place. Older rows open as they are.
