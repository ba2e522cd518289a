# Alerts that a crew can check

## The problem

A cut-off truck held twelve copies of "flames 200 m north", and no command would show one. Alerts are not encrypted, but their seal is a tag that only the post can check, and a truck has no sensor's key.
Showing them unchecked would let a captured sensor send a crew toward a fire in another's name.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Seal alerts with a signature in place of the tag. | A seal covers the destination, so twelve posts need twelve signatures, which do not abridge: over 600 bytes on each link. |
| Give carriers the whole roster, and send no certificate. | It saves about 100 bytes once in a meeting, but every truck in the field would need new credentials. |
| **Keep the tag, and add one signature that leaves out the destination and the number.** | The id under which a crew sees an alert is not signed. Its source, words, date and lifetime are. |

The signature is an even extension, so 0.4.0 relays and delivers such an alert as ever. It is the same for every post, so it crosses a link once, and it tells the truck that twelve messages are one alert.
A captor can still replay a real alert as younger than it is.

## Cost

Ten alerts of 60 bytes crossed one LoRa hop at 5.5 kbit/s in an hour. The bytes are all that the sensor sent in it.

| to | bytes before | bytes now | median wait before | now |
| --- | --- | --- | --- | --- |
| one post | 1,857 | 2,675 | 0.22 s | 0.33 s |
| twelve posts | 5,182 | 6,013 | 0.88 s | 1.01 s |

That is 82 bytes for each alert, since the certificate is abridged after the first of a meeting. The two builds also differ in other changes to the modem link.

## Where the list lives

The node keeps it in memory, and fills it from its store at a start, so there is no new note and no new claim on room. The console's folder already keeps alerts through restarts.
An alert in plain words has no position, so at first every carrier was given `members.csv`, and a drone's captor learnt where all the sensors stand.
Now a sensor signs its own place into each alert, for 8 bytes, and a drone gets no list. Trucks keep it, since they have crews, and their maps and names need it.
