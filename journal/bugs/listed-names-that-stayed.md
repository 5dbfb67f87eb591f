# A listed name stayed in a citation, or if it was added during the search

**Found by** the independent test of offices. "Quennell v Secretary of State" stayed beside her replaced name. A name that was listed while the client searched was never withdrawn.

**Cause.** A citation yielded only to a whole listed name. The snapshot's mark was of the list as it stood at the end.

**Fix.** A listed surname goes from the citations of a document that names that person in full. The mark is of the list that was searched for.

**Test.** `test_a_listed_client_goes_from_the_citation_of_her_own_case`, `test_a_name_that_is_listed_during_the_search_is_withdrawn_at_the_next_start`.

**Cost.** None measured.
