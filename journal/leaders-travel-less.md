# Leaders in a search that gains
