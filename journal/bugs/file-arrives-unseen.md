# A file came unseen while another node was selected

- **Found by** the tester of the console, a model.
- **How it showed.** The card was hidden, and a file with no copy gave no reason.
- **Cause.** The card showed only the selected node's files.
- **Fix.** It names the latest file from any other node, and a tile says which pictures are kept. A good layer no longer erases a bad one's error.
- **Test.** clients/python/tests/test_console_truth.py, in Chromium: `test_a_file_from_another_node…`.
- **Cost.** One more call while a node is selected.
