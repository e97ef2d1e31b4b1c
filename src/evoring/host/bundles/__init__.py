"""The Bundles port. `port` is on the loop, `shelf` works on the files, and `transfer` moves them between peers."""
