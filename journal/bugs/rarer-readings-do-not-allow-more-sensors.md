# A crowd on modems collapses under a light load

**Found by** the tester who followed the manual as a pilot would, a model. Of 1,440 readings from 120 sensors, at half of what the manual allows, 661 arrived. The budget took that to 1,388.

**The rest had a second cause.** The post was short of airtime, and declined its relays' backlogs for as long as it owed receipts. [Mending that](../hidden-crowds.md) brings all 1,440. The script is its test.

**The cause, the fix and the cost** are in [One budget for each modem](../budget-on-modems.md).

**The tests** of what is mended are `tests/bugs/test_meshes.py`, and `modems/budget.rs` among the link's tests.

**A fault of the first fix.** Sensors that had lost their post were to exchange tables once a carrier came, but a link's pace was reviewed only when it next had something to say. The first carrier now wakes each link.
