# After three tries the console did not say that a task had another lifetime

- **Found by** the tester of the fixes to the tools, a model.
- **How it showed.** A lost try with 30 s, an unanswered one with a day and a third with 30 s were shown green, and the task had a day.
- **Cause.** [My fix](console-sends-with-an-earlier-lifetime.md) sent the form's lifetime with each try, but remembered only the first.
- **Fix.** The page remembers each, and names those that the task may have.
- **Test.** `test_the_page_warns_of_any_other_lifetime_that_an_earlier_try_had`.
- **Cost.** None.
