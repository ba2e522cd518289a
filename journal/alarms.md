# Alarms

## The problem

In a trial, eleven alerts of rules showed on the console and none on MQTT, since the bridge publishes the inbox and a rule's alert is not in it. There was no webhook.

## Choices

| question | chosen | the other way, and its fault |
| --- | --- | --- |
| Where do alarms come from? | The picture's table of alerts. | The inbox has one owner, and lacks rules' alerts and other posts'. |
| Which topic? | `TOPIC/alarms`, which `TOPIC/+/+` does not match. | On `TOPIC/alert/N`, a rule's alert has its reading's id. The manual's consumer would drop one of the two as a repeat, and its answer would deliver the reading. With new ids, it would get each sensor's alert twice. |
| What is the id? | The fleet's name and the alert's print, which posts already agree on. | A message's id differs between posts for an alert to all of them. |
| How does an outlet know what is new? | An alert joins a queue in the save that keeps it. | A cursor on alerts' numbers can miss one, since a withdrawal and a restart can give the next alert a lower number. |
| May an alarm leave before its alert is saved? | Only if the folder takes over 0.5 s. | After a crash another of the fire's readings can raise the alert, under another id. |
| How often are reminders sent? | At doubling waits. | A fleet whose operators never use the console would get 1,000 reminders of each alert in a week, and now gets 10. |
| What is silence? | No reading, though the node may run. | Any sign of life would hide a dead application. |
| What of a burnt relay? | One alert for all behind it. | One for each sensor pages a person 25 times. |

A hop counts as silent after half of the rule's time, since the sensors behind a relay can have reported just before it did, and would otherwise get their own alerts first.
They also get half of that time for their backlog to come once the relay is back.

The queue does no I/O, and a seeded search plays it through crashes and failures. `tests/post/test_alarms.py` plays a fire through mosquitto and a web server.
The schema of CAP 1.2 comes from the `capvalidator` package.
