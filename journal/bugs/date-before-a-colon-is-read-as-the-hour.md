# A clock such as 2024:065:11:55:00 is read 60 times too fast

**Found by** a model that tested the clients.

**How it showed** `predict` refused such a log, and one with `05/Mar/2024:11:55:00`, for its rate.

**Cause** The first three numbers with colons between them were taken for the time, so the end of the date became the hour.

**Fix** A date that ends in a colon is recognized first: by three digits or more before it, by two other separators, or as in EXIF.

**Test** `tests/pitch/test_colons_and_words.py`.

**Cost** Parsed logs are cached anew, once. `05:11:55:00` is still read as a time with hundredths, since a day of two digits looks the same.

**Tried and failed.** The first fix went by the date's spelling alone. A model that tested it found `05Mar24:10:58:30` still misread, and `03-05-10:58:30:10` newly so. More spellings are known now, and the last number must also behave as seconds do.
