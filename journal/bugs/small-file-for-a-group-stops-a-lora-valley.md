# A small file for a group stops a LoRa valley

**Found by** the tester who followed the manual as a pilot would, a model. A valley did not recover from a file of 2,000 bytes for all its 24 sensors.

So small a file goes to each member as a message of its own, and that burst set off a collapse. It still goes that way.
The collapse was not traced apart from the others, and went with [their fixes](../budget-on-modems.md). All members now get the file, and all 5,597 readings arrive. **The test** is the script.
