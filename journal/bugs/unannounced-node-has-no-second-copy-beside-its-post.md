# An unannounced node has no second copy beside its post

Open. Found by the fault search, at seeds 11000001719 and 11000002096.

**How it shows.** A new node's only neighbour is the post that its messages are for. The post cannot check them, so it stores nothing, and they are lost when the node burns minutes later.

**Options.** None was built. The post could go by the certificate of the handshake and deliver them, which ends the rule that such messages wait. Or it could mirror pieces that it cannot check, which needs a place outside its inbox, with a share of its own.
