# The dashboard showed a dead peer as up, and kept its live claims after the finish

**Found by** a model that reviewed the release.

**How it showed.** It also found no peer by its port, and took a lower metric as better.

**Cause.** The page kept what its peer had last said of the present. A metric's name does not say which way is better.

**Fix.** Without contact, the page says so and claims nothing of the present. Peers are found by any of their addresses. The reader chooses a metric's direction.

**Test.** `test_a_panel_says_that_its_peer_has_died`, `test_a_finished_page_claims_nothing_of_the_present`, `test_a_peer_is_found_by_any_of_its_addresses` and `test_fitness_is_drawn_against_any_metric_and_the_choice_is_kept`.

More is in [The dashboard](../dashboard.md).
