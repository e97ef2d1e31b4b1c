"""Shows that the promises hold: scenarios, a simulator, a fire drill and the checker that judges both."""
