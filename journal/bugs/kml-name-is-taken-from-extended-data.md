# A site in KML took its name from another program's data

- **Found by** the second tester of site lists, a model. It was a regression of the new reader of KML.
- **How it showed.** A placemark with `<x:name>` in its extended data was enrolled under all of that element's translations, run together.
- **Cause.** Elements of other namespaces became attributes, which come before the placemark's `<name>`.
- **Fix.** Such a name counts only if the placemark has none.
- **Test.** `ordinary_exports_give_what_a_plain_list_does` in `site_lists.rs`.
- **Cost.** None.
