# Tasks wait behind a page of messages that their application cannot take

**Open. Found by** the tester of the clients, a model. One file did not fit on the program's disk, 40 files of 60 kB or 1,100 readings followed, and then no task ran.

**Cause.** The node serves at most one page beyond the owner's position, and `/v1/inbox/tasks` lists only what has been served. So no client can reach a task beyond that page.
By reading, the MQTT bridge and the gateway meet the same limit.

**No fix has been built.** These are the options.

| option | verdict |
| --- | --- |
| Read pages of 10,000 entries | It only moves the limit, and 2 MiB of bodies still end a page. |
| Run a task that was only watched | The node would not know that it had been served, and could report it `expired`. |
| Have the node serve a task out of its turn, and note that task alone as one that may have run | It would mend all three. The call must then name its reader and wait for a sync, and a restore must show in the owner's position. |

**Test.** The script of this name is expected to fail.
