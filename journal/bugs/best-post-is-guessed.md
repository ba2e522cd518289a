# Open: an island that has heard of no post guesses one

- **Found by** the review of the documents, a model.
- **How it showed.** In the first 420 s of a cold fleet, 8,029 of 14,025 readings for the best post arrived, against 9,495 with named posts.
- **Cause.** A node that has met no carrier knows only the posts' numbers, and takes the lowest.
- **Why it stays.** Two fleets that differ only in where their first carrier will fly look alike to the island until it comes, so any choice is worse in
  one of them. Not choosing means refusing readings. Choosing again later would let two posts each deliver a message, since they share no ledger.
  The guess costs time and breaks no promise: the id names the post, and the message reaches that one or is reported.
