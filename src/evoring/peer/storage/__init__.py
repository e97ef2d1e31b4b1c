"""What a peer keeps on disk: the schema, and the queries of each part."""
