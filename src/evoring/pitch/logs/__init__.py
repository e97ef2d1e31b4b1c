"""Flight logs: from files as recorders and spreadsheets save them to a data set."""
