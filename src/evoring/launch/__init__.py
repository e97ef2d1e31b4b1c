"""Starting the peers of one machine and keeping them alive. The ring never depends on a launcher."""
