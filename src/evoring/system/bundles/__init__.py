"""Large weights as files. `format` has a bundle's bytes, `listing` a folder's names, and `packing` joins the two."""
