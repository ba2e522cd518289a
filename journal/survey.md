# Planning a fleet on real terrain

## The problem

A trial by a new user could not find out whether its own ground would work. It wrote its own model of path loss, and its own
workload tables. Nothing read elevation, and `enrol` refused what a GIS exports.

## The model of path loss

| option | verdict |
| --- | --- |
| Longley-Rice, as SPLAT! uses | Not built. It is specified from 1 km, and many of our links are shorter. |
| All of ITU-R P.1812 | Not built. Its troposcatter and ducting need the ITU's climate maps, and do not matter to the median under 10 km. |
| Deygout's knife edges | Not built. They know nothing of smooth ground, which is what antennas at 2 m lose most to. |
| **Free space and delta-Bullington,** the diffraction of P.526, P.452 and P.1812 | Chosen. It takes about 130 lines, and the ITU publishes its intermediate results. |

We found no crate for any of them, but could not search the registry. The unit tests have the ITU's two flat examples. Five more of its validation
profiles for P.452 were played once, and are not in the repository. Four of them are real ground. Over their 175 rows, from 0.1 to 50 GHz, the largest
difference in diffraction loss was 0.023 dB. Three of the five are for horizontal antennas, and ours are always vertical.

The model has no trees. One figure for the loss at each sensor stands in for them, and its default of 10 dB is a guess. So is the loss of frames
for each margin in the scenario. Neither has met a radio.

## Choosing masts

It is a set cover with capacities, and is solved greedily. No other method was tried. The highest point of each square of 400 m is a candidate, so the
links of several thousand places to the sensors within 8 km take nearly all the time.

On 950 km² of the Cumberland Mountains, from the USGS's elevation at three seconds of arc, with 4,000 sensors at random and 12 posts on a grid, `lora-sf7-500`
needs 53 masts, 42 channels and 2 drones. The ground decides that, and not the airtime, since a cell could hold about 300. The survey took 51 s of processor time.

## Power comes from the run

The first plan was to estimate it in the survey. But how long a sensor is awake depends on the protocol, and the record already has each radio's time
asleep and sending. So the scenario takes the board, and the run's report does the sums for any scenario.

## Warning of crowds

`compile` passed 326 LoRa sensors that read every five minutes, since their readings alone fit. It now charges each for a bare exchange every minute,
which is a fit to two points: 120 such sensors keep up, and 326 collapse. Every two minutes put the 326 at only 51% against a limit of 50%. It also skipped every scenario with samples, which is every realistic one, and
now packs up to 100 of them. Its figures for rounds are fitted to the hidden stars alone.
