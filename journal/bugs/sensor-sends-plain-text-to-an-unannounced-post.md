# A sensor sent plain text to a post that it had not heard of

**Found by** a model, by reading, as a twin of [another leak](messages-for-a-new-device-travel-unencrypted.md).

**How it showed.** A sensor addressed a new post by its number, before the announcement had come. The stored piece was not encrypted.

**Cause.** A sensor has only the posts' keys, and took every other number for a device's, to which it sends plain text by design.

**Fix.** Enrolment gives sensors and drones the devices' numbers (`trust/src/devices.rs`). Any other number is a stranger's, and a reading or file for it is refused as `awaiting_key`, as at an issuer. A small node stores few announcements, so it also asks the stranger for its key, and keeps the answer (`node/src/introductions.rs`).

| idea | why not |
| --- | --- |
| Never send without a key. | The first message between two devices would be refused until a round trip, which is three trips of a carrier. That is plain use. |
| Encrypt for the joint key. | A device could not read it. |
| Accept, encrypt for oneself, and seal again later. | If the source burnt, its mirror would have a copy that the destination cannot read. |
| Give every node the roster. | It takes over 400 kB in the reference fleet. The numbers take a few bytes unless they are sparse. |
| Put the numbers in the credentials. | Release 0.5.0 could not read those. |
| Keys that follow from the nodes' numbers, by a pairing. | It would also encrypt between devices, but needs a second curve and new credentials at both ends. It was not built. |

**Tests.** `a_post_enrolled_later_works_with_old_sensors_once_it_is_announced`, `a_sensor_asks_a_stranger_for_its_key_once_and_sends_it_no_plain_text`, and on real processes `a_sensor_takes_readings_for_devices_and_none_for_a_number_that_may_be_a_new_posts`.

**Cost.** One more file in a node's folder. A mistyped number is refused, where it used to expire. So is a later device that is neither announced nor in reach.

**Later.** A node that an earlier release enrolled had no list, and went on sending plain text. Release 0.7.0 [dropped the list](../keys-from-numbers.md), and built the first and last ideas above.
