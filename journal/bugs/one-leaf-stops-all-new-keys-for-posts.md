# One leaf stopped all new keys for posts

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After two rotations of twelve posts, every `rotate` and `enrol` of a post failed, having rewritten some credentials.
- **Cause.** A leaf's image had every key that any post ever had, and one that did not fit failed the command midway.
- **Fix.** Earlier keys make way until the image fits, first the revoked and then the longest replaced. If even the newest do not fit, an
  enrolled leaf keeps its old image. Only a command that needs a new one fails, before it writes any credentials.
- **Test.** Two tests in `crates/cli/tests/node/enrolment.rs`, and the script of this name.
- **Cost.** Images that fitted are unchanged. A trimmed one lacks keys that a post still uses only if it has not installed its later ones.
  A fleet with over about 35 posts, where a revoked one counts nearly twice, still cannot enrol a leaf.
